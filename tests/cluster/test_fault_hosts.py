"""The evidence that check_hosts.py orders two hosts' histories, and rejects falsified records."""

import json
import sys
from pathlib import Path

import pytest

from harness import run_command

FAULTS_DIRECTORY = Path(__file__).parents[1] / "faults"
sys.path.append(str(FAULTS_DIRECTORY))

from check_history import check_history  # noqa: E402
from check_hosts import SecondClock, merge_histories  # noqa: E402
from record_host import BUDGET_SECONDS, RECORDED_VOLUMES, get_first_holder  # noqa: E402

NETWORK_DELAY_SECONDS = 0.001
TAKEOVER = "100 attaching 1; 100.01 attached 1"
OFFSET_SECONDS = 4  # Of the second host's clock, in the fixture `records`.


@pytest.mark.parametrize("offset_seconds", [-0.05, 0.05])
@pytest.mark.parametrize("first_holder", [0, 1])
@pytest.mark.parametrize("holder_events, other_events, expected_promise", [
    pytest.param("100.005 send a 0 write 0 1; 100.02 ok a", TAKEOVER, None, id="concurrent_write"),
    pytest.param("100.015 send a 0 write 0 1; 100.02 ok a", TAKEOVER, "FENCING", id="stale_write"),
    pytest.param("102.015 send r 0 read 0 1; 102.02 ok r zeros*1",
                 f"{TAKEOVER}; 102 send a 0 write 0 1; 102.01 ok a", "LATEST_READ",
                 id="stale_read"),
    pytest.param("100 send a 0 write 0 1; 102 ok a", "101 start", None, id="other_host_restarts"),
])
def test_merged_history_is_independent_of_the_clock_offset(
        tmp_path, offset_seconds, first_holder, holder_events, other_events, expected_promise):
    directories = [tmp_path / "first", tmp_path / "second"]
    offsets = [0, offset_seconds]
    volume = f"moving-{first_holder}"
    for host, directory in enumerate(directories):
        directory.mkdir()
        (directory / "heartbeats.log").write_text(
            f"{100 + NETWORK_DELAY_SECONDS + offsets[host]} {100 + offsets[1 - host]}\n")
        events = holder_events if host == first_holder else other_events
        (directory / f"{volume}.writer.history").write_text("".join(
            f"{float(seconds) + offsets[host]} {text}\n"
            for seconds, text in (event.split(maxsplit=1) for event in events.split(";"))))
    result = check_history(merge_histories(directories, volume, SecondClock(directories)))
    assert result.get("violation", {}).get("promise") == expected_promise


class Records:
    """The directories of a run without a violation, whose events end at the time 110."""

    def __init__(self, directory):
        self.directories = [directory / "first", directory / "second"]
        for host, path in enumerate(self.directories):
            path.mkdir()
            self.append_events(host, "heartbeats.log", f"100 {100 + OFFSET_SECONDS * (1 - host)}")
            self.append_events(host, "digests.log", "104 snapshot fixed-0@0 digest")
            self.append_events(host, "recorder.log", "100 started 1; 110 stopped 1")
        for volume in RECORDED_VOLUMES:
            self.append_events(get_first_holder(volume), "recorder.log", f"110 scanned {volume}")
        self.append_events(0, "fixed-0.snapshots.history",
                           "101 snapshotting s; 102 snapshotted s; 103 contents s zeros*1")
        self.append_events(0, "fixed-0.reader.history", "101 send r 0 read 0 1; 102 ok r zeros*1")
        self.append_events(1, "moving-0.attaches.history", "101 attaching 1; 102 attached 1")
        self.append_events(0, "moving-0.writer.history", "103 send w 0 write 0 1; 104 error w EIO")

    def append_events(self, host, file_name, events):
        """Each event starts with a time on the first host's clock, as does a field `@TIME`."""
        with (self.directories[host] / file_name).open("a") as file:
            for event in events.split(";"):
                print(*(float(field[1:]) + host * OFFSET_SECONDS if field[0] == "@" else field
                        for field in f"@{event.strip()}".split()), file=file)

    def write_load(self, phase, volume, count, interval_seconds, latency_seconds, result="ok"):
        path = self.directories[0] / phase / f"{volume}.load"
        path.parent.mkdir(exist_ok=True)
        with path.open("a") as file:
            for index in range(count):
                start_time = index * interval_seconds
                print(json.dumps([index % 2 == 0, 4096, start_time, start_time,
                                  *[start_time + latency_seconds] * 2, result]), file=file)

    def write_phases(self, alone_latency_seconds, sample_count):
        self.append_events(0, "phases.log", "0 victims_alone 10; 21 victims_with_aggressors 10")
        (self.directories[1] / "phases.log").write_text("20 aggressors 30\n")
        for phase, volume in ("iops_cap", "iops"), ("low_caps", "bytes"), ("low_caps", "busy"):
            self.write_load(phase, volume, 10, 0.1, 0.001)
        self.write_load("low_caps", "busy", 10, 0.1, 0.0001, "busy")
        self.write_load("reservations_with_aggressors", "victim-0", 1000, 0.002, 0.001)
        self.write_load("victims_alone", "victim-0", 100, 0.001, alone_latency_seconds)
        self.write_load("victims_with_aggressors", "victim-0", sample_count, 0.001, 0.001)

    def check_verdict(self, expected_promise, expected_text):
        """Expects this one violation, or none if `expected_promise` is None."""
        output = run_command(
            sys.executable, FAULTS_DIRECTORY / "check_hosts.py", "--strict", "--repair-delay=10",
            *self.directories, expected_exit_code=int(bool(expected_promise))).stdout
        violations = json.loads(output)["violations"]
        assert [violation["promise"] for violation in violations] == (
            [expected_promise] if expected_promise else [])
        assert all(expected_text in violation["message"] for violation in violations)


