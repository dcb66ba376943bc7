"""A small fleet is overloaded in its network, where pings wait in the same queue as requests."""

import argparse
import contextlib
import functools
import math
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator

import harness
from cases import fleet_scenario
from cases.overload import fixture
from cases.overload.fixture import Cluster
from harness import Figure, Json

FLEET_SIZE = 20
WORKER_COUNT = 6
WORKER_CLIENT_COUNT = 10
# Each node's link carries this many packets a second, of any size and in both directions together.
PACKET_RATE = 5000
QUEUE_PACKET_COUNT = 2000
NORMAL_NODE_IOPS = 250
OVERLOAD_NODE_IOPS = 1500
FAILED_NODE_NUMBER = 1
RETURN_SECONDS_MAX = 20


@contextlib.contextmanager
def limit_links(ports: list[str]) -> Iterator[None]:
    """This process must have a network namespace of its own."""
    packet_bytes = 30_000  # The least that a packet is charged.
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, port in enumerate(ports, start=1):
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb burst 256k cburst 256k "
            f"rate {PACKET_RATE * packet_bytes}bps mpu {packet_bytes} quantum {packet_bytes}",
            f"qdisc add dev lo parent 1:{index} pfifo limit {QUEUE_PACKET_COUNT}",
            *(f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip {side} {port} 0xffff "
              f"flowid 1:{index}" for side in ("sport", "dport"))]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)


def make_groups() -> list[Json]:
    return [group | {"prefill": False}
            for group in fleet_scenario.make_tenants(FLEET_SIZE, f"0-{WORKER_COUNT - 1}")]


def make_even_groups() -> list[Json]:
    """Skew would overload some links far below the peak. Unlike a victim, an aggressor drops its
    unsent requests at the end of a phase, so an overload ends with its phase."""
    share = fleet_scenario.NODE_IOPS / fleet_scenario.NODE_RESERVED_IOPS
    return [group | {"role": "aggressor", "volume_skew": 0, "block_skew": 0, "assign": False,
                     "reservation_share": share}
            for group in make_groups()]


def make_scenario(read_share: float) -> Json:
    make_phase = functools.partial(fleet_scenario.make_load_phase, read_share=read_share)
    faults = [{"at": "1s", "action": "isolate", "node": FAILED_NODE_NUMBER},
              {"at": "6s", "action": "reconnect", "node": FAILED_NODE_NUMBER}]
    return {"group": make_groups(),
            "phase": [
                make_phase("normal", NORMAL_NODE_IOPS, 5, warm_up="8s"),
                make_phase("overload", OVERLOAD_NODE_IOPS, 8),
                make_phase("afterwards", NORMAL_NODE_IOPS, 10),
                make_phase("partition", NORMAL_NODE_IOPS, 6 + RETURN_SECONDS_MAX, fault=faults)]}


def judge_phase(case: str, phase: Json) -> list[Figure]:
    name, total = phase["name"], phase["total"]
    return [Figure(case, f"{name}: IOPS", total["iops"]),
            Figure(case, f"{name}: p99, ms", total["latency"]["p99_us"] / 1000),
            Figure(case, f"{name}: failovers", total["failover_count"])]


def run_fleet(arguments: argparse.Namespace, scenario: Json) -> tuple[Json, list[Json]] | None:
    """Returns the report, and samples of the cluster's state from the first phase on."""
    if not (shutil.which("tc") and shutil.which("nft") and harness.enter_network_namespace()):
        print("warning: skipping a case that needs root, tc and nft", file=sys.stderr)
        return None
    cpu_plan = harness.CpuPlan(FLEET_SIZE, 1, arguments.cpus, aggressor_agent=[], workers=[])
    with harness.run_cluster(arguments.keel, cpu_plan, has_default_capacity=False) as directory:
        cluster = Cluster(arguments, directory, cpu_plan,
                          [f"--clients={WORKER_CLIENT_COUNT}",
                           "--partition-command", harness.BENCH_DIRECTORY / "partition-node"])

        def sample_state() -> list[Json]:
            cluster.wait_for_first_phase()
            start_time = time.monotonic()
            samples = []
            while not cluster.is_bench_finished.wait(0.5):
                samples.append(cluster.call_api("/v1/status") | {
                    "seconds": time.monotonic() - start_time,
                    "sync_listing_count": cluster.count_sync_listings()})
            return samples

        with limit_links(list(cluster.get_shard_ports().values())):
            return cluster.run_bench(scenario, sample_state)


def run_congestion(arguments: argparse.Namespace, case: str, read_share: float) -> fixture.Result:
    if not (result := run_fleet(arguments, make_scenario(read_share))):
        return [], {}
    report, _ = result
    return [*(figure for phase in report["phases"] for figure in judge_phase(case, phase)),
            Figure(case, "reconnect until every stripe is clean, s",
                   report["phases"][-1]["recovery"]["duration_seconds"] or math.inf,
                   maximum=RETURN_SECONDS_MAX)], report


def run_twice_peak(arguments: argparse.Namespace, case: str, read_share: float) -> fixture.Result:
    """The links' queues give every packet milliseconds of jitter, and there is no fault."""
    peak_iops = PACKET_RATE / (2 * (2 - read_share))  # Each lone message has a reply.
    make_phase = functools.partial(fleet_scenario.make_load_phase, read_share=read_share)
    phases = [make_phase("below-peak", 0.7 * peak_iops, 15, warm_up="8s"),
              make_phase("peak", peak_iops, 5), make_phase("twice-peak", 2 * peak_iops, 10),
              make_phase("afterwards", 0.7 * peak_iops, 5, warm_up="5s")]
    if not (result := run_fleet(arguments, {"group": make_even_groups(), "phase": phases})):
        return [], {}
    report, samples = result
    before, peak, overload, afterwards = (phase["total"] for phase in report["phases"])
    listing_counts = [sample["sync_listing_count"] for sample in samples
                      if 5 < sample["seconds"] < 20]
    return [*(figure for phase in report["phases"] for figure in judge_phase(case, phase)),
            Figure(case, "below-peak: sync listings", listing_counts[-1] - listing_counts[0],
                   maximum=0),
            Figure(case, "highest share of degraded stripes",
                   max(sample["degraded_stripe_count"] / max(sample["stripe_count"], 1)
                       for sample in samples), maximum=0.01),
            Figure(case, "IOPS at twice-peak / at peak", overload["iops"] / peak["iops"],
                   minimum=0.95),
            Figure(case, "p99 afterwards / before",
                   afterwards["latency"]["p99_us"] / before["latency"]["p99_us"])], report


CASES: dict[str, fixture.Case] = {"congestion": run_congestion, "twice-peak": run_twice_peak}
