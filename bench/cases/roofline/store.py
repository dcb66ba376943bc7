"""The cases of bench/roofline that the store and its media limit."""

import argparse
import json
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import harness
from harness import CpuPlan, Figure, Json
from runners import fio_runner, keel_runner
from runners.fio_runner import Load

MIB = 1 << 20
GIB = 1 << 30
SHARD_COUNT = 3
VOLUME_COUNT = 3
READ_SHARES = {"read": 1.0, "mixed": 0.7, "write": 0.0}
DATA_BYTES_PER_MAP_BYTE = 256


def plan_cpus(arguments: argparse.Namespace) -> CpuPlan:
    return harness.plan_cpus(arguments.cpus, SHARD_COUNT, VOLUME_COUNT)


def make_group(working_set_bytes: int, **keys: object) -> Json:
    return {"name": "load", "role": "aggressor", "count": VOLUME_COUNT, "stripes": SHARD_COUNT,
            "limit_iops": keel_runner.LIMIT_IOPS, "limit_bandwidth": keel_runner.LIMIT_BANDWIDTH,
            "working_set": f"{working_set_bytes // MIB}MiB", "depth": 128,
            "workers": f"0-{VOLUME_COUNT - 1}", **keys}


def run_group(arguments: argparse.Namespace, directory: Path, group: Json,
              phase_names: Iterable[str] = tuple(READ_SHARES),
              warm_up: str = "2s") -> dict[str, Json]:
    """Returns the total load of each phase."""
    phases = [{"name": name, "read_share": READ_SHARES[name], "warm_up": warm_up,
               "duration": f"{arguments.seconds}s"} for name in phase_names]
    scenario = directory / "scenario.toml"
    scenario.write_text(harness.format_toml({"group": [group], "phase": phases}))
    report = harness.run_bench(arguments, directory, plan_cpus(arguments), scenario)
    return {phase["name"]: phase["total"] for phase in report["phases"]}


def run_on_ram(arguments: argparse.Namespace, group: Json,
               node_settings: Json | None = None) -> dict[str, Json]:
    with harness.run_cluster(arguments.keel, plan_cpus(arguments), profile="none",
                             node_settings=node_settings) as directory:
        return run_group(arguments, directory, group)


def read_node_counters(arguments: argparse.Namespace, directory: Path, file_name: str,
                       key: str) -> list[int]:
    """Returns the number after `key` in /proc/PID/`file_name` of each node."""
    status = json.loads(keel_runner.run_keel(arguments, directory, "dev", "status", "--json",
                                             f"--directory={directory}"))
    files = [Path(f"/proc/{process['pid']}/{file_name}").read_text().split()
             for process in status["processes"] if process["name"].startswith("node-")]
    return [int(words[words.index(f"{key}:") + 1]) for words in files]


def measure_disk(arguments: argparse.Namespace) -> dict[str, fio_runner.Result]:
    loads = [Load(f"{name}-{depth}", READ_SHARES[name], depth, job_count)
             for name in ("read", "write") for depth, job_count in ((1, 1), (128, VOLUME_COUNT))]
    with harness.exclude_other_runs(), tempfile.TemporaryDirectory() as directory:
        files = [f"ioengine=io_uring sync=dsync size=1G filename={directory}/{index}"
                 for index in range(VOLUME_COUNT)]
        fio_runner.prefill_volumes(files, arguments.cpus)
        return {load.name: fio_runner.run_load(load, files, arguments.cpus, arguments.seconds)
                for load in loads}


