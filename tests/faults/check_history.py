#!/usr/bin/python3
"""Checks one volume's history, as record_history.py writes it. Prints statistics and the first
violation as JSON; with a violation, the exit code is 1. Memory is proportional to the volume and to
the failed writes, not to the history.

    check_history.py FILE
    tail -f -n +1 FILE | check_history.py -

Each line is a Unix time and an event. Only the order of the lines matters.

    start                                     A recorder starts. Earlier requests get no reply.
    send ID HOST OPERATION SECTOR COUNT       OPERATION is read, write, trim, zero, or scan: a read
                                              that is part of reading the whole volume.
    ok ID [VALUE*COUNT ...]                   A sector's VALUE is a write's ID, zeros or corrupt.
    error ID ERRNO                            ENOTCONN means that the connection was lost, and
                                              ECONNRESET that no fault explains that loss.
    attaching HOST                            The lease may move to HOST from now on.
    attached HOST                             It has moved.
    snapshotting NAME                         The snapshot may be taken from now on.
    snapshotted NAME                          It has been taken.
    contents NAME [VALUE*COUNT ...]           All its sectors, read at any later time.
    begin CONDITION, end CONDITION            CONDITION is outage (too few nodes serve), full
                                              (stores may be full), migration (both hosts serve), or
                                              agent_stop.

The checks:

  * Each 512-byte sector is a linearizable register. A write without an acknowledgement takes effect
    before its error and before the next completed attach, or never.
  * No read shows two writes interleaved within a 4 KiB block that both cover.
  * A write that a previous holder receives after a completed attach is neither acknowledged nor
    ever read.
  * The holder returns no error, unless the lease moves during the request or stores may be full.
  * No write is both sent and acknowledged during an outage.
  * A snapshot is crash-consistent: there is one instant during its creation such that it has every
    write that had taken effect by then, and none that was sent later.
"""

import argparse
import collections
import dataclasses
import json
import math
import sys

from promises import Promise, Violation

BLOCK_SECTORS = 8


@dataclasses.dataclass(slots=True)
class Request:
    value: str  # What it writes: its own id, or "zeros". Empty for a read.
    host: int
    sectors: range
    start: int  # Times are line numbers.
    start_seconds: float
    is_fenced: bool = False
    may_fail: bool = False
    promise: Promise = Promise.LATEST_READ  # What it violates by reading an old value.
    is_sent_in_outage: bool = False
    versions: list = dataclasses.field(default_factory=list)  # One for each sector that it writes.


@dataclasses.dataclass(slots=True, eq=False)
class Version:
    """One write of one sector, together with the reads that returned it.

    In a linearization they are adjacent. So version A precedes version B if any operation of A ends
    before any operation of B starts, and the sector is linearizable unless two versions each
    precede the other (Gibbons and Korach, "Testing Shared Memories", 1997).
    """
    value: str
    sectors: range  # Of the whole write.
    write_start: int
    latest_start: int
    earliest_end: float = math.inf
    # The earliest end of any version that this one precedes and that is known to have taken effect.
    overwrite_time: float = math.inf


def overwrite_versions(versions, start, end):
    """Records that another value was current at some time after `start`, and at or before `end`."""
    for version in versions:
        if version.earliest_end < start and end < version.overwrite_time:
            version.overwrite_time = end


def expand_runs(runs):
    """Returns the value of each sector."""
    values = []
    for run in runs:
        value, count = run.split("*")
        values += [value] * int(count)
    return values


