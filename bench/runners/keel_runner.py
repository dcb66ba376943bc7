"""Runs the closed-loop loads of bench/roofline on Keel, through the native API or NBD."""

import argparse
import dataclasses
import os
import shlex
import subprocess
from collections.abc import Sequence
from pathlib import Path

import harness
from harness import CpuPlan, Json
from runners import fio_runner
from runners.fio_runner import Load, Result

LIMIT_IOPS = 10_000_000
LIMIT_BANDWIDTH = "64GiB"


def plan_native_cpus(cpus: list[int], shard_count: int, worker_count: int) -> CpuPlan:
    """The agent is stopped, so a worker gets its CPU."""
    plan = harness.plan_cpus(cpus, shard_count, max(1, worker_count - 1))
    if not plan.workers:
        return plan
    agent_cpu = plan.cluster[-shard_count - 1]
    return dataclasses.replace(plan, workers=[agent_cpu, *plan.workers][:worker_count])


def run_keel(arguments: argparse.Namespace, directory: Path, *command: str) -> str:
    environment = os.environ | {"KEEL_CONFIG": str(directory / "client.toml")}
    return subprocess.check_output([arguments.keel, *command], env=environment, text=True).strip()


def stop_agent(arguments: argparse.Namespace, directory: Path) -> None:
    run_keel(arguments, directory, "dev", "kill", "agent", f"--directory={directory}")


def build_scenario(loads: Sequence[Load], stripe_count: int, seconds: int) -> Json:
    """Loads that differ only in their read share use the same volumes."""
    groups = {}
    phases = []
    for load in loads:
        name = f"load-{load.job_count}-{load.depth}-{load.request_bytes}"
        groups[name] = {
            "name": name, "role": "aggressor", "count": load.job_count, "stripes": stripe_count,
            "limit_iops": LIMIT_IOPS, "limit_bandwidth": LIMIT_BANDWIDTH, "depth": load.depth,
            "working_set": f"{fio_runner.WORKING_SET_BYTES}B",
            "request_size": f"{load.request_bytes}B", "workers": f"0-{load.job_count - 1}"}
        phases.append({"name": load.name, "groups": [name], "read_share": load.read_share,
                       "duration": f"{seconds}s", "warm_up": f"{fio_runner.WARM_UP_SECONDS}s"})
    return {"group": list(groups.values()), "phase": phases}


def run_native_loads(arguments: argparse.Namespace, cpu_plan: CpuPlan, loads: Sequence[Load],
                     profile: str = "none", cores_per_node: int = 1) -> dict[str, Result]:
    """`keel bench` checks every byte that it reads. cpu_plan.node_count counts shards."""
    with harness.run_cluster(arguments.keel, cpu_plan, profile=profile,
                             cores_per_node=cores_per_node) as directory:
        stop_agent(arguments, directory)
        scenario = directory / "scenario.toml"
        stripe_count = cpu_plan.node_count // cores_per_node
        scenario.write_text(
            harness.format_toml(build_scenario(loads, stripe_count, arguments.seconds)))
        report = harness.run_bench(arguments, directory, cpu_plan, scenario)
    return {phase["name"]: Result(phase["total"]["iops"], phase["total"]["latency"]["p50_us"],
                                  client_core_count=report["worker_count"])
            for phase in report["phases"]}


def get_fio_engine_path(arguments: argparse.Namespace) -> Path:
    return Path(arguments.keel).resolve().parent.parent / "lib/libfio_keel.so"


def run_fio_loads(arguments: argparse.Namespace, cpu_plan: CpuPlan, loads: Sequence[Load],
                  volume_count: int = 1, is_native: bool = False) -> dict[str, Result]:
    """Runs the jobs that the peers get, through NBD or the native API."""
    client_cpus = cpu_plan.workers or cpu_plan.cluster
    names = [f"volume-{index}" for index in range(volume_count)]
    with harness.run_cluster(arguments.keel, cpu_plan, profile="none") as directory:
        for name in names:
            run_keel(arguments, directory, "volume", "create", name,
                     f"--size={fio_runner.WORKING_SET_BYTES}B", f"--stripes={cpu_plan.node_count}",
                     f"--limit-iops={LIMIT_IOPS}", f"--limit-bandwidth={LIMIT_BANDWIDTH}")
        if is_native:
            stop_agent(arguments, directory)
            volumes = [shlex.join([f"ioengine={get_fio_engine_path(arguments)}", f"volume={name}",
                                   f"keel_config={directory}/client.toml"]) for name in names]
        else:
            volumes = [run_keel(arguments, directory, "volume", "attach", name) for name in names]
        fio_runner.prefill_volumes(volumes, client_cpus)
        return {load.name: fio_runner.run_load(load, volumes, client_cpus, arguments.seconds)
                for load in loads}
