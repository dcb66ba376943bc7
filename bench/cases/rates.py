"""The cases of bench/rates. Each builds a scenario, runs it, and yields its figures."""

import argparse
import contextlib
import dataclasses
import json
from collections.abc import Callable, Iterator
from pathlib import Path

import harness
from harness import Figure, Json
from runners.keel_runner import plan_native_cpus, run_keel

STRIPE_COUNT = 8
CAP_RATIO_MAX = 1.05
CAP_SHARE_MIN = 0.98
WEIGHT_ERROR_MAX = 0.1
HOT_SHARE = 0.9

# The defaults of a group: no reservation, no cap in reach, and always backlogged.
BACKLOGGED = {"role": "aggressor", "size": "1GiB", "stripes": STRIPE_COUNT, "working_set": "8MiB",
              "reservation_iops": 0, "limit_iops": 10_000_000, "limit_bandwidth": "64GiB",
              "depth": 256}
MOVING_STRIPE = {"hot_share": HOT_SHARE, "hot_interval": "700ms"}
NODE_FAILURE_PHASES: list[Json] = [
    {"name": "failover", "duration": "3s", "fault": [{"at": "1s", "action": "kill", "node": 0}]},
    {"name": "node-down"}]
# Worker 0 serves only these, so that their latency includes no other volume's client.
VICTIMS = {"name": "victim", "tier": "premium", "count": 2, "size": "1GiB", "stripes": STRIPE_COUNT,
           "working_set": "8MiB", "reservation_share": 0.8, "block_skew": 0.99, "workers": 0}