class Checker:
    def __init__(self):
        self.now = 0
        self.now_seconds = 0.0
        self.requests = {}  # Those without a reply, in the order of their start.
        self.versions = collections.defaultdict(lambda: [Version("zeros", range(0), 0, 0, 0)])
        self.snapshots = {}  # The start and end of the creation, and the versions at its end.
        self.holder = 0
        self.attaching_host = None
        self.conditions = set()
        self.failed_writes = {}  # For each value, the promise that a wrong read of it violates.
        self.statistics = collections.Counter()

    def check_line(self, line):
        self.now += 1
        seconds, event, *fields = line.split()
        self.now_seconds = float(seconds)
        try:
            getattr(self, f"handle_{event}")(*fields)
        except Violation as violation:
            raise Violation(violation.promise, f"line {self.now}: {violation}") from None

    def handle_begin(self, condition):
        self.conditions.add(condition)

    def handle_end(self, condition):
        self.conditions.remove(condition)

    def handle_start(self):
        for request_id in list(self.requests):
            self.handle_error(request_id, "ENOTCONN")

    def handle_attaching(self, host):
        self.attaching_host = int(host)
        for request in self.requests.values():
            request.may_fail = True

    def handle_attached(self, host):
        self.holder = int(host)
        self.attaching_host = None
        self.statistics["attach_count"] += 1
        for request in self.requests.values():
            if request.host != self.holder:
                self.end_write(request)

    def handle_snapshotting(self, name):
        # Like a read, it keeps the versions that it may return.
        self.requests[name] = Request("", self.holder, range(0), self.now, self.now_seconds)

    def handle_snapshotted(self, name):
        self.snapshots[name] = self.requests.pop(name).start, self.now, self.versions.copy()

    def handle_contents(self, name, *runs):
        start, end, versions = self.snapshots.pop(name)
        for sector, value in enumerate(expand_runs(runs)):
            matches = [version for version in versions[sector] if version.value == value
                       and version.write_start < end and version.overwrite_time > start]
            if not matches:
                raise Violation(Promise.SNAPSHOTS,
                                f"snapshot {name} was taken between the lines {start} and {end}, "
                                f"but has {value} in sector {sector}")
            start = max(start, min(version.write_start for version in matches))
            end = min(end, max(version.overwrite_time for version in matches))
        self.statistics["snapshot_count"] += 1

    def handle_send(self, request_id, host, operation, first_sector, sector_count):
        request = self.requests[request_id] = Request(
            value={"read": "", "scan": "", "write": request_id, "trim": "zeros",
                   "zero": "zeros"}[operation],
            host=int(host), sectors=range(int(first_sector), int(first_sector) + int(sector_count)),
            start=self.now, start_seconds=self.now_seconds)
        request.is_fenced = (request.host not in (self.holder, self.attaching_host)
                             and "migration" not in self.conditions)
        request.may_fail = request.is_fenced or self.attaching_host is not None
        if operation == "scan":
            request.promise = Promise.DURABILITY
        elif operation == "write" and request.is_fenced:
            self.failed_writes[request_id] = Promise.FENCING
        elif operation == "write" and "outage" in self.conditions:
            request.is_sent_in_outage = True
            self.statistics["outage_write_count"] += 1
        if not request.value or request.is_fenced:
            return
        oldest_start = next(iter(self.requests.values())).start
        for sector in request.sectors:
            version = Version(request.value, request.sectors, self.now, self.now)
            request.versions.append(version)
            # No pending or future read may return the versions that are dropped here.
            self.versions[sector] = [other for other in self.versions[sector]
                                     if other.overwrite_time > oldest_start] + [version]

    def handle_error(self, request_id, error_name):
        request = self.requests.pop(request_id)
        if error_name == "ENOSPC" and request.value and "full" in self.conditions:
            self.statistics["no_space_count"] += 1
        elif error_name != "ENOTCONN" and not (error_name == "EIO" and request.may_fail):
            raise Violation(Promise.NO_ERRORS, f"host {request.host} failed the request of line "
                                               f"{request.start} with {error_name}")
        self.end_write(request)
        if request.value:
            self.statistics["fenced_write_count" if request.is_fenced
                            else "indeterminate_write_count"] += 1

    def handle_ok(self, request_id, *runs):
        request = self.requests.pop(request_id)
        if not request.value:
            self.check_read(request, runs)
        elif request.is_fenced:
            raise Violation(Promise.FENCING,
                            f"host {request.host} acknowledged the write of line {request.start}, "
                            "which it received after it had lost the lease")
        elif request.is_sent_in_outage and "outage" in self.conditions:
            raise Violation(Promise.TWO_NODES, f"the write of line {request.start} was "
                                               "acknowledged while too few nodes were serving")
        for sector, version in zip(request.sectors, request.versions):
            self.confirm_version(sector, version, request.start)
        self.statistics["write_count" if request.value else "read_count"] += 1
        self.statistics["longest_request_seconds"] = max(
            self.statistics["longest_request_seconds"],
            round(self.now_seconds - request.start_seconds, 3))

    def end_write(self, request):
        if request.versions and request.value != "zeros":
            self.failed_writes[request.value] = Promise.ENDED_WRITES
        for version in request.versions:
            version.earliest_end = min(version.earliest_end, self.now)

    def confirm_version(self, sector, version, start):
        """Adds an operation from `start` until now, which shows that `version` took effect."""
        version.latest_start = max(version.latest_start, start)
        version.earliest_end = min(version.earliest_end, self.now)
        if version.overwrite_time < version.latest_start:
            raise Violation(self.failed_writes.get(version.value, Promise.LATEST_READ),
                            f"sector {sector} holds {version.value} after line "
                            f"{version.latest_start}, but that value was overwritten by line "
                            f"{version.overwrite_time}")
        overwrite_versions([other for other in self.versions[sector] if other is not version],
                           version.latest_start, version.earliest_end)

    def check_read(self, request, runs):
        self.statistics["read_sector_count"] += len(request.sectors)
        if request.promise is Promise.DURABILITY:
            self.statistics["scanned_sector_count"] += len(request.sectors)
        previous = None
        for sector, value in zip(request.sectors, expand_runs(runs), strict=True):
            version = self.check_sector(sector, value, request)
            if (previous and version and previous.value != value and sector % BLOCK_SECTORS
                    and sector in previous.sectors and sector - 1 in version.sectors):
                raise Violation(Promise.INTEGRITY,
                                f"the block of sector {sector} is torn between the writes "
                                f"{previous.value} and {value}")
            previous = version

    def check_sector(self, sector, value, read):
        """Returns the version that `read` has just returned, if only one fits."""
        versions, start = self.versions[sector], read.start
        matches = [version for version in versions
                   if version.value == value and version.overwrite_time > start]
        if not matches:
            expected = [version.value for version in versions if version.overwrite_time > start]
            promise = Promise.INTEGRITY if value == "corrupt" else read.promise
            raise Violation(self.failed_writes.get(value, promise),
                            f"the read of line {start} returned {value} for sector {sector}; "
                            f"expected one of {expected}")
        if len(matches) == 1:
            self.confirm_version(sector, matches[0], start)
            return matches[0]
        # Zeros do not say which of several trims took effect, but they rule out the other values.
        overwrite_versions([version for version in versions if version.value != value],
                           start, self.now)
        return None


def check_history(lines):
    """Returns statistics, with the key "violation" if there is one."""
    checker = Checker()
    try:
        for line in lines:
            checker.check_line(line)
    except Violation as violation:
        return dict(checker.statistics, violation=violation.to_json())
    return dict(checker.statistics)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("history", type=argparse.FileType(), metavar="FILE")
    # A recorder that was killed may have left a part of a line.
    result = check_history(line for line in parser.parse_args().history if line.endswith("\n"))
    print(json.dumps(result))
    sys.exit("violation" in result)


if __name__ == "__main__":
    main()
