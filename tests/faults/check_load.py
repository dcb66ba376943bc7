"""Judges the records of record_load.py against the promises about rates and latency.

Each check returns its figure, which is at most 1 if the promise was kept, and the count of the
windows or requests behind it. It uses nothing that Keel reports about itself.
"""

import bisect
import itertools
import json
import math
import typing

from record_load import Record

CAP_TOLERANCE = 1.05
SMALL_REQUEST_BYTES_MAX = 16 * 1024
SAMPLE_COUNT_MIN = 10_000  # Of a p99.
WINDOW_STEP_SECONDS = 0.01
# A closed loop that has nothing outstanding for longer has stalled, and not offered its load.
IDLE_SECONDS_MAX = 0.02
BUSY_SECONDS_MAX = 0.001
# A volume is refused once its caps would hold a request for 1 s.
ACCEPTED_SECONDS_MAX = 1.5


class Figure(typing.NamedTuple):
    ratio: float
    evidence_count: int


def read_records(path):
    return [Record(*json.loads(line)) for line in path.read_text().splitlines()]


def get_latency(record):
    return record.end_time - record.intended_time if record.result == "ok" else math.inf


def get_p99(values):
    return sorted(values)[math.ceil(0.99 * len(values)) - 1] if values else 0


def list_completed(records):
    return sorted((record for record in records if record.result == "ok"),
                  key=lambda record: record.end_time)


def check_caps(records, limit_iops, limit_bytes_per_second):
    """Finds the fullest second. It counts the replies that have certainly arrived within it."""
    completed = list_completed(records)
    end_times = [record.end_time for record in completed]
    total_bytes = [0, *itertools.accumulate(record.size_bytes for record in completed)]
    # Every reply from an index on has arrived after this time.
    start_times = list(itertools.accumulate(
        (record.earliest_end_time for record in reversed(completed)), min))[::-1]
    ratio = 0
    for first, start_time in enumerate(start_times):
        end = max(first, bisect.bisect_left(end_times, start_time + 1))
        ratio = max(ratio, (end - first) / limit_iops,
                    (total_bytes[end] - total_bytes[first]) / limit_bytes_per_second)
    return Figure(ratio / CAP_TOLERANCE, len(completed))


def list_idle_periods(records):
    """Returns the long periods in which the volume may have had no request outstanding."""
    periods, busy_end_time = [], -math.inf
    for record in records:
        if record.result in ("ok", "pending"):
            if record.submit_time > busy_end_time + IDLE_SECONDS_MAX:
                periods.append((busy_end_time, record.submit_time))
            busy_end_time = max(busy_end_time, record.earliest_end_time)
    return periods


def check_reservation(records, reservation_iops, excused_periods):
    """Finds the emptiest second of 4 KiB requests of a closed loop that has not stalled.
    It counts the replies that may have arrived within it.
    """
    completed = list_completed(records)
    end_times = [record.end_time for record in completed]
    earliest_end_times = sorted(record.earliest_end_time for record in completed)
    skipped_periods = [*excused_periods, *list_idle_periods(records)]
    counts = []
    for index in range(int((records[-1].submit_time - records[0].submit_time - 1)
                           / WINDOW_STEP_SECONDS)):
        start_time = records[0].submit_time + index * WINDOW_STEP_SECONDS
        if all(end <= start_time or start_time + 1 <= start for start, end in skipped_periods):
            counts.append(bisect.bisect_right(earliest_end_times, start_time + 1)
                          - bisect.bisect_left(end_times, start_time))
    return Figure(max((reservation_iops / max(count, 1) for count in counts), default=0),
                  len(counts))


def check_busy_replies(records):
    """An open loop has offered more than it can get. A queue without a bound delays the rest."""
    busy_seconds = [record.end_time - record.submit_time
                    for record in records if record.result == "busy"]
    accepted_seconds = max(get_latency(record) for record in records if record.result != "busy")
    return Figure(
        max(get_p99(busy_seconds) / BUSY_SECONDS_MAX, accepted_seconds / ACCEPTED_SECONDS_MAX),
        len(busy_seconds))


def list_small_latencies(records, is_read):
    return [get_latency(record) for record in records
            if record.is_read == is_read and record.size_bytes <= SMALL_REQUEST_BYTES_MAX]


def get_worst_p99(records):
    return max(get_p99(list_small_latencies(records, is_read)) for is_read in (False, True))


def check_latency(records, budget_seconds):
    """Judges reads and writes separately. An error, also `busy`, is an infinite latency."""
    sample_count = min(len(list_small_latencies(records, is_read)) for is_read in (False, True))
    return Figure(get_worst_p99(records) / budget_seconds,
                  sample_count if sample_count >= SAMPLE_COUNT_MIN else 0)


def check_recovery_limit(samples, limit_blocks_per_second):
    """`samples` are (start time, end time, block count), from scans of a store that is rebuilt."""
    end_times = [end_time for _, end_time, _ in samples]
    block_count_max = max(
        samples[max(index, bisect.bisect_left(end_times, start_time + 1) - 1)][2] - block_count
        for index, (start_time, _, block_count) in enumerate(samples))
    return Figure(block_count_max / limit_blocks_per_second / CAP_TOLERANCE, samples[-1][2])


def check_recovery_reservation(samples, reserved_blocks_per_second):
    """Judges the mean rate from the first block until the samples end. The rebuild must not have
    ended much earlier.
    """
    start_time = next((end_time for _, end_time, count in samples if count), samples[0][1])
    end_time, _, block_count = samples[-1]
    return Figure((end_time - start_time) * reserved_blocks_per_second / max(block_count, 1),
                  block_count)
