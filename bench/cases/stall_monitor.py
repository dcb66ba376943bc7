"""Measures how long the machine itself keeps a CPU from running any thread, as cyclictest does."""

import contextlib
import multiprocessing
import os
import tempfile
import time
from collections.abc import Iterator, Sequence
from typing import NamedTuple

# A stall is measured up to this much too short, and shorter ones are not recorded.
INTERVAL_SECONDS = 0.001


class Stall(NamedTuple):
    end_seconds: float  # On CLOCK_BOOTTIME.
    duration_seconds: float


def record_stalls(cpu: int, output_path: str) -> None:
    """No thread of Keel can delay this real-time thread."""
    parent_pid = os.getppid()
    os.sched_setaffinity(0, [cpu])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    with open(output_path, "a", buffering=1) as output:
        while os.getppid() == parent_pid:
            due_seconds = time.clock_gettime(time.CLOCK_BOOTTIME) + INTERVAL_SECONDS
            time.sleep(INTERVAL_SECONDS)
            now_seconds = time.clock_gettime(time.CLOCK_BOOTTIME)
            if now_seconds - due_seconds > INTERVAL_SECONDS:
                output.write(f"{now_seconds} {now_seconds - due_seconds}\n")


@contextlib.contextmanager
def monitor_stalls(cpus: Sequence[int]) -> Iterator[list[Stall]]:
    """Yields a list that has the stalls of `cpus` once the context has ended."""
    stalls: list[Stall] = []
    with contextlib.ExitStack() as stack:
        output = stack.enter_context(tempfile.NamedTemporaryFile("r", dir="/dev/shm"))
        for cpu in cpus:
            monitor = multiprocessing.Process(target=record_stalls, args=(cpu, output.name))
            monitor.start()
            stack.callback(monitor.terminate)
        yield stalls
        stalls += [Stall(*map(float, line.split())) for line in output]
