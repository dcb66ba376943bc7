"""Gives a scenario the maps of large volumes, and measures the map misses of its phases.

docs/reference/bench.md says what that does and does not model.
"""

import contextlib
import dataclasses
import os
import re
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness import Json

# The store's defaults. It would limit them to what a device of the tmpfs's size can need.
CACHE_BYTES_PER_LEAF = 880
CACHE_MIB_MIN = 256
SAMPLE_INTERVAL_SECONDS = 0.5


@dataclasses.dataclass(frozen=True)
class Sample:
    boot_seconds: float
    read_count: float
    miss_count: float


def enlarge_scenario(path: Path, data_gib: int) -> Json:
    """Returns the scenario with `data_gib` divided equally among its non-sequential groups."""
    scenario = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    groups = [group for group in scenario["group"] if not group.get("sequential")]
    for group in groups:
        size_mib = data_gib * 1024 // len(groups) // group.get("count", 1)
        group |= {"sparse": True, "size": f"{size_mib}MiB"}
        group.pop("size_max", None)
        if "large_request_size" not in group:  # No request goes to the working set.
            group["working_set"] = "64KiB"
    return scenario


def compute_cache_mib(data_gib: int, shard_count: int) -> int:
    """Returns the default map cache of a shard that has its share of two copies of the data."""
    leaf_count = 2 * data_gib * 1024 // shard_count
    return max(CACHE_MIB_MIN, leaf_count * CACHE_BYTES_PER_LEAF >> 20)


def fetch_sample(url: str) -> Sample | None:
    """Returns the counters of a node with one shard, or None while it does not serve."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=SAMPLE_INTERVAL_SECONDS) as response:
            values = dict(re.findall(r"(?m)^keel_shard_(\w+)\{.*\} (\S+)$",
                                     response.read().decode()))
    except OSError:
        return None
    if "map_misses_total" not in values:
        return None
    return Sample(time.clock_gettime(time.CLOCK_BOOTTIME) - float(values["report_age_seconds"]),
                  float(values["reads_total"]), float(values["map_misses_total"]))


@contextlib.contextmanager
def sample_nodes(directory: Path, cpus: Sequence[int]) -> Iterator[list[list[Sample]]]:
    """Yields each node's samples, to which a thread on `cpus` appends until the context ends."""
    urls = [f"http://{tomllib.loads(path.read_text())['metrics_listen']}/metrics"
            for path in directory.glob("node-*/config.toml")]
    node_samples: list[list[Sample]] = [[] for _ in urls]
    stop_event = threading.Event()

    def collect_samples() -> None:
        os.sched_setaffinity(0, cpus)
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            for url, samples in zip(urls, node_samples):
                if sample := fetch_sample(url):
                    samples.append(sample)

    thread = threading.Thread(target=collect_samples)
    thread.start()
    try:
        yield node_samples
    finally:
        stop_event.set()
        thread.join()


def summarize_misses(phase: Json, node_samples: list[list[Sample]]) -> Json:
    """Counts the intervals between two samples that lie within the phase, and have no restart."""
    start_seconds = phase["start_boot_seconds"]
    end_seconds = start_seconds + phase["duration_seconds"]
    intervals = [(first, last) for samples in node_samples
                 for first, last in zip(samples, samples[1:])
                 if start_seconds <= first.boot_seconds and last.boot_seconds <= end_seconds
                 and first.read_count <= last.read_count]
    read_count = sum(last.read_count - first.read_count for first, last in intervals)
    miss_count = sum(last.miss_count - first.miss_count for first, last in intervals)
    return {"misses_per_read": round(miss_count / read_count, 3) if read_count else None,
            "sampled_misses": round(miss_count), "sampled_reads": round(read_count)}
