"""The case `large` of bench/vhost: one volume on an agent with six cores, and on one core."""

import argparse
import dataclasses
import statistics
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

import harness
from cases import node_samples
from harness import CpuPlan, Figure, Json
from runners.keel_runner import LIMIT_BANDWIDTH, LIMIT_IOPS, run_keel, stop_agent

NODE_COUNT = 8
AGENT_CORE_COUNT = 6
GUEST_CPU_COUNT = 8
SIZE = "256GiB"  # With these caps, it has 32 stripes by default.
WORKING_SET = "256MiB"
INTERFACES = ["vhost", "nvme"]
NVME_TARGET_SHARE = 0.5
CAPPED_IOPS = 300_000  # More than one core serves, and less than one worker of `keel bench` sends.
LARGE_GROUP: Json = {"name": "large", "role": "aggressor", "size": SIZE, "working_set": WORKING_SET,
                     "limit_iops": LIMIT_IOPS, "limit_bandwidth": LIMIT_BANDWIDTH}


@dataclasses.dataclass(frozen=True)
class Load:
    name: str
    request_bytes: int
    depth: int
    unit: str
    targets: tuple[float, float] | None  # Of reads and of writes, through vhost-user-blk.

    @property
    def is_sequential(self) -> bool:
        return self.unit == "GB/s"

    def convert_rate(self, requests_per_second: float) -> float:
        return requests_per_second * (self.request_bytes / 1e9 if self.is_sequential else 1e-3)


LOADS = [Load("4 KiB", 4 << 10, 1024, "kIOPS", (1000, 600)),
         Load("1 MiB", 1 << 20, 32, "GB/s", (8, 5)),
         Load("depth 1", 4 << 10, 1, "p50, us", None)]


