"""The cases of bench/roofline that the network and the CPU limit."""

import argparse
import dataclasses
import statistics
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence

import harness
from cases.roofline import limits
from harness import CpuPlan, Figure
from runners import keel_runner, peer_runner
from runners.fio_runner import Load, Result

CLUSTER_SIZE = 4
SMALL_CLUSTER_SIZE = 3
CLIENT_COUNT = 4
OPERATIONS = {"read": 1.0, "write": 0.0}
READ_SHARES = {"read": 1.0, "mixed": 0.7, "write": 0.0}


def run_peers(arguments: argparse.Namespace, cpu_plan: CpuPlan, loads: Sequence[Load],
              volume_count: int = 1) -> Iterator[tuple[str, str, Result]]:
    """Yields the name of the peer, the name of the load, and its result."""
    for peer in arguments.peers:
        results = peer_runner.run_loads(peer, cpu_plan, loads, volume_count, arguments.seconds)
        yield from ((peer.name, name, result) for name, result in results.items())


def measure_peak(arguments: argparse.Namespace) -> Iterator[Figure]:
    loads = [Load(name, share, 128, CLIENT_COUNT) for name, share in READ_SHARES.items()]
    plan = keel_runner.plan_native_cpus(arguments.cpus, CLUSTER_SIZE, CLIENT_COUNT)
    probe = limits.get_probe_report(arguments)
    keel = keel_runner.run_native_loads(arguments, plan, loads)
    for name, result in keel.items():
        core_iops = result.iops / CLUSTER_SIZE
        roofline_iops = limits.compute_storage_iops(probe, READ_SHARES[name])
        yield Figure("peak", f"{name}: IOPS per storage core", core_iops)
        yield Figure("peak", f"{name}: Keel / roofline", core_iops / roofline_iops)
    if keel_runner.get_fio_engine_path(arguments).is_file():
        for name, result in keel_runner.run_fio_loads(arguments, plan, loads, CLIENT_COUNT,
                                                      is_native=True).items():
            yield Figure("peak", f"{name}: IOPS per storage core with fio",
                         result.iops / CLUSTER_SIZE)
    for peer, name, result in run_peers(arguments, plan, loads, CLIENT_COUNT):
        ratio = keel[name].iops / result.iops
        yield Figure("peak", f"{name}: IOPS per storage core of {peer}", result.iops / CLUSTER_SIZE)
        yield Figure("peak", f"{name}: Keel / {peer}", ratio, minimum=5)
        yield Figure("peak", f"{name}: Keel / {peer}, counting client cores",
                     ratio * (CLUSTER_SIZE + result.client_core_count)
                     / (CLUSTER_SIZE + keel[name].client_core_count), minimum=3)


def measure_latency(arguments: argparse.Namespace) -> Iterator[Figure]:
    loads = [Load(name, share, 1) for name, share in OPERATIONS.items()]
    plan = keel_runner.plan_native_cpus(arguments.cpus, CLUSTER_SIZE, 1)
    # A round trip is half again as long between CPUs that share no cache.
    cpu_pairs = [(client, server) for client in plan.workers
                 for server in plan.cluster[-CLUSTER_SIZE:]]
    probes = ([limits.run_probe(*pair) for pair in cpu_pairs]
              or [limits.get_probe_report(arguments)])
    for name, result in keel_runner.run_native_loads(arguments, plan, loads).items():
        round_trip_us = statistics.mean(probe[name]["single"]["round_trip_us"] for probe in probes)
        yield Figure("latency", f"{name}: p50, us", result.p50_us)
        yield Figure("latency", f"{name}: p50 / bare TCP round trip",
                     result.p50_us / round_trip_us, maximum=2)
    for peer, name, result in run_peers(arguments, plan, loads):
        yield Figure("latency", f"{name}: p50 of {peer}, us", result.p50_us)


def measure_volume(arguments: argparse.Namespace) -> Iterator[Figure]:
    loads = [Load(name, share, 256) for name, share in READ_SHARES.items()]
    plan = keel_runner.plan_native_cpus(arguments.cpus, CLUSTER_SIZE, 1)
    for profile in ("none", "nvme"):
        for name, result in keel_runner.run_native_loads(arguments, plan, loads, profile).items():
            yield Figure("volume", f"{name}, profile {profile}: IOPS", result.iops, minimum=400e3)


