"""Records one machine's counters in each second. It needs only Python's standard library."""

import collections
import contextlib
import http.client
import os
import re
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

Sample = dict[str, float]

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
NETWORK_COUNTERS = ("Udp:InDatagrams", "Udp:OutDatagrams", "Udp:RcvbufErrors", "Tcp:OutSegs")
METRIC_LINE = re.compile(r"^(keel_(?:shard|network|cluster|controller_leader)\w*)(?:{(.*)})? (\S+)",
                         re.MULTILINE)
# Series that differ only in other labels are summed.
KEPT_LABELS = re.compile(r'\b(?:direction|role|reason|result|state)="(\w+)"')
SCRAPE_TIMEOUT_SECONDS = 3
STALL_CHECK_SECONDS = 0.02


def read_kernel_counters() -> Sample:
    """CPU times are in seconds."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample = {f"cpu:{state}": int(count) / os.sysconf("SC_CLK_TCK")
              for state, count in zip(CPU_STATES, ticks)}
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counters = {keys[0] + key: value for keys, values in zip(lines[::2], lines[1::2])
                for key, value in zip(keys, values)}
    return sample | {name: int(counters[name]) for name in NETWORK_COUNTERS}


def read_process_seconds() -> dict[int, tuple[str, float]]:
    """Returns the program's name and the CPU time of each process, by its id."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            prefix, _, suffix = path.read_text(errors="replace").rpartition(")")
            name = prefix.partition("(")[2].partition("/")[0]  # Kernel threads are "name/CPU".
            ticks = sum(map(int, suffix.split()[11:13]))
            processes[int(path.parent.name)] = name, ticks / os.sysconf("SC_CLK_TCK")
    return processes


def scrape_metrics(endpoint: str, token: str) -> Sample:
    """Returns no values while the daemon is stopped."""
    request = urllib.request.Request(f"http://{endpoint}/metrics",
                                     headers={"Authorization": f"Bearer {token}"})
    sums: Sample = collections.defaultdict(float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with (contextlib.suppress(OSError, http.client.HTTPException),
          opener.open(request, timeout=SCRAPE_TIMEOUT_SECONDS) as response):
        for name, labels, value in METRIC_LINE.findall(response.read().decode()):
            sums[":".join([name, *KEPT_LABELS.findall(labels)])] += float(value)
    return sums


class Sampler:
    """A sample has the totals of the kernel, of each program and of the daemons' metrics, and
    "stall_seconds": the longest time since the previous sample for which a thread could not run."""

    def __init__(self, read_metrics: Callable[[], Sample], process_names: dict[int, str]) -> None:
        self.samples: list[Sample] = []
        self.read_metrics = read_metrics
        self.process_names = process_names  # They replace the programs' names, by process id.
        self.stall_seconds = 0.0
        for function in self.record_samples, self.record_stalls:
            threading.Thread(target=function, daemon=True).start()

    def record_stalls(self) -> None:
        due_time = time.monotonic()
        while True:
            now = time.monotonic()
            self.stall_seconds = max(self.stall_seconds, now - due_time)
            due_time = now + STALL_CHECK_SECONDS
            time.sleep(STALL_CHECK_SECONDS)

    def record_samples(self) -> None:
        previous_processes = read_process_seconds()
        program_seconds: Sample = collections.defaultdict(float)
        while True:
            time.sleep(1 - time.time() % 1)
            sample = {"time": time.time()} | read_kernel_counters()
            processes = read_process_seconds()
            for pid, (name, seconds) in processes.items():
                if (added_seconds := seconds - previous_processes.get(pid, ("", 0))[1]) > 0:
                    program_seconds["program:" + self.process_names.get(pid, name)] += added_seconds
            previous_processes = processes
            sample |= program_seconds | self.read_metrics()
            sample["stall_seconds"], self.stall_seconds = self.stall_seconds, 0
            self.samples.append({key: round(value, 2) for key, value in sample.items()})