class LargeVolume:
    def __init__(self, arguments: argparse.Namespace, directory: Path, cpu_plan: CpuPlan):
        self.arguments = arguments
        self.directory = directory
        self.cpu_plan = cpu_plan
        self.config_path, = directory.glob("agent/*.toml")
        self.config = tomllib.loads(self.config_path.read_text())

    def run_keel(self, *command: str) -> str:
        return run_keel(self.arguments, self.directory, *command)

    def restart_agent(self, core_count: int) -> None:
        stop_agent(self.arguments, self.directory)
        cores: Json = ({"cpus": harness.format_cpu_list(
                           harness.parse_cpu_list(self.config["cpus"])[:core_count])}
                       if "cpus" in self.config else {"core_count": core_count})
        self.config_path.write_text(harness.format_toml(self.config | cores))
        self.run_keel("dev", "start", "agent", f"--directory={self.directory}")

    def run_guest(self, load: Load) -> list[Json]:
        """Returns the phases of reads and of writes, with the figure of each as "value"."""
        cpus = self.cpu_plan.workers or self.cpu_plan.cluster[:2]
        self.run_keel("volume", "create", "large", f"--size={SIZE}", f"--limit-iops={LIMIT_IOPS}",
                      f"--limit-bandwidth={LIMIT_BANDWIDTH}")
        output = subprocess.check_output(
            [self.arguments.keel.with_name("keel_guest_load"),
             self.run_keel("volume", "attach", "large", "--vhost"),
             f"--cpus={harness.format_cpu_list(cpus)}", f"--working-set={WORKING_SET}",
             f"--request-size={load.request_bytes}", f"--depth={load.depth // len(cpus)}",
             f"--seconds={self.arguments.seconds}",
             *(["--sequential"] if load.is_sequential else [])], text=True)
        self.run_keel("volume", "detach", "large")
        self.run_keel("volume", "delete", "large")
        return [{"start_boot_seconds": float(start), "duration_seconds": self.arguments.seconds,
                 "value": load.convert_rate(float(rate))}
                for start, rate in map(str.split, output.splitlines())]

    def run_scenario(self, interface: str, groups: list[Json]) -> list[Json]:
        """Returns the phases of reads and of writes. Each group has a worker."""
        scenario = self.directory / "scenario.toml"
        scenario.write_text(harness.format_toml({
            "group": [group | {"workers": str(index)} for index, group in enumerate(groups)],
            "phase": [{"name": f"reads-{share}", "read_share": share, "warm_up": "600ms",
                       "duration": f"{self.arguments.seconds}s"} for share in (1, 0)]}))
        cpu_plan = dataclasses.replace(self.cpu_plan, workers=self.cpu_plan.workers[:len(groups)])
        return list(harness.run_bench(self.arguments, self.directory, cpu_plan, scenario,
                                      [f"--interface={interface}"])["phases"])

    def run_bench(self, load: Load, interface: str) -> list[Json]:
        """Like run_guest, with one worker of `keel bench`."""
        phases = self.run_scenario(interface, [LARGE_GROUP | {
            "depth": load.depth, "connections": 1 if load.depth == 1 else 8,
            "request_size": f"{load.request_bytes}B", "sequential": load.is_sequential}])
        return [phase | {"value": load.convert_rate(phase["total"]["iops"]) if load.targets
                         else phase["total"]["latency"]["p50_us"]} for phase in phases]

    def measure_load(self, load: Load, interface: str, core_count: int) -> list[Json]:
        """Adds the utilization of each agent core and of the busiest shard to the phases."""
        self.restart_agent(core_count)
        is_guest = interface == "vhost" and load.targets is not None
        cpus = self.cpu_plan.control
        with (node_samples.sample_nodes(self.directory, cpus) as shards,
              node_samples.sample_nodes(self.directory, cpus, "agent/*.toml",
                                        node_samples.fetch_agent_sample) as agents):
            phases = self.run_guest(load) if is_guest else self.run_bench(load, interface)
        for phase in phases:
            phase["cores"] = [
                rate for index in range(core_count)
                for rate in node_samples.compute_rates(phase, agents, f"core-{index}")]
            phase["shard"] = max(
                node_samples.compute_rates(phase, shards, "keel_shard_work_seconds_total"),
                default=0)
        return phases

    def compare_core_counts(self, load: Load, interface: str) -> Iterator[Figure]:
        rounds = [[self.measure_load(load, interface, count) for count in (1, AGENT_CORE_COUNT)]
                  for _ in range(self.arguments.rounds)]
        for index, operation in enumerate(["reads", "writes"]):
            label = f"large {load.name} {operation}, {interface}"
            single = [runs[0][index]["value"] for runs in rounds]
            spread = [runs[1][index]["value"] for runs in rounds]
            yield harness.summarize_rounds(label, f"one core, {load.unit}", single)
            name = f"{AGENT_CORE_COUNT} cores, {load.unit}"
            if load.targets is None:
                yield harness.summarize_rounds(label, name, spread, maximum=max(single))
            else:
                target = load.targets[index] * (NVME_TARGET_SHARE if interface == "nvme" else 1)
                yield harness.summarize_rounds(label, name, spread, minimum=target)
                yield Figure(label, f"limit: {AGENT_CORE_COUNT} times one core",
                             AGENT_CORE_COUNT * statistics.median(single))
            last_phase = rounds[-1][1][index]
            cores = " ".join(f"{100 * share:.0f}" for share in last_phase["cores"])
            yield Figure(label, f"busy %: cores {cores}; shard", 100 * last_phase["shard"])

    def check_promises(self) -> Iterator[Figure]:
        """A capped volume shares each of its cores with a premium neighbor."""
        self.restart_agent(AGENT_CORE_COUNT)
        phases = self.run_scenario("vhost", [
            LARGE_GROUP | {"limit_iops": CAPPED_IOPS, "depth": 512, "connections": 8},
            {"name": "neighbor", "count": AGENT_CORE_COUNT, "tier": "premium",
             "working_set": "8MiB", "rate_iops": 2000}])
        for operation, phase in zip(["read", "write"], phases):
            label, large = f"large capped {operation}s, vhost", phase["groups"][0]["total"]
            yield Figure(label, "mean / cap", large["iops"] / CAPPED_IOPS, minimum=0.95)
            yield Figure(label, "highest 1 s / cap", large["iops_cap_ratio"], maximum=1.05)
            yield Figure(label, "neighbors' p99 / budget",
                         phase[f"worst_{operation}_pool"]["budget_ratio"], maximum=1)


def run_case(arguments: argparse.Namespace) -> Iterator[Figure]:
    cpu_plan = harness.plan_cpus(arguments.cpus, NODE_COUNT, GUEST_CPU_COUNT, AGENT_CORE_COUNT)
    with harness.run_cluster(arguments.keel, cpu_plan, profile="none") as directory:
        volume = LargeVolume(arguments, directory, cpu_plan)
        for interface in INTERFACES:
            if interface in (arguments.interface or INTERFACES):
                for load in LOADS:
                    yield from volume.compare_core_counts(load, interface)
                if interface == "vhost":
                    yield from volume.check_promises()
