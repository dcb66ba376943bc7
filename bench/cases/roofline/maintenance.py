"""The cases of bench/roofline that walk or copy whole volumes, on the default media."""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import harness
from harness import Figure
from runners import fio_runner, keel_runner

SHARD_COUNT = 3
GIB = 1 << 30
SPARSE_VOLUME_BYTES = 2048 * GIB
TIMEOUT_SECONDS = 300


class Cluster:
    def __init__(self, arguments: argparse.Namespace, directory: Path, cpus: list[int]) -> None:
        self.arguments = arguments
        self.directory = directory
        self.client_cpus = cpus

    def run_keel(self, *command: str) -> str:
        return keel_runner.run_keel(self.arguments, self.directory, *command)

    def run_dev(self, action: str) -> None:
        self.run_keel("dev", action, "1", f"--directory={self.directory}")

    def create_volume(self, size_bytes: int, stripe_count: int) -> str:
        """Returns the NBD URI."""
        self.run_keel("volume", "create", "data", f"--size={size_bytes}B",
                      f"--stripes={stripe_count}", f"--limit-iops={keel_runner.LIMIT_IOPS}",
                      f"--limit-bandwidth={keel_runner.LIMIT_BANDWIDTH}")
        return self.run_keel("volume", "attach", "data")

    def write_prefix(self, uri: str, size_bytes: int) -> float:
        """Returns the rate in MB/s."""
        report = fio_runner.run_jobs([uri], self.client_cpus, [
            "--rw=write", "--bs=1M", "--iodepth=8", f"--size={size_bytes}"])
        return float(report["write"]["bw_bytes"]) / 1e6

    def write_random_blocks(self, uri: str, size_bytes: int, block_count: int) -> float:
        """Returns the IOPS."""
        report = fio_runner.run_jobs([uri], self.client_cpus, [
            "--rw=randwrite", "--bs=4k", "--iodepth=128", "--norandommap", f"--size={size_bytes}",
            "--random_generator=lfsr", f"--io_size={4096 * block_count}"])
        return float(report["write"]["iops"])

    def time_command(self, *command: str) -> float:
        start_time = time.monotonic()
        subprocess.run(["taskset", "-c", harness.format_cpu_list(self.client_cpus), *command],
                       stdout=subprocess.DEVNULL, check=True)
        return time.monotonic() - start_time

    def get_used_bytes(self) -> int:
        return int(json.loads(self.run_keel("cluster", "status", "--json"))["used_bytes"])

    def time_release_of_space(self) -> float:
        """Includes up to one heartbeat interval. Trims leave some map pages."""
        start_time = time.monotonic()
        while (used_bytes := self.get_used_bytes()) > GIB // 3:
            if time.monotonic() > start_time + TIMEOUT_SECONDS:
                sys.exit(f"the stores still have used_bytes={used_bytes}")
            time.sleep(0.05)
        return time.monotonic() - start_time

    def time_recovery(self) -> float:
        """Returns the time from the start of the stopped node to full redundancy."""
        while json.loads(self.run_keel("cluster", "status", "--json"))["is_healthy"]:
            time.sleep(0.05)
        start_time = time.monotonic()
        self.run_dev("start")
        self.run_keel("cluster", "status", f"--wait-healthy={TIMEOUT_SECONDS}")
        return time.monotonic() - start_time


def run_on_cluster(measure: Callable[[Cluster], Iterator[Figure]]
                   ) -> Callable[[argparse.Namespace], Iterable[Figure]]:
    def run_case(arguments: argparse.Namespace) -> Iterator[Figure]:
        plan = harness.plan_cpus(arguments.cpus, SHARD_COUNT, 2)
        with harness.run_cluster(arguments.keel, plan, media="file", profile="none") as directory:
            yield from measure(Cluster(arguments, directory, plan.workers or plan.cluster))
    return run_case


def measure_sparse(cluster: Cluster) -> Iterator[Figure]:
    """The volume has 1 GiB of contiguous data, and 50,000 scattered blocks."""
    uri = cluster.create_volume(SPARSE_VOLUME_BYTES, 32)
    yield Figure("sparse", "first writes of 1 MiB, MB/s", cluster.write_prefix(uri, GIB))
    yield Figure("sparse", "scattered first writes, IOPS",
                 cluster.write_random_blocks(uri, SPARSE_VOLUME_BYTES, 50_000))
    yield Figure("sparse", "nbdinfo --map, s", cluster.time_command("nbdinfo", "--map", uri))
    yield Figure("sparse", "nbdcopy, s", cluster.time_command("nbdcopy", uri, "null:"))
    trim = fio_runner.run_jobs([uri], cluster.client_cpus,
                               ["--rw=trim", "--bs=1G", f"--size={SPARSE_VOLUME_BYTES}"])
    yield Figure("sparse", "trim in requests of 1 GiB, s", trim["trim"]["runtime"] / 1000)
    yield Figure("sparse", "trim: until the space is free, s", cluster.time_release_of_space())
    yield Figure("sparse", "nbdcopy when empty, s", cluster.time_command("nbdcopy", uri, "null:"))

    cluster.write_prefix(uri, GIB)
    cluster.write_random_blocks(uri, SPARSE_VOLUME_BYTES, 50_000)
    cluster.run_keel("volume", "detach", "data")
    cluster.run_keel("volume", "delete", "data")
    yield Figure("sparse", "delete: until the space is free, s", cluster.time_release_of_space())


def measure_recovery(cluster: Cluster) -> Iterator[Figure]:
    volume_bytes = 3 * GIB
    node_share = 2 / SHARD_COUNT
    uri = cluster.create_volume(volume_bytes, SHARD_COUNT)
    cluster.write_prefix(uri, volume_bytes)
    cluster.run_dev("kill")
    cluster.write_random_blocks(uri, volume_bytes, volume_bytes // 2 // 4096)
    yield Figure("recovery", "resync of every second block, MB/s",
                 node_share * volume_bytes / 2 / cluster.time_recovery() / 1e6)
    cluster.run_dev("kill")
    cluster.run_dev("wipe")
    yield Figure("recovery", "rebuild of a node, MB/s",
                 node_share * volume_bytes / cluster.time_recovery() / 1e6)


CASES = {"sparse": run_on_cluster(measure_sparse), "recovery": run_on_cluster(measure_recovery)}
