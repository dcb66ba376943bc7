"""A short run of tests/faults, and the evidence that its checker rejects wrong histories."""

import itertools
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import DevCluster, run_command, wait_until

FAULTS_DIRECTORY = Path(__file__).parents[1] / "faults"
sys.path.append(str(FAULTS_DIRECTORY))

from check_history import check_history  # noqa: E402
from network import can_partition  # noqa: E402
from workload import RecordedVolume, run_recorder_command  # noqa: E402


def find_violation(events):
    """`events` are the lines of a history without their times, separated by semicolons."""
    return check_history(f"0 {event}" for event in events.split(";")).get("violation")


WRITE_A = "send a 0 write 0 1; ok a"
TAKEOVER = "attaching 1; attached 1"


@pytest.mark.parametrize("events", [
    pytest.param(f"{WRITE_A}; send r 0 read 0 2; ok r a*1 zeros*1", id="sequential"),
    pytest.param("send a 0 write 0 1; error a ENOTCONN; send r 0 read 0 1; ok r a*1", id="adopted"),
    pytest.param("send a 0 write 0 1; start; send r 0 read 0 1; ok r zeros*1", id="dropped"),
    pytest.param(f"send a 0 write 0 1; {TAKEOVER}; ok a; send r 1 read 0 1; ok r a*1",
                 id="delayed_acknowledgement"),
    pytest.param(f"{TAKEOVER}; send a 0 write 0 1; error a EIO", id="fenced"),
    pytest.param("send a 0 write 0 1; begin outage; ok a; send b 0 write 0 1; end outage; ok b",
                 id="acknowledgements_around_an_outage"),
    pytest.param("begin full; send a 0 write 0 1; error a ENOSPC", id="full_store"),
    pytest.param("snapshotting s; send a 0 write 0 1; send b 0 write 1 1; ok a; ok b;"
                 "snapshotted s; contents s zeros*1 b*1", id="snapshot_between_concurrent_writes"),
])
def test_checker_accepts(events):
    assert not find_violation(events)


@pytest.mark.parametrize("events", [
    pytest.param(f"{WRITE_A}; send r 0 read 0 1; ok r zeros*1", id="lost_write"),
    pytest.param(f"{WRITE_A}; send t 0 trim 0 1; ok t; send r 0 read 0 1; ok r a*1",
                 id="lost_trim"),
    pytest.param(f"{WRITE_A}; send r 0 read 0 1; ok r corrupt*1", id="corrupt"),
    pytest.param(f"{WRITE_A}; send r 0 read 0 2; ok r a*2", id="write_beyond_its_range"),
    pytest.param(f"{WRITE_A}; send b 0 write 0 1; send r 0 read 0 1; ok r b*1;"
                 "send s 0 read 0 1; ok s a*1", id="new_then_old"),
    pytest.param("send a 0 write 0 1; error a ENOTCONN; send b 0 write 0 1; ok b;"
                 "send r 0 read 0 1; ok r a*1", id="dropped_write_returns"),
    pytest.param("send a 0 write 0 2; send b 0 write 0 2; ok a; ok b;"
                 "send r 0 read 0 2; ok r a*1 b*1", id="torn_block"),
    pytest.param(f"{TAKEOVER}; {WRITE_A}", id="fenced_write_is_acknowledged"),
    pytest.param(f"{TAKEOVER}; send a 0 write 0 1; error a EIO; send r 1 read 0 1; ok r a*1",
                 id="fenced_write_is_read"),
    pytest.param(f"send a 0 write 0 1; {TAKEOVER}; send r 1 read 0 1; ok r zeros*1; ok a",
                 id="write_is_acknowledged_but_not_adopted"),
    pytest.param(f"{TAKEOVER}; send b 1 write 0 1; ok b; send r 0 read 0 1; ok r zeros*1",
                 id="previous_holder_reads_old_data"),
    pytest.param("send a 0 write 0 1; error a EIO", id="holder_fails"),
    pytest.param(f"{WRITE_A}; snapshotting s; snapshotted s; contents s zeros*1",
                 id="snapshot_lacks_an_earlier_write"),
    pytest.param(f"snapshotting s; snapshotted s; {WRITE_A}; contents s a*1",
                 id="snapshot_has_a_later_write"),
    pytest.param("send a 0 write 0 1; error a ENOTCONN; send r 0 read 0 1; ok r a*1;"
                 "snapshotting s; snapshotted s; contents s zeros*1",
                 id="snapshot_lacks_a_write_that_was_read"),
    pytest.param("send a 0 write 0 1; error a ENOTCONN; snapshotting s; snapshotted s;"
                 "send r 0 read 0 1; ok r a*1; contents s zeros*1",
                 id="failed_write_appears_after_a_snapshot"),
    pytest.param(f"send a 0 write 0 1; {TAKEOVER}; snapshotting s; snapshotted s;"
                 "send r 1 read 0 1; ok r a*1; contents s zeros*1",
                 id="fenced_write_appears_after_a_snapshot"),
    pytest.param(f"snapshotting s; {WRITE_A}; send b 0 write 1 1; ok b; snapshotted s;"
                 "contents s zeros*1 b*1", id="snapshot_reorders_writes"),
])
def test_checker_rejects(events):
    assert find_violation(events)