def measure_scaling(arguments: argparse.Namespace) -> Iterator[Figure]:
    """Each storage core adds a volume and a client core."""
    iops = {}
    for core_count in (1, 2, 4):
        shard_count = SMALL_CLUSTER_SIZE * core_count
        plan = keel_runner.plan_native_cpus(arguments.cpus, shard_count, shard_count)
        if not plan.workers:
            print(f"skipping {core_count} cores per node", file=sys.stderr)
            return
        iops[core_count] = keel_runner.run_native_loads(
            arguments, plan, [Load("mixed", READ_SHARES["mixed"], 128, shard_count)],
            cores_per_node=core_count)["mixed"].iops
        yield Figure("scaling", f"cores per node {core_count}: IOPS", iops[core_count])
        if core_count > 1:
            yield Figure("scaling", f"cores per node {core_count}: share of linear",
                         iops[core_count] / core_count / iops[1], minimum=0.9)


def plan_nbd_cpus(cpus: list[int], agent_core_count: int = 1) -> tuple[CpuPlan, CpuPlan]:
    """Returns Keel's plan and the peers', which also get the agent's cores for storage."""
    plan = harness.plan_cpus(cpus, SMALL_CLUSTER_SIZE, CLIENT_COUNT, agent_core_count)
    return plan, dataclasses.replace(plan, node_count=plan.node_count + agent_core_count,
                                     agent_core_count=0)


def measure_nbd(arguments: argparse.Namespace) -> Iterator[Figure]:
    shallow = [Load(f"{name}, depth 1", share, 1) for name, share in OPERATIONS.items()]
    deep = [Load(f"{name}, 4 jobs", share, 64, CLIENT_COUNT) for name, share in OPERATIONS.items()]
    deep += [Load(f"{name}, 1 MiB", share, 8, 1, 1 << 20) for name, share in OPERATIONS.items()]
    plan, peer_plan = plan_nbd_cpus(arguments.cpus)
    keel = keel_runner.run_fio_loads(arguments, plan, shallow + deep)
    yield from (Figure("nbd", f"{load.name}: p50, us", keel[load.name].p50_us) for load in shallow)
    yield from (Figure("nbd", f"{load.name}: IOPS", keel[load.name].iops) for load in deep)
    for peer, name, result in run_peers(arguments, peer_plan, shallow + deep):
        if any(load.name == name for load in shallow):
            yield Figure("nbd", f"{name}: p50 of {peer}, us", result.p50_us)
            yield Figure("nbd", f"{name}: Keel / {peer}", keel[name].p50_us / result.p50_us,
                         maximum=1)
        else:
            yield Figure("nbd", f"{name}: IOPS of {peer}", result.iops)
            yield Figure("nbd", f"{name}: Keel / {peer}", keel[name].iops / result.iops, minimum=1)


def measure_exports(arguments: argparse.Namespace) -> Iterator[Figure]:
    """Each job has a volume, and so an agent core, of its own."""
    loads = [Load(name, share, 64, CLIENT_COUNT) for name, share in OPERATIONS.items()]
    plan, peer_plan = plan_nbd_cpus(arguments.cpus, CLIENT_COUNT)
    keel = keel_runner.run_fio_loads(arguments, plan, loads, CLIENT_COUNT)
    yield from (Figure("exports", f"{name}: IOPS", result.iops) for name, result in keel.items())
    for peer, name, result in run_peers(arguments, peer_plan, loads, CLIENT_COUNT):
        yield Figure("exports", f"{name}: IOPS of {peer}", result.iops)
        yield Figure("exports", f"{name}: Keel / {peer}", keel[name].iops / result.iops, minimum=1)


def measure_sizes(arguments: argparse.Namespace) -> Iterator[Figure]:
    loads = [Load(f"{name}-{size}", share, 64, 1, size)
             for size in (512, 4 << 10, 16 << 10, 64 << 10) for name, share in OPERATIONS.items()]
    native_plan = keel_runner.plan_native_cpus(arguments.cpus, SMALL_CLUSTER_SIZE, 1)
    nbd_plan, peer_plan = plan_nbd_cpus(arguments.cpus)
    for name, result in keel_runner.run_native_loads(arguments, native_plan, loads).items():
        yield Figure("sizes", f"{name}: IOPS, native", result.iops)
    for name, result in keel_runner.run_fio_loads(arguments, nbd_plan, loads).items():
        yield Figure("sizes", f"{name}: IOPS, NBD", result.iops)
    for peer, name, result in run_peers(arguments, peer_plan, loads):
        yield Figure("sizes", f"{name}: IOPS of {peer}", result.iops)


CASES: dict[str, Callable[[argparse.Namespace], Iterable[Figure]]] = {
    "limits": limits.measure_limits, "peak": measure_peak, "latency": measure_latency,
    "volume": measure_volume, "scaling": measure_scaling, "nbd": measure_nbd,
    "exports": measure_exports, "sizes": measure_sizes}