def measure_file(arguments: argparse.Namespace) -> Iterator[Figure]:
    working_set_bytes = GIB // 2
    disk = measure_disk(arguments)
    with harness.run_cluster(arguments.keel, plan_cpus(arguments), media="file",
                             profile="none") as directory:
        # Without a warm-up, the report covers every write.
        deep = run_group(arguments, directory, make_group(working_set_bytes, overwrites=1),
                         ["read", "write"], warm_up="0s")
        # Growth writes each byte of a file once.
        device_bytes = (sum(read_node_counters(arguments, directory, "io", "write_bytes"))
                        - sum(path.stat().st_size for path in directory.glob("*/*/*.store")))
        shallow = run_group(arguments, directory, make_group(64 * MIB, count=1, depth=1),
                            ["read", "write"])
    for name, copy_count in (("read", 1), ("write", 2)):
        disk_iops = disk[f"{name}-128"].iops
        yield Figure("file", f"{name}: the disk's IOPS", disk_iops)
        yield Figure("file", f"{name}: IOPS", deep[name]["iops"])
        yield Figure("file", f"{name}: replicas' IOPS / the disk's",
                     copy_count * deep[name]["iops"] / disk_iops, minimum=0.85)
        yield Figure("file", f"{name}: the disk's p50 at depth 1, us", disk[f"{name}-1"].p50_us)
        yield Figure("file", f"{name}: p50 at depth 1, us", shallow[name]["latency"]["p50_us"])
    data_bytes = (2 * VOLUME_COUNT * working_set_bytes
                  + deep["write"]["bytes_per_second"] * arguments.seconds)
    yield Figure("file", "device bytes / data bytes", device_bytes / (2 * data_bytes), maximum=1.3)


def measure_sequential(arguments: argparse.Namespace) -> Iterator[Figure]:
    for state, overwrite_count in (("fresh", 0), ("overwritten", 2)):
        group = make_group(2 * GIB, count=1, request_size="1MiB", sequential=True, depth=4,
                           overwrites=overwrite_count)
        for name, load in run_on_ram(arguments, group).items():
            yield Figure("sequential", f"{state}, {name}: GB/s", load["bytes_per_second"] / 1e9,
                         minimum=2)


def measure_map_cache(arguments: argparse.Namespace) -> Iterator[Figure]:
    volume_bytes = min(16 * GIB // VOLUME_COUNT + MIB,
                       shutil.disk_usage("/dev/shm").free // 3 // VOLUME_COUNT)
    data_bytes = VOLUME_COUNT * volume_bytes
    cache_bytes = 2 * data_bytes // SHARD_COUNT // DATA_BYTES_PER_MAP_BYTE // 100
    # Stores grow during the first overwrite, which would slow the reference.
    group = make_group(volume_bytes, size="2TB", stripes=30, overwrites=1)
    cached = run_on_ram(arguments, group)
    with harness.run_cluster(arguments.keel, plan_cpus(arguments), profile="none",
                             node_settings={"map_cache": f"{cache_bytes}B"}) as directory:
        idle_kib = max(read_node_counters(arguments, directory, "status", "RssAnon"))
        uncached = run_group(arguments, directory, group)
        used_kib = max(read_node_counters(arguments, directory, "status", "RssAnon"))
    yield Figure("map-cache", "written GiB", data_bytes / GIB, minimum=16)
    yield Figure("map-cache", "a node's map cache, MiB", cache_bytes / MIB)
    yield Figure("map-cache", "a node's memory: idle, MiB", idle_kib / 1024)
    yield Figure("map-cache", "a node's memory: after the load, MiB", used_kib / 1024)
    for name, load in uncached.items():
        yield Figure("map-cache", f"{name}: IOPS", load["iops"])
        yield Figure("map-cache", f"{name}: IOPS / cached", load["iops"] / cached[name]["iops"],
                     minimum=0.4)


def measure_full_store(arguments: argparse.Namespace) -> Iterator[Figure]:
    # A store of 2 GiB has a capacity of 2,000 MiB.
    volume_bytes = 1800 * MIB * SHARD_COUNT // (2 * VOLUME_COUNT)
    fresh = run_on_ram(arguments, make_group(volume_bytes, overwrites=1))
    aged = run_on_ram(arguments, make_group(volume_bytes, overwrites=10),
                      {"shard": {"size": "2GiB"}})
    for name, load in aged.items():
        yield Figure("full-store", f"{name}: IOPS", load["iops"])
        yield Figure("full-store", f"{name}: IOPS / fresh", load["iops"] / fresh[name]["iops"],
                     minimum=0.85)


CASES: dict[str, Callable[[argparse.Namespace], Iterable[Figure]]] = {
    "file": measure_file, "sequential": measure_sequential, "map-cache": measure_map_cache,
    "full-store": measure_full_store}
