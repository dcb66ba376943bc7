"""The evidence that the checks of tests/faults/check_load.py reject what breaks P3 to P6."""

import sys
from pathlib import Path

import pytest

from harness import KIB, MIB

sys.path.append(str(Path(__file__).parents[1] / "faults"))

import check_load  # noqa: E402
from record_load import Record  # noqa: E402


def make_records(rate, seconds, start_time=0, latency=0.01, size_bytes=4 * KIB, result="ok"):
    """Reads and writes alternate."""
    times = [start_time + index / rate for index in range(int(rate * seconds))]
    return [Record(index % 2 == 0, size_bytes, time, time, time + latency, time + latency, result)
            for index, time in enumerate(times)]


@pytest.mark.parametrize("burst_count, is_kept", [(45, True), (55, False)])
@pytest.mark.parametrize("limits", [(1000, 1000 * MIB), (10_000, 4000 * KIB)])
def test_caps_apply_to_every_second(limits, burst_count, is_kept):
    records = make_records(1000, 3) + make_records(1000 * burst_count, 0.001, start_time=1.3)
    assert (check_load.check_caps(records, *limits).ratio <= 1) == is_kept


def test_replies_that_a_stalled_recorder_reads_together_do_not_exceed_a_cap():
    records = make_records(1000, 3)
    for record in records[1000:1300]:
        record.earliest_end_time, record.end_time = records[999].end_time, records[1300].end_time
    assert check_load.check_caps(records, 1000, 1000 * MIB).ratio <= 1


def make_backlog_with_pause(pause_seconds):
    """The volume gets 1,050 IOPS, except for a pause at 2 s, in which a request is outstanding."""
    records = make_records(1050, 2) + make_records(1050, 2, start_time=2 + pause_seconds)
    records[2099].earliest_end_time = records[2099].end_time = 2 + pause_seconds
    return records


@pytest.mark.parametrize("pause_seconds, excused_periods, is_kept", [
    (0.04, [], True), (0.06, [], False), (0.5, [(1.9, 2.6)], True), (0.5, [(0, 0.5)], False)])
def test_reservation_applies_to_every_second(pause_seconds, excused_periods, is_kept):
    figure = check_load.check_reservation(
        make_backlog_with_pause(pause_seconds), 1000, excused_periods)
    assert (figure.ratio <= 1) == is_kept and figure.evidence_count > 100


def test_reservation_does_not_apply_while_nothing_is_outstanding():
    records = make_records(1050, 2) + make_records(1050, 2, start_time=2.5)
    assert check_load.check_reservation(records, 1000, []).ratio <= 1


@pytest.mark.parametrize("busy_seconds, accepted_seconds, result, is_kept", [
    (0.0001, 1, "ok", True), (0.002, 1, "ok", False), (0.0001, 2, "ok", False),
    (0.0001, 1, "pending", False)])
def test_overload_needs_fast_refusals_and_a_bounded_queue(
        busy_seconds, accepted_seconds, result, is_kept):
    records = (make_records(100, 1, latency=busy_seconds, result="busy")
               + make_records(100, 1, latency=accepted_seconds, result=result))
    assert (check_load.check_busy_replies(records).ratio <= 1) == is_kept


@pytest.mark.parametrize("late_fields, is_kept", [
    ({"latency": 0.02}, True), ({"latency": 0.04}, False), ({"result": "busy"}, False),
    ({"latency": 0.04, "size_bytes": 32 * KIB}, True)])
def test_budget_applies_to_the_small_reads_alone(late_fields, is_kept):
    late_reads = make_records(300, 1, **late_fields)[::2]  # 0.75% of all requests.
    figure = check_load.check_latency(make_records(20_000, 1) + late_reads, 0.03)
    assert (figure.ratio <= 1) == is_kept and figure.evidence_count == 10_000


def test_p99_of_few_samples_is_no_evidence():
    assert check_load.check_latency(make_records(19_000, 1), 0.03).evidence_count == 0


@pytest.mark.parametrize("rate, is_within_limit, has_reservation", [
    (250, True, False), (1500, True, True), (1700, False, True)])
def test_recovery_rate_has_two_bounds(rate, is_within_limit, has_reservation):
    samples = [(index / 50, index / 50 + 0.001, rate * index // 50) for index in range(200)]
    assert (check_load.check_recovery_limit(samples, 1500).ratio <= 1) == is_within_limit
    assert (check_load.check_recovery_reservation(samples, 300).ratio <= 1) == has_reservation
