"""The cluster and the tenants that the cases of bench/overload share."""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import ssl
import subprocess
import threading
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import harness
from harness import Figure, Json

Result = tuple[list[Figure], Json]  # The figures of a case, and the report of `keel bench`.
Case = Callable[[argparse.Namespace, str, float], Result]  # Also takes a name and a read share.
T = TypeVar("T")

UNCAPPED = {"role": "aggressor", "limit_iops": 10_000_000, "limit_bandwidth": "64GiB"}
CHANNEL_BYTES_PER_SECOND = 125_000_000  # As in the nvme profile.
FULL_SCALE_CPU_COUNT = 28


@dataclasses.dataclass(frozen=True)
class Scale:
    """The cores of each part. The victims have worker 0, and with NBD the cluster's own agent."""

    node_count: int
    aggressor_worker_count: int
    client_worker_count: int = 0
    aggressor_agent_core_count: int = 0  # Without any, aggressors share the victims' agent.
    # Few client cores saturate the shards, and not themselves, only if the devices are smaller.
    device_channel_count: int = 16

    def make_tenants(self) -> list[Json]:
        """Returns victims with over 10,000 reads and writes a second, and saturating aggressors."""
        return [
            {"name": "victims", "tier": "premium", "count": 6, "stripes": self.node_count,
             "working_set": "16MiB", "reservation_share": 0.8, "block_skew": 0.99},
            {"name": "aggressors", "count": max(4, 2 * self.aggressor_worker_count),
             "stripes": self.node_count, "working_set": "16MiB", "depth": 256,
             "workers": f"1-{self.aggressor_worker_count}"} | UNCAPPED]


@dataclasses.dataclass
class Cluster:
    arguments: argparse.Namespace
    directory: Path
    cpu_plan: harness.CpuPlan
    bench_options: list[str | Path]
    is_bench_finished: threading.Event = dataclasses.field(default_factory=threading.Event)

    def call_api(self, path: str, body: Json | None = None) -> Any:
        config = tomllib.loads((self.directory / "client.toml").read_text())
        request = urllib.request.Request(
            config["controllers"][0] + path, None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {config['token']}", "Content-Type": "application/json"})
        context = ssl.create_default_context(cafile=config["ca_file"])
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        with opener.open(request) as response:
            return json.load(response)

    def get_shard_heartbeats(self) -> dict[str, Json]:
        """Returns the latest heartbeat of each node's shard, with the node's instance_id.

        A node that is replacing a lost store is left out.
        """
        return {node["name"]: node["stores"][0]["heartbeat"] | {"instance_id": node["instance_id"]}
                for node in self.call_api("/v1/nodes") if node["stores"]}

    def get_shard_ports(self) -> dict[str, str]:
        return {name: heartbeat["endpoint"].rpartition(":")[2]
                for name, heartbeat in self.get_shard_heartbeats().items()}

    def count_sync_listings(self) -> int:
        """Every sync between nodes has at least one. A node that restarts counts from zero."""
        return sum(heartbeat["statistics"]["sync_sent_listing_count"]
                   for heartbeat in self.get_shard_heartbeats().values())

    def wait_until(self, get_value: Callable[[], T | None]) -> T:
        """Returns the first true result of `get_value`. Raises if `keel bench` ends first."""
        while not (value := get_value()):
            if self.is_bench_finished.wait(0.02):
                raise TimeoutError("keel bench ended before the case was complete")
        return value

    def wait_for_first_phase(self) -> None:
        """Returns up to a heartbeat late. The prefill, which precedes it, does not read."""
        self.wait_until(lambda: any(heartbeat["statistics"]["read_count"] > 1000
                                    for heartbeat in self.get_shard_heartbeats().values()))

    def run_dev(self, *words: str) -> bytes:
        return subprocess.check_output(
            [self.arguments.keel, "dev", *words, "--directory", self.directory])

    def run_bench(self, scenario: Json, observe: Callable[[], T]) -> tuple[Json, T]:
        """Also runs `observe` on a thread. It must return once is_bench_finished is set."""
        path = self.directory / "scenario.toml"
        path.write_text(harness.format_toml(scenario))
        with concurrent.futures.ThreadPoolExecutor(
                initializer=os.sched_setaffinity, initargs=(0, self.cpu_plan.control)) as executor:
            observation = executor.submit(observe)
            try:
                report = harness.run_bench(self.arguments, self.directory, self.cpu_plan, path,
                                           self.bench_options)
            finally:
                self.is_bench_finished.set()
        return report, observation.result()


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace, scale: Scale, node_settings: Json | None = None,
                has_default_capacity: bool = True) -> Iterator[Cluster]:
    is_nbd = arguments.interface == "nbd"
    cpu_plan = harness.plan_cpus(
        arguments.cpus, scale.node_count,
        1 + scale.aggressor_worker_count + scale.client_worker_count,
        aggressor_agent_core_count=scale.aggressor_agent_core_count if is_nbd else 0)
    profile = {"channels": scale.device_channel_count,
               "bandwidth": scale.device_channel_count * CHANNEL_BYTES_PER_SECOND}
    # Smaller devices do not admit the victims once their stores are booked as full.
    has_default_capacity &= scale.device_channel_count == Scale.device_channel_count
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(harness.run_cluster(
            arguments.keel, cpu_plan, has_default_capacity=has_default_capacity,
            node_settings={"profile": profile, **(node_settings or {})},
            up_options=[f"--qos-algorithm={arguments.qos_algorithm}"]))
        cluster = Cluster(arguments, directory, cpu_plan, ["--interface", arguments.interface])
        if not is_nbd:
            # The threads that report leases get the agent's CPU.
            cluster.run_dev("kill", "agent")
            cluster.cpu_plan = dataclasses.replace(cpu_plan, agent_core_count=0)
        elif scale.aggressor_agent_core_count > 0:
            cluster.bench_options += ["--aggressor-agent", stack.enter_context(
                harness.run_aggressor_agent(arguments.keel, directory, cpu_plan))]
        yield cluster


def choose_scale(arguments: argparse.Namespace, full: Scale, small: Scale) -> Scale:
    return full if len(arguments.cpus) >= FULL_SCALE_CPU_COUNT else small


def get_group(phase: Json, name: str) -> Json:
    group: Json = next(group for group in phase["groups"] if group["name"] == name)
    return group


def judge_windows(case: str, group: Json) -> list[Figure]:
    """Returns the group's highest p99 in any second, for reads and for writes."""
    return [Figure(case, f"{group['name']}: worst 1 s {operation} p99, us",
                   max(window["p99_us"] for window in group[f"{operation}_windows"]),
                   maximum=group[f"{operation}_pools"][0]["p99_budget_us"])
            for operation in ("read", "write")]
