"""Runs a scenario on aged stores, and measures the map misses of its phases.

docs/reference/bench.md says what that does and does not model.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import re
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path

import harness
from harness import CpuPlan, Json

VOLUME_SET_OPTION = "--volume-set=aged"
WARM_UP_SECONDS_PER_TIB = 2
SAMPLE_INTERVAL_SECONDS = 0.5


@dataclasses.dataclass(frozen=True)
class Sample:
    boot_seconds: float
    read_count: float
    miss_count: float
    used_bytes: float


def enlarge_scenario(path: Path, data_gib: int) -> Json:
    """Returns the scenario with `data_gib` divided equally among its non-sequential groups."""
    scenario = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    groups = [group for group in scenario["group"] if not group.get("sequential")]
    for group in groups:
        stripe_count = group["stripes"]
        stripe_mib = data_gib * 1024 // len(groups) // group.get("count", 1) // stripe_count
        group |= {"aged": True, "size": f"{stripe_mib * stripe_count}MiB"}
        group.pop("size_max", None)
        if "large_request_size" not in group:  # Only the prefill writes it, once to each stripe.
            group["working_set"] = f"{64 * stripe_count}KiB"
    # The map caches start empty.
    scenario["phase"].insert(0, {
        "name": "warm-up", "groups": [group["name"] for group in groups], "read_share": 1,
        "duration": f"{1 + WARM_UP_SECONDS_PER_TIB * data_gib // 1024}s", "wait_healthy": "300s"})
    return scenario


def age_stores(arguments: argparse.Namespace, directory: Path, cpu_plan: CpuPlan,
               scenario: Json) -> None:
    """Creates the scenario's volumes, and restarts the nodes on stores in which those are full.

    The cluster must run `keel_aged`: see bench/store/aged_cluster.cc.
    """
    path = directory / "setup.toml"
    path.write_text(harness.format_toml(scenario | {"phase": [
        {"name": "setup", "groups": [], "warm_up": "0", "duration": "1ms"}]}))
    harness.run_bench(argparse.Namespace(**vars(arguments) | {"json": True}), directory, cpu_plan,
                      path, [VOLUME_SET_OPTION])
    volumes = json.loads(subprocess.check_output(
        [arguments.keel, "volume", "list", "--json"],
        env=os.environ | {"KEEL_CONFIG": str(directory / "client.toml")}))
    lines = "".join(f"{volume['volume_id']} {volume['size_bytes']} {volume['stripe_count']}\n"
                    for volume in volumes)
    config_paths = sorted(directory.glob("node-*/config.toml"))
    for config_path in config_paths:
        for shard in tomllib.loads(config_path.read_text())["shard"]:
            (config_path.parent / f"{shard['path']}.aged").write_text(lines)
    for action in ("kill", "start"):
        for config_path in config_paths:
            subprocess.run([arguments.keel, "dev", action, config_path.parent.name,
                            "--directory", directory], stdout=subprocess.DEVNULL, check=True)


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
                  float(values["reads_total"]), float(values["map_misses_total"]),
                  float(values["used_bytes"]))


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