@pytest.mark.parametrize("promise, events", [
    ("TWO_NODES", f"begin outage; {WRITE_A}"),
    ("DURABILITY", f"{WRITE_A}; send r 0 scan 0 1; ok r zeros*1"),
    ("LATEST_READ", f"{WRITE_A}; send r 0 read 0 1; ok r zeros*1"),
    ("FENCING", f"{TAKEOVER}; send a 0 write 0 1; send r 1 read 0 1; ok r a*1"),
    ("ENDED_WRITES", f"send b 0 write 0 1; start; {WRITE_A}; send r 0 scan 0 1; ok r b*1"),
    ("INTEGRITY", "send r 0 scan 0 1; ok r corrupt*1"),
    ("NO_ERRORS", "begin full; end full; send a 0 write 0 1; error a ENOSPC"),
    ("NO_ERRORS", "begin full; send r 0 read 0 1; error r ENOSPC"),
])
def test_checker_names_the_violated_promise(promise, events):
    assert find_violation(events)["promise"] == promise


def generate_operations(generator):
    """Returns (start, end, kind, value) for six operations on one sector, with arbitrary reads."""
    times = generator.sample(range(12), 12)
    kinds = generator.choices(["read", "write", "failed", "trim"], [6, 4, 1, 1], k=6)
    values = {index: "zeros" if kind == "trim" else str(index)
              for index, kind in enumerate(kinds) if kind != "read"}
    return [(*sorted(times[2 * index:2 * index + 2]), kind,
             values.get(index) or generator.choice(["zeros", *values.values()]))
            for index, kind in enumerate(kinds)]


def is_linearizable(operations, current_value="zeros"):
    """Tries every order."""
    for operation in operations:
        start, _, kind, value = operation
        others = [other for other in operations if other is not operation]
        if kind == "failed" and is_linearizable(others, current_value):
            return True
        if (all(start < other[1] for other in others) and (kind != "read" or value == current_value)
                and is_linearizable(others, value)):
            return True
    return not operations


def is_accepted(operations):
    events = {}
    for index, (start, end, kind, value) in enumerate(operations):
        events[start] = f"send {index} 0 {kind.replace('failed', 'write')} 0 1"
        events[end] = {"read": f"ok {index} {value}*1",
                       "failed": f"error {index} ENOTCONN"}.get(kind, f"ok {index}")
    return not find_violation(";".join(event for _, event in sorted(events.items())))


def test_checker_agrees_with_exhaustive_search():
    generator = random.Random(1)
    outcomes = set()
    for operations in map(generate_operations, itertools.repeat(generator, 5000)):
        is_expected = is_linearizable(operations)
        outcomes.add(is_expected)
        # With trims, the checker may miss a violation, but must not invent one.
        if is_expected or all(kind != "trim" for _, _, kind, _ in operations):
            assert is_accepted(operations) == is_expected, operations
    assert outcomes == {False, True}


def test_recorder_and_checker_detect_a_volume_that_loses_a_write(shared_cluster, tmp_path):
    shared_cluster.create_volume("data", "4MiB")
    uri = shared_cluster.attach_volume("data")
    history_path = tmp_path / "history"

    def record_and_check(seconds, expected_exit_code):
        run_command(sys.executable, FAULTS_DIRECTORY / "record_history.py", uri,
                    f"--history={history_path}", f"--seconds={seconds}")
        run_command(sys.executable, FAULTS_DIRECTORY / "check_history.py", history_path,
                    expected_exit_code=expected_exit_code)

    record_and_check(0.5, 0)
    run_command("nbdcopy", uri, tmp_path / "old.img")
    record_and_check(0.5, 0)
    run_command("nbdcopy", tmp_path / "old.img", uri)
    record_and_check(0, 1)


@pytest.mark.parametrize("is_announced", [False, True])
def test_only_an_announced_fault_may_close_a_connection(cluster, tmp_path, is_announced):
    cluster.create_volume("data", "4MiB")
    history_path = tmp_path / "history"
    volume = RecordedVolume("data", [cluster.attach_volume("data")], history_path, [])
    run_recorder_command([volume], "fill")
    if is_announced:
        run_recorder_command([volume], "begin agent_stop")
    cluster.run_dev("pause", "agent")
    send_count = history_path.read_text().count(" send ")
    run_recorder_command([volume], "load")
    wait_until(lambda: history_path.read_text().count(" send ") > send_count, "a request is sent")
    cluster.run_dev("kill", "agent")
    volume.recorder.stdin.write("idle\n")
    volume.stop_recorder()
    violation = volume.finish().get("violation")
    assert (violation is None) if is_announced else "ECONNRESET" in violation["message"]


def test_history_under_random_faults_has_no_violation(exit_stack):
    # A short path, for the Unix sockets.
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))) / "run"
    exit_stack.callback(DevCluster(directory / "cluster").destroy)
    output = subprocess.run(
        [sys.executable, FAULTS_DIRECTORY / "run_faults.py", f"--directory={directory}",
         "--seconds=25", "--seed=2", "--media=ram", "--volume-size=4MiB", "--rate=100",
         *["--partitions"] * can_partition()], stdout=subprocess.PIPE, text=True)

    print(output.stdout)
    assert output.returncode == 0
    assert json.loads(output.stdout.splitlines()[-1])["fault_count"] > 0