@dataclasses.dataclass(frozen=True)
class Cluster:
    """A running cluster, and how to load it."""

    arguments: argparse.Namespace
    directory: Path
    cpu_plan: harness.CpuPlan
    worker_count: int
    interface: str
    read_share: float

    def get_workers(self, first_index: int = 0) -> str:
        return f"{first_index}-{self.worker_count - 1}"

    def scale_iops(self, iops: int) -> int:
        return int(iops / self.arguments.slowdown)

    def get_status(self) -> Json:
        status: Json = json.loads(
            run_keel(self.arguments, self.directory, "cluster", "status", "--json"))
        return status

    def run_scenario(self, groups: list[Json], phases: list[Json]) -> Json:
        """Returns the report, with the phases and their groups indexed by name."""
        defaults = {"duration": self.arguments.duration, "read_share": self.read_share}
        path = self.directory / "scenario.toml"
        path.write_text(harness.format_toml(
            {"group": groups, "phase": [defaults | phase for phase in phases]}))
        report = harness.run_bench(self.arguments, self.directory, self.cpu_plan, path,
                                   [f"--interface={self.interface}"], allows_refusals=True)
        return report | {"phases": {
            phase["name"]: phase | {"groups": {group["name"]: group for group in phase["groups"]}}
            for phase in report["phases"]}}


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace, case: str, interface: str,
                read_share: float) -> Iterator[Cluster]:
    """Gives the clients every CPU that the nodes leave. With NBD, the agent gets a third."""
    client_cpu_count = len(arguments.cpus) - 1 - arguments.nodes
    agent_core_count = 0
    if interface == "nbd":
        agent_core_count = 1 if case == "client-core" else max(1, client_cpu_count // 3)
    worker_count = min(16, max(2, client_cpu_count - agent_core_count))
    cpu_plan = (harness.plan_cpus(arguments.cpus, arguments.nodes, worker_count, agent_core_count)
                if agent_core_count
                else plan_native_cpus(arguments.cpus, arguments.nodes, worker_count))
    slowdown = arguments.slowdown
    profile = {"channels": 16 // slowdown, "bandwidth": 2_000_000_000 // slowdown}
    with harness.run_cluster(
            arguments.keel, cpu_plan, up_options=[f"--qos-algorithm={arguments.qos_algorithm}"],
            node_settings={"profile": profile} if slowdown > 1 else None,
            has_default_capacity=False) as directory:
        if not agent_core_count:
            run_keel(arguments, directory, "dev", "kill", "agent", f"--directory={directory}")
        yield Cluster(arguments, directory, cpu_plan, worker_count, interface, read_share)


def get_total(phase: Json, group_name: str) -> Json:
    total: Json = phase["groups"][group_name]["total"]
    return total


def get_cap_ratio(load: Json) -> float:
    return float(max(load["iops_cap_ratio"], load["bandwidth_cap_ratio"]))


def get_victim_figures(phases: Json, name: str, baseline: str) -> Iterator[Figure]:
    load, baseline_load = (get_total(phases[key], "victim") for key in (name, baseline))
    yield Figure(name, "bystanders' p99 / budget", load["p99_budget_ratio"], maximum=1)
    yield Figure(name, "bystanders' p99 / before",
                 load["latency"]["p99_us"] / baseline_load["latency"]["p99_us"], maximum=1.5)


def get_weight_figures(case: str, phase: Json, groups: list[Json]) -> Iterator[Figure]:
    volumes = [(volume["iops"], group["weight"])
               for group in groups for volume in phase["groups"][group["name"]]["volumes"]]
    iops_per_weight = sum(iops for iops, _ in volumes) / sum(weight for _, weight in volumes)
    yield Figure(case, "total IOPS", phase["total"]["iops"])
    yield Figure(case, "largest error of a weighted share",
                 max(abs(iops / weight / iops_per_weight - 1) for iops, weight in volumes),
                 maximum=WEIGHT_ERROR_MAX)


def build_victims(cluster: Cluster) -> Json:
    return VICTIMS | {"reservation_iops": cluster.scale_iops(8000)}


def run_without_and_with_victims(cluster: Cluster, groups: list[Json]) -> Json:
    """Returns both phases. Beside well-behaved volumes, cores do their other work in steps."""
    phases: Json = cluster.run_scenario([build_victims(cluster), *groups], [
        {"name": "backlogged", "groups": [group["name"] for group in groups]},
        {"name": "with-victims"}])["phases"]
    return phases


def list_stall_faults(cluster: Cluster) -> list[Json]:
    """Pauses all nodes but one for 300 ms, so that no stripe can fail over."""
    return [{"at": time, "action": action, "node": node}
            for time, action in (("1s", "pause"), ("1300ms", "resume"))
            for node in range(1, cluster.cpu_plan.node_count)]


def measure_striping(cluster: Cluster) -> Iterator[Figure]:
    """The short case of bench/policies: one volume's cap, and another's reservation under skew."""
    groups = [
        BACKLOGGED | {"name": "capped", "limit_iops": 3000, "depth": 1024},
        BACKLOGGED | MOVING_STRIPE | {"name": "skewed", "depth": 64,
                                      "reservation_iops": cluster.scale_iops(64_000)},
        BACKLOGGED | {"name": "rival", "count": 24, "weight": 1000, "depth": 1024,
                      "workers": cluster.get_workers(1)}]
    phases = cluster.run_scenario(groups, [
        {"name": "skewed", "groups": ["skewed", "rival"]},
        {"name": "capped", "groups": ["capped"], "duration": "3s",
         "fault": list_stall_faults(cluster)}])["phases"]
    yield Figure("", "highest 1 s / cap", get_cap_ratio(phases["capped"]["total"]),
                 maximum=CAP_RATIO_MAX)
    yield Figure("", "lowest 1 s / reservation",
                 get_total(phases["skewed"], "skewed")["reservation_ratio"], minimum=1)


def measure_caps(cluster: Cluster) -> Iterator[Figure]:
    """Volumes at their caps: after idle time, and with moving skew, a stall and a failover."""
    mebibyte = 2**20
    caps: dict[str, Json] = {
        "100-depth-1": {"limit_iops": 100, "depth": 1},
        "100-depth-1024": {"limit_iops": 100, "depth": 1024},
        "3000-depth-4": {"limit_iops": 3000, "depth": 4},
        "3000-depth-1024": {"limit_iops": 3000, "depth": 1024} | MOVING_STRIPE,
        "64000-depth-256": {"limit_iops": cluster.scale_iops(64_000)} | MOVING_STRIPE,
        "10MiB-4KiB": {"limit_bandwidth": 10 * mebibyte, "depth": 64},
        "10MiB-64KiB": {"limit_bandwidth": 10 * mebibyte, "request_size": 65536} | MOVING_STRIPE,
        "10MiB-1MiB-depth-1": {"limit_bandwidth": 10 * mebibyte, "request_size": mebibyte,
                               "depth": 1},
        "500MiB-1MiB": {"limit_bandwidth": cluster.scale_iops(500 * mebibyte),
                        "request_size": mebibyte, "depth": 16, "working_set": "64MiB"}}
    # With own_client, the load generator also sees what the client sends. The sum of the caps
    # exceeds what one worker can send.
    groups = [BACKLOGGED | cap | {"name": name, "workers": 1 + index % (cluster.worker_count - 1),
                                  "own_client": cluster.interface == "native"}
              for index, (name, cap) in enumerate(caps.items())]
    groups.append(BACKLOGGED | {"name": "400000-depth-1024", "depth": 1024, "working_set": "64MiB",
                                "limit_iops": cluster.scale_iops(400_000)})
    failover = [{"at": time, "action": action, "node": 0} for time, action in (
        ("500ms", "pause"), ("1500ms", "resume"), ("3s", "kill"), ("4s", "start"))]
    phases = cluster.run_scenario(groups, [
        {"name": "fastest", "groups": ["400000-depth-1024"]},
        {"name": "after-idle", "groups": list(caps), "duration": "10s"},
        {"name": "stall", "fault": list_stall_faults(cluster), "duration": "4s"},
        {"name": "failover", "fault": failover, "duration": "6s", "wait_healthy": "60s"},
    ])["phases"]
    for group in groups:
        name = str(group["name"])
        loads = [get_total(phase, name) for phase in phases.values() if name in phase["groups"]]
        yield Figure(name, "highest 1 s / cap, completed", max(map(get_cap_ratio, loads)),
                     maximum=CAP_RATIO_MAX)
        if group.get("own_client"):
            yield Figure(name, "highest 1 s / cap, sent",
                         max(load["submission_cap_ratio"] for load in loads), maximum=CAP_RATIO_MAX)
        is_byte_cap = isinstance(group["limit_bandwidth"], int)
        share = (loads[0]["bytes_per_second"] / group["limit_bandwidth"] if is_byte_cap
                 else loads[0]["iops"] / group["limit_iops"])
        yield Figure(name, "mean / cap", share, minimum=CAP_SHARE_MIN)


def measure_reattaching(cluster: Cluster) -> Iterator[Figure]:
    """A native client detaches and attaches again every 20 ms. An NBD client reconnects."""
    group = BACKLOGGED | {"name": "volume", "limit_iops": 3000, "depth": 16,
                          "action": "reconnect", "action_interval": "20ms"}
    phases = cluster.run_scenario([group], [{"name": "loop"}])["phases"]
    yield Figure("", "highest 1 s / cap, completed", get_cap_ratio(phases["loop"]["total"]),
                 maximum=CAP_RATIO_MAX)


def measure_misbehavior(cluster: Cluster) -> Iterator[Figure]:
    """Clients without gates or with false counters, first on idle shards, then beside neighbors."""
    shard_iops = cluster.get_status()["capacity_iops"] // cluster.cpu_plan.node_count
    # A prefill would get them confined before the phase.
    unpaced = BACKLOGGED | {"own_client": True, "pacing": False, "prefill": False, "workers": 1}
    caps: dict[str, Json] = {
        "100": {"limit_iops": 100, "depth": 64}, "3000": {"limit_iops": 3000, "depth": 1024},
        "16000": {"limit_iops": cluster.scale_iops(16_000)}, "10MiB": {"limit_bandwidth": "10MiB"}}
    capped = [unpaced | cap | {"name": f"{kind}-{name}", "true_counters": kind == "unpaced"}
              for kind in ("unpaced", "lying") for name, cap in caps.items()]
    # If all are admitted, they claim 120% of every shard in the shifted phase.
    liars = BACKLOGGED | {"name": "lying-rho", "count": 6, "reservation_iops": shard_iops // 5,
                          "own_client": True, "true_counters": False, "depth": 1024,
                          "workers": f"1-{cluster.worker_count // 2}"}
    others = BACKLOGGED | {"workers": cluster.get_workers(cluster.worker_count // 2 + 1)}
    neighbors = [build_victims(cluster), others | {"name": "rival", "count": 8, "weight": 1000},
                 others | MOVING_STRIPE | {"name": "skewed", "reservation_iops": shard_iops // 4}]
    names = [group["name"] for group in neighbors]
    phases = cluster.run_scenario([*neighbors, *capped, liars], [
        *({"name": group["name"], "groups": [group["name"]], "warm_up": "1s", "duration": "3s"}
          for group in capped),
        {"name": "before", "groups": names},
        {"name": "neighbors", "warm_up": "1s"}])["phases"]
    for name in (str(group["name"]) for group in capped):
        yield Figure(name, "highest 1 s / cap, after 1 s",
                     max(get_total(phases[key], name)["backlogged_cap_ratio"] or 0
                         for key in (name, "neighbors")), maximum=CAP_RATIO_MAX)
    yield Figure("neighbors", "lowest 1 s / reservation",
                 get_total(phases["neighbors"], "skewed")["reservation_ratio"], minimum=1)
    yield from get_victim_figures(phases, "neighbors", "before")


def measure_reservations(cluster: Cluster, hot_spot: Json) -> Iterator[Figure]:
    """Books all reservable IOPS. One volume for each shard has `hot_spot`."""
    node_count = cluster.cpu_plan.node_count
    node_iops = cluster.get_status()["reservable_iops"] // node_count
    backlogged = BACKLOGGED | {"workers": cluster.get_workers()}
    # They ask for more than is reservable, and admission refuses the rest.
    reserved = [
        backlogged | hot_spot | {"name": "large", "count": node_count,
                                 "reservation_iops": node_iops // 4},
        backlogged | {"name": "medium", "count": 7 * node_count,
                      "reservation_iops": node_iops // 9, "depth": 128},
        backlogged | {"name": "small", "count": 8 * node_count, "stripes": 1,
                      "reservation_iops": cluster.scale_iops(250),
                      "depth": 16, "working_set": "1MiB"}]
    rivals = backlogged | {"name": "rival", "count": 2 * node_count, "weight": 1000}
    report = cluster.run_scenario([build_victims(cluster), *reserved, rivals], [
        {"name": "peak", "groups": ["rival"], "duration": "2s"},
        {"name": "healthy"}, *NODE_FAILURE_PHASES])
    phases = report["phases"]
    peak_iops = max(phase["total"]["iops"] for phase in phases.values())
    yield Figure("", "reserved IOPS", report["reserved_iops"])
    yield Figure("", "reserved / reservable", report["reserved_iops"] / report["reservable_iops"],
                 minimum=0.99)
    yield Figure("", "reservable / peak", report["reservable_iops"] / peak_iops, minimum=1 / 3)
    for name in ("healthy", "failover", "node-down"):
        yield Figure(name, "lowest 1 s / reservation", phases[name]["total"]["reservation_ratio"],
                     minimum=1)


def measure_open_loop(cluster: Cluster) -> Iterator[Figure]:
    """Books all reservable IOPS, and offers 95% of them. Such requests arrive unbatched."""
    count = 10 * cluster.cpu_plan.node_count
    workers = {"workers": cluster.get_workers()}
    groups = [VICTIMS | workers | {
                  "count": count, "reservation_share": 0.95,
                  "reservation_iops": cluster.get_status()["reservable_iops"] // count},
              BACKLOGGED | workers | {"name": "rival", "count": 16, "weight": 1000}]
    phases = cluster.run_scenario(groups, [{"name": "healthy"}, *NODE_FAILURE_PHASES])["phases"]
    for name in ("healthy", "node-down"):
        load = get_total(phases[name], "victim")
        yield Figure(name, "served / offered", load["iops"] / load["offered_iops"], minimum=0.99)
        yield Figure(name, "p99, us", load["latency"]["p99_us"])


def measure_weights(cluster: Cluster) -> Iterator[Figure]:
    """Saturating volumes with the standard reservation and different weights."""
    weights = (1, 2, 4, 16)
    count = cluster.worker_count  # No client core has more than its share of the load.
    groups = [BACKLOGGED | {"name": f"weight-{weight}", "weight": weight, "count": count,
                            "reservation_iops": cluster.scale_iops(250), "depth": 512,
                            "workers": cluster.get_workers()}
              for weight in weights]
    for name, phase in run_without_and_with_victims(cluster, groups).items():
        yield from get_weight_figures(name, phase, groups)


def measure_client_core(cluster: Cluster) -> Iterator[Figure]:
    """The bottleneck is one core of the agent, or the one thread of a native client."""
    workers = cluster.get_workers(1) if cluster.interface == "nbd" else 0
    rivals = [BACKLOGGED | {"name": f"weight-{weight}", "weight": weight, "count": 4,
                            "workers": workers} for weight in (100, 300)]
    reserved = BACKLOGGED | {"name": "reserved", "reservation_iops": cluster.scale_iops(50_000)}
    for name, phase in run_without_and_with_victims(cluster, [reserved, *rivals]).items():
        yield Figure(name, "lowest 1 s / reservation",
                     get_total(phase, "reserved")["reservation_ratio"], minimum=1)
        yield from get_weight_figures(name, phase, rivals)


def measure_hot_shard(cluster: Cluster) -> Iterator[Figure]:
    """Volumes with 85% of the reservable IOPS each skew onto a stripe with a replica on node 0."""
    count = 3 * cluster.cpu_plan.node_count
    others = BACKLOGGED | {"workers": cluster.get_workers(1)}
    groups = [
        build_victims(cluster), others | {"name": "rival", "count": 8, "weight": 1000},
        others | {"name": "skewed", "count": count, "hot_share": HOT_SHARE, "hot_node": 0,
                  "read_share": 0,  # Reads would go to the other replica.
                  "reservation_iops": int(0.85 * cluster.get_status()["reservable_iops"] / count)}]
    phases = cluster.run_scenario(groups, [
        {"name": "before", "groups": ["victim", "rival"]},
        {"name": "overloaded"},
        {"name": "rebalanced", "warm_up": "40s"}])["phases"]
    yield Figure("overloaded", "lowest 1 s / base share",
                 get_total(phases["overloaded"], "skewed")["reservation_ratio"]
                 * HOT_SHARE * STRIPE_COUNT, minimum=1)
    yield from get_victim_figures(phases, "overloaded", "before")
    for name in ("overloaded", "rebalanced"):
        yield Figure(name, "lowest 1 s / reservation",
                     get_total(phases[name], "skewed")["reservation_ratio"],
                     minimum=1 if name == "rebalanced" else None)


CASES: dict[str, Callable[[Cluster], Iterator[Figure]]] = {
    "striping": measure_striping,
    "caps": measure_caps,
    "reattaching": measure_reattaching,
    "misbehavior": measure_misbehavior,
    "uniform": lambda cluster: measure_reservations(cluster, {}),
    "hot-stripe": lambda cluster: measure_reservations(cluster, MOVING_STRIPE),
    "hot-block": lambda cluster: measure_reservations(
        cluster, {"hot_share": HOT_SHARE, "hot_spot": "block"}),
    "open-loop": measure_open_loop,
    "weights": measure_weights,
    "client-core": measure_client_core,
    "hot-shard": measure_hot_shard,
}
