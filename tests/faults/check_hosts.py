#!/usr/bin/python3
"""Judges the directories of record_host.py, and prints the counts, figures and violations as JSON.

    check_hosts.py --strict --repair-delay 600 FIRST_HOST_DIRECTORY SECOND_HOST_DIRECTORY

Merges the histories of each volume in the order of the first host's clock, and checks the result,
VOLUME.merged in the first directory, with check_history.py. Its host 0 is the volume's first
holder. Each figure is a ratio to its bound, followed by the count of its requests or windows.

--strict adds the rules of run_faults.py and check_promises.py:

  * A connection may close only if it was open while its host may have lacked the lease, or between
    that host's commands `agent_stopping` and `agent_stopped`. Otherwise its error is ECONNRESET.
  * No request takes over 60 s beyond --repair-delay, so no fault may last nearly that long.
  * If load phases ran, each of P3 to P6 has been judged.
"""

import argparse
import bisect
import collections
import heapq
import json
import math
import sys
from pathlib import Path

import check_load
import record_host
from check_history import check_history
from promises import Promise, Violation, check_longest_request

CLOCK_WINDOW_SECONDS = 10


class SecondClock:
    """Converts the second host's times, with the fastest heartbeat in each direction and window."""

    def __init__(self, directories):
        inbound, outbound = map(self.read_least_delays, directories)
        windows = sorted(inbound.keys() & outbound.keys())
        errors = {window: (inbound[window] + outbound[window]) / 2 for window in windows}
        # A window with an injected delay says less than its neighbors.
        self.error_seconds = sorted(errors.values())[len(errors) // 2]
        self.windows = [window for window in windows if errors[window] <= self.error_seconds]
        self.offsets = [(inbound[window] - outbound[window]) / 2 for window in self.windows]

    @staticmethod
    def read_least_delays(directory):
        delays = {}
        for receive_time, send_time in read_fields(directory / "heartbeats.log"):
            window = round(float(receive_time) / CLOCK_WINDOW_SECONDS) * CLOCK_WINDOW_SECONDS
            delays[window] = min(delays.get(window, math.inf),
                                 float(receive_time) - float(send_time))
        return delays

    def convert_time(self, seconds):
        index = bisect.bisect(self.windows, seconds)
        if index in (0, len(self.windows)):
            return seconds + self.offsets[max(index - 1, 0)]
        start, end = self.windows[index - 1:index + 1]
        first, last = self.offsets[index - 1:index + 1]
        return seconds + first + (last - first) * (seconds - start) / (end - start)


def read_fields(*paths):
    return [line.split() for path in paths for line in path.read_text().splitlines()]


def list_periods(events, begin_event):
    """Returns the start and end times from `begin_event` until the next different event."""
    periods = []
    for seconds, event in events:
        is_open = periods and periods[-1][1] == math.inf
        if event == begin_event and not is_open:
            periods.append([float(seconds), math.inf])
        elif event != begin_event and is_open:
            periods[-1][1] = float(seconds)
    return periods


def has_overlap(periods, start_time, end_time):
    return any(start <= end_time and start_time <= end for start, end in periods)


def list_agent_stops(directory):
    return list_periods(read_fields(*directory.glob("agent_stops.log")), "agent_stopping")


def list_disconnect_periods(directories, volume, host, clock):
    """Returns the periods, on the first host's clock, in which connections of `host` may close."""
    convert_times = [float, clock.convert_time]
    attach_events = [(-math.inf, "attaching")] * (host != record_host.get_first_holder(volume))
    for index, directory in enumerate(directories):
        attach_events += [
            (convert_times[index](float(time_text)), event)
            for time_text, event, _ in read_fields(*directory.glob(f"{volume}.attaches.history"))
            if event == "attaching" or index == host]
    return list_periods(sorted(attach_events), "attaching") + [
        list(map(convert_times[host], period)) for period in list_agent_stops(directories[host])]


def convert_events(lines, host, convert_time, disconnect_periods):
    """Yields the time and the fields of one client's events. Its start ends only its requests."""
    send_times = {}
    for time_text, event, *fields in lines:
        seconds = convert_time(float(time_text))
        if event == "start":
            yield from ((seconds, "error", request_id, "ENOTCONN") for request_id in send_times)
            send_times.clear()
            continue
        if event == "send":
            fields[1], send_times[fields[0]] = str(host), time_text
        elif event in ("attaching", "attached"):
            fields = [str(host)]
        elif event in ("ok", "error"):
            send_time = send_times.pop(fields[0])
            if event == "error" and fields[1] == "ENOTCONN":
                open_time = convert_time(float(fields.pop() if len(fields) > 2 else send_time))
                if not has_overlap(disconnect_periods, open_time, seconds):
                    fields[1] = "ECONNRESET"
        yield seconds, event, *fields


def merge_histories(directories, volume, clock, is_strict=False):
    periods = [list_disconnect_periods(directories, volume, host, clock) if is_strict
               else [(-math.inf, math.inf)] for host in range(len(directories))]
    streams = [convert_events(read_fields(path), host ^ record_host.get_first_holder(volume),
                              clock.convert_time if host else float, periods[host])
               for host, directory in enumerate(directories)
               for pattern in (f"{volume}.*.history", "conditions.history")
               for path in sorted(directory.glob(pattern))]
    return [f"{seconds:.6f} {' '.join(fields)}\n"
            for seconds, *fields in heapq.merge(*streams, key=lambda event: event[0])]


def check_volumes(directories, result, is_strict):
    """Yields the violations, and adds counts to `result`."""
    clock = SecondClock(directories)
    result["clock_error_seconds"] = round(clock.error_seconds, 6)
    for volume in record_host.RECORDED_VOLUMES:
        lines = merge_histories(directories, volume, clock, is_strict)
        (directories[0] / f"{volume}.merged").write_text("".join(lines))
        for name, value in check_history(lines).items():
            if name == "violation":
                yield Violation(Promise[value["promise"]], f"{volume}, {value['message']}")
            else:
                combine = sum if name.endswith("count") else max
                result[name] = combine([result.get(name, 0), value])


def check_copies(directories, result):
    digests = collections.defaultdict(list)
    for _, _, snapshot, digest in read_fields(*(path / "digests.log" for path in directories)):
        digests[snapshot].append(digest)
    result["copy_check_count"] = sum(len(values) - 1 for values in digests.values())
    for snapshot, values in digests.items():
        if len(set(values)) > 1:
            yield Violation(Promise.COPIES, f"{snapshot} and its clone had the digests {values}")


def check_failed_copies(directories):
    """Nothing takes a snapshot or a clone from its host, so only an agent stop ends a read."""
    for directory in directories:
        for end_time, name, start_time in read_fields(*directory.glob("failed_copies.log")):
            if not has_overlap(list_agent_stops(directory), float(start_time), float(end_time)):
                yield Violation(Promise.NO_ERRORS, f"a client of {name} failed at {end_time}")


def check_recorders(directories, result):
    scan_counts = collections.Counter()
    for directory in directories:
        lines = read_fields(directory / "recorder.log")
        scan_counts.update(fields[2] for fields in lines if fields[1] == "scanned")
        events = [fields[1] for fields in lines if fields[1] != "scanned"]
        if "failed" in events or events[-1] != "stopped":
            yield Violation(Promise.RECOVERY, f"the recorder of {directory} failed or did not stop")
    result["final_scan_count"] = min(scan_counts[name] for name in record_host.RECORDED_VOLUMES)
    if result["final_scan_count"] < max([1, *scan_counts.values()]):
        yield Violation(Promise.RECOVERY, f"a volume lacks a final scan: {dict(scan_counts)}")


def check_evidence(directories, result):
    for promise in Promise.LATEST_READ, Promise.FENCING, Promise.SNAPSHOTS, Promise.COPIES:
        if not all(map(result.get, promise.count_names)):
            yield Violation(promise, f"unchecked: one of {promise.count_names} is zero")


def measure_longest_scan(directories):
    times = collections.defaultdict(list)
    for time_text, event, *fields in read_fields(
            *(path for directory in directories for path in directory.glob("*.scanner.history"))):
        if event in ("send", "ok"):
            times[fields[0]].append(float(time_text))
    return round(max((values[-1] - values[0] for values in times.values()), default=0), 3)


def check_phases(directories, result, is_strict):
    records = collections.defaultdict(dict)
    for path in (path for directory in directories for path in directory.glob("*/*.load")):
        volume_records = records[path.parent.name][path.stem] = check_load.read_records(path)
        if errors := {record.result for record in volume_records} - {"ok", "busy", "pending"}:
            yield Violation(Promise.NO_ERRORS, f"{path} has the results {errors}")
    if not records:
        return
    periods = {phase: (float(start_time), float(start_time) + float(seconds))
               for start_time, phase, seconds
               in read_fields(*(path / "phases.log" for path in directories))}
    start_time, end_time = periods["aggressors"]
    for phase, period in periods.items():
        overlap_seconds = max(min(end_time, period[1]) - max(start_time, period[0]), 0)
        if overlap_seconds != (period[1] - period[0] if "aggressors" in phase else 0):
            yield Violation(Promise.TAIL_LATENCY,
                            f"unchecked: the aggressors ran for {overlap_seconds:.1f} s of {phase}")
    alone, with_aggressors = (
        check_load.check_latency(sum(records[phase].values(), []), record_host.BUDGET_SECONDS)
        for phase in ("victims_alone", "victims_with_aggressors"))
    low_caps = records["low_caps"]
    figures = [
        (Promise.CAPS, "the tier's IOPS cap",
         check_load.check_caps(records["iops_cap"]["iops"], record_host.LIMIT_IOPS, math.inf)),
        (Promise.CAPS, "a low IOPS cap",
         check_load.check_caps(low_caps["busy"], record_host.LOW_LIMIT_IOPS, math.inf)),
        (Promise.CAPS, "a low bandwidth cap", check_load.check_caps(
            low_caps["bytes"], math.inf, record_host.LOW_LIMIT_BYTES_PER_SECOND)),
        (Promise.BUSY_REPLIES, "busy replies", check_load.check_busy_replies(low_caps["busy"])),
        *((Promise.RESERVATIONS, f"the reservation of {volume}",
           check_load.check_reservation(volume_records, record_host.RESERVATION_IOPS, []))
          for volume, volume_records in sorted(records["reservations_with_aggressors"].items())),
        (None, "p99 without aggressors", alone),
        (Promise.TAIL_LATENCY if alone.ratio <= 1 else None, "p99", with_aggressors)]
    result["figures"] = {subject: [round(figure.ratio, 3), figure.evidence_count]
                         for _, subject, figure in figures}
    for promise, subject, figure in figures:
        if promise and figure.ratio > 1:
            yield Violation(promise, f"{subject}: {figure.ratio:.3f} times the bound")
        elif promise and is_strict and not figure.evidence_count:
            yield Violation(promise, f"unchecked: {subject} has too few requests or windows")
    if is_strict and alone.ratio > 1:
        yield Violation(Promise.TAIL_LATENCY, f"unchecked: the p99 without aggressors is "
                                              f"{alone.ratio:.3f} times the bound")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directories", nargs=2, type=Path, metavar="DIRECTORY")
    parser.add_argument("--strict", action="store_true")
    parser.add_argument("--repair-delay", type=float, default=0, metavar="SECONDS",
                        help="the controllers' replacement_timeout, for --strict (default: 0)")
    options = parser.parse_args()
    directories = options.directories
    result = {"longest_final_read_seconds": measure_longest_scan(directories)}
    violations = [*check_volumes(directories, result, options.strict),
                  *check_copies(directories, result), *check_recorders(directories, result),
                  *check_evidence(directories, result),
                  *check_phases(directories, result, options.strict)]
    if options.strict:
        violations += [*check_failed_copies(directories),
                       *check_longest_request(result, options.repair_delay)]
    result["violations"] = [violation.to_json() for violation in violations]
    print(json.dumps(result))
    sys.exit(bool(result["violations"]))


if __name__ == "__main__":
    main()