@pytest.fixture
def records(tmp_path):
    return Records(tmp_path)


AGENT_STOP = "201 agent_stopping; 202 agent_stopped"


@pytest.mark.parametrize("host", [0, 1])
@pytest.mark.parametrize("own_stops, other_stops, expected_promise", [
    pytest.param(AGENT_STOP, None, None, id="stop_while_open"),
    pytest.param(None, None, "NO_ERRORS", id="no_stop"),
    pytest.param(None, AGENT_STOP, "NO_ERRORS", id="stop_on_other_host"),
    pytest.param("198 agent_stopping; 199 agent_stopped", None, "NO_ERRORS", id="earlier_stop"),
    pytest.param("205 agent_stopping; 206 agent_stopped", None, "NO_ERRORS", id="later_stop"),
])
@pytest.mark.parametrize("file_name, events, expected_text", [
    pytest.param("fixed-{}.writer.history", "203 send a 0 write 0 1; 204 error a ENOTCONN @200",
                 "ECONNRESET", id="recorder"),
    pytest.param("failed_copies.log", "204 fixed-0@0 @200", "a client of fixed-0@0", id="copy"),
])
def test_lost_connection_needs_a_stop_of_its_agent(
        records, host, own_stops, other_stops, expected_promise, file_name, events, expected_text):
    records.append_events(host, file_name.format(host), events)
    for index, stops in (host, own_stops), (1 - host, other_stops):
        if stops:
            records.append_events(index, "agent_stops.log", stops)
    records.check_verdict(expected_promise, expected_text)


@pytest.mark.parametrize("host", [0, 1])
@pytest.mark.parametrize("open_time, error_time, expected_promise", [
    pytest.param(190, 199, "NO_ERRORS", id="before_the_takeover"),
    pytest.param(190, 200.5, None, id="during_the_takeover"),
    pytest.param(202, 203, None, id="without_the_lease"),
    pytest.param(210.5, 220, None, id="opened_during_the_return"),
    pytest.param(212, 220, "NO_ERRORS", id="opened_after_the_return"),
])
def test_holder_loses_no_connection(records, host, open_time, error_time, expected_promise):
    volume = f"moving-{2 + host}"
    records.append_events(1 - host, f"{volume}.attaches.history", "200 attaching 0; 201 attached 0")
    records.append_events(host, f"{volume}.attaches.history", "210 attaching 0; 211 attached 0")
    records.append_events(
        host, f"{volume}.reader.history",
        f"{error_time - 0.1} send a 0 read 0 1; {error_time} error a ENOTCONN @{open_time}")
    records.check_verdict(expected_promise, "ECONNRESET")


@pytest.mark.parametrize("seconds, expected_promise", [(70, None), (71, "RECOVERY")])
def test_longest_request_is_judged(records, seconds, expected_promise):
    records.append_events(1, "fixed-1.writer.history",
                          f"200 send a 0 write 0 1; {200 + seconds} ok a")
    records.check_verdict(expected_promise, "expected at most 70")


@pytest.mark.parametrize("budget_ratio, sample_count, expected_promise", [
    pytest.param(0.5, 20_000, None, id="judged"),
    pytest.param(2, 20_000, "TAIL_LATENCY", id="budget_missed_without_aggressors"),
    pytest.param(0.5, 100, "TAIL_LATENCY", id="too_few_samples"),
])
def test_unjudged_tail_latency_fails(records, budget_ratio, sample_count, expected_promise):
    records.write_phases(budget_ratio * BUDGET_SECONDS, sample_count)
    records.check_verdict(expected_promise, "unchecked")
