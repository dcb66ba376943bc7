"""A resync or a rebuild runs in a saturated cluster, while the recovery budget changes."""

import argparse
import bisect
import collections
import dataclasses
import functools
import math
import time
import tomllib
from pathlib import Path

from cases.overload import fixture
from cases.overload.fixture import Cluster, Scale
from harness import Figure, Json

BLOCK_BYTES = 4096
MEBIBYTE = 1 << 20
STORE_MIB = 1600
LIMIT_RATIO_MAX = 1.05
CHANGE_SECONDS_MAX = 1.25  # The longest time between two heartbeats, and a round trip.
STAGE_SECONDS = 4
# The reservation and the limit in percent. Aggressors of a high weight leave recovery only the
# former, so the limit acts in the stages where they are equal.
BUDGETS = [(15, 15), (5, 25), (2, 2)]
FIXED_RATE_BUDGETS = [(15, 15), (6, 6), (2, 2)]
# Heartbeats carry the counters, so they bound how finely the windows slide.
FAST_HEARTBEAT_SECONDS = 0.05


def get_time() -> float:
    """Returns the time on the shards' clock."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@dataclasses.dataclass
class Counter:
    """The blocks and listings that one shard has sent, or has received, at its heartbeats."""

    times: list[float] = dataclasses.field(default_factory=list)
    block_counts: list[float] = dataclasses.field(default_factory=list)

    def interpolate_count(self, moment: float) -> float:
        index = bisect.bisect(self.times, moment)
        if index in (0, len(self.times)):
            return self.block_counts[max(index - 1, 0)]
        start, end = self.times[index - 1:index + 1]
        first, last = self.block_counts[index - 1:index + 1]
        return first + (last - first) * (moment - start) / (end - start)

    def count_blocks(self, start: float, end: float) -> float:
        return self.interpolate_count(end) - self.interpolate_count(start)


@dataclasses.dataclass
class Observation:
    counters: dict[str, dict[str, Counter]]  # By role, and then by node.
    stage_times: list[float]  # When each budget was requested, and when the last stage ended.
    capacity_iops: int


def make_scenario(scale: Scale, read_share: float) -> Json:
    victims, aggressors = scale.make_tenants()
    # With one stripe, one source and one target carry all of its copy.
    bulk = {"name": "bulk", "stripes": 1, "working_set": "1GiB", "depth": 1, "workers": "1"}
    return {"group": [victims, aggressors | {"weight": 100}, bulk | fixture.UNCAPPED],
            "phase": [{"name": "recovery", "groups": ["victims", "aggressors"], "windows": True,
                       "duration": f"{STAGE_SECONDS * len(BUDGETS) + 3}s",
                       "read_share": read_share}]}


def set_budget(cluster: Cluster, reservation_percent: int, limit_percent: int) -> None:
    cluster.call_api("/v1/recovery", {"reservation_percent": reservation_percent,
                                      "limit_percent": limit_percent,
                                      "limit_min_bytes_per_second": 0})


def get_store_path(cluster: Cluster, node: str) -> Path:
    config = tomllib.loads((cluster.directory / node / "config.toml").read_text())
    return Path(config["shard"][0]["path"])


def prewrite_stores(cluster: Cluster) -> None:
    """A store would otherwise grow during the copy, and limit it to the rate of page faults."""
    for node in cluster.get_shard_heartbeats():
        cluster.run_dev("kill", node)
        with get_store_path(cluster, node).open("ab") as store_file:
            store_file.writelines([bytes(MEBIBYTE)] * STORE_MIB)
        cluster.run_dev("start", node)


def start_recovery(cluster: Cluster, is_rebuild: bool) -> None:
    """Has a replica of the bulk volume lose its store, or miss the prefill."""
    name, = cluster.wait_until(lambda: [
        volume["name"] for volume in cluster.call_api("/v1/volumes")["volumes"]
        if ".bulk." in volume["name"]])
    node = cluster.call_api(f"/v1/volume?name={name}")["stripes"][0]["members"][0]["node_name"]
    if is_rebuild:
        cluster.wait_for_first_phase()
        cluster.run_dev("kill", node)
        with get_store_path(cluster, node).open("r+b") as store_file:
            store_file.write(bytes(MEBIBYTE))
    else:
        cluster.run_dev("kill", node)
        cluster.wait_for_first_phase()
    cluster.run_dev("start", node)


def observe_recovery(cluster: Cluster, is_rebuild: bool,
                     budgets: list[tuple[int, int]]) -> Observation:
    set_budget(cluster, *budgets[0])
    start_recovery(cluster, is_rebuild)
    keys = {"source": ("sync_sent_bytes", "sync_sent_listing_count"),
            "target": ("synced_bytes", "sync_listing_count")}
    observation = Observation({role: collections.defaultdict(Counter) for role in keys}, [], 0)
    for budget in budgets:
        observation.stage_times.append(get_time())
        set_budget(cluster, *budget)
        while get_time() < observation.stage_times[-1] + STAGE_SECONDS:
            for heartbeat in cluster.get_shard_heartbeats().values():
                observation.capacity_iops = heartbeat["capacity_iops"]
                statistics = heartbeat["statistics"]
                moment = statistics["time_us"] / 1e6
                for role, (bytes_key, listing_key) in keys.items():
                    counter = observation.counters[role][heartbeat["instance_id"]]
                    if moment > 0 and moment not in counter.times[-1:]:
                        counter.times.append(moment)
                        counter.block_counts.append(
                            statistics[bytes_key] / BLOCK_BYTES + statistics[listing_key])
            time.sleep(FAST_HEARTBEAT_SECONDS / 2)
    observation.stage_times.append(get_time())
    set_budget(cluster, 25, 100)
    return observation


def judge_rates(case: str, observation: Observation, role: str) -> list[Figure]:
    """Judges the window that starts at each heartbeat. One that spans a change of the budget must
    stay within the wider bounds of the two.

    A shard has work for its whole reservation only if every copy passes through it. Otherwise the
    other end may be what paces its copies.
    """
    counters = observation.counters[role].values()
    lag = 2 * FAST_HEARTBEAT_SECONDS
    first_time = min(moment for counter in counters
                     for moment, count in zip(counter.times, counter.block_counts)
                     if count > counter.block_counts[0])
    limit_ratios, reservation_ratios = [], []
    for counter in counters:
        for start in counter.times:
            if start + 1 + lag > observation.stage_times[-1]:
                break
            budgets = [budget for budget, begin, end
                       in zip(BUDGETS, observation.stage_times, observation.stage_times[1:])
                       if begin < start + 1 and start < end + lag] or BUDGETS[:1]
            block_count = counter.count_blocks(start, start + 1)
            percent = 100 * block_count / observation.capacity_iops
            limit_ratios.append(percent / max(limit for _, limit in budgets))
            total_count = sum(other.count_blocks(start, start + 1) for other in counters)
            if start >= first_time and block_count == total_count:
                reservation_ratios.append(percent / min(budgets)[0])
    return [Figure(case, f"{role}: highest 1 s / limit", max(limit_ratios),
                   maximum=LIMIT_RATIO_MAX),
            Figure(case, f"{role}: lowest 1 s / reservation",
                   min(reservation_ratios, default=math.nan), minimum=1)]


def measure_change_delay(observation: Observation) -> float:
    """Returns the longest time from a request for a budget until the target copied at its rate.

    A shard changes its rate directly after a heartbeat, so between two samples it has one rate.
    """
    target = max(observation.counters["target"].values(),
                 key=lambda counter: counter.block_counts[-1:])
    delays = []
    for request_time, (old, _), (new, _) in zip(observation.stage_times[1:], FIXED_RATE_BUDGETS,
                                                FIXED_RATE_BUDGETS[1:]):
        rate_max = (new + (old - new) / 4) / 100 * observation.capacity_iops
        delays.append(min((max(start - request_time, 0)
                           for start, end in zip(target.times, target.times[1:])
                           if end > request_time
                           and target.count_blocks(start, end) < rate_max * (end - start)),
                          default=math.inf))
    return max(delays)


def run_recovery(arguments: argparse.Namespace, read_share: float, is_rebuild: bool,
                 budgets: list[tuple[int, int]], node_settings: Json) -> tuple[Json, Observation]:
    scale = fixture.choose_scale(arguments, Scale(4, 4, 0, 6), Scale(3, 2, 0, 0, 8))
    with fixture.run_cluster(arguments, scale, node_settings) as cluster:
        prewrite_stores(cluster)
        report, observation = cluster.run_bench(
            make_scenario(scale, read_share),
            functools.partial(observe_recovery, cluster, is_rebuild, budgets))
    report["recovery_counters"] = {role: list(map(vars, counters.values()))
                                   for role, counters in observation.counters.items()}
    return report, observation


def run_windows(arguments: argparse.Namespace, case: str, read_share: float, *,
                is_rebuild: bool) -> fixture.Result:
    report, observation = run_recovery(
        arguments, read_share, is_rebuild, BUDGETS,
        {"heartbeat_interval": f"{FAST_HEARTBEAT_SECONDS * 1000:.0f}ms"})
    phase, = report["phases"]
    return [*judge_rates(case, observation, "source"), *judge_rates(case, observation, "target"),
            *fixture.judge_windows(case, fixture.get_group(phase, "victims")),
            Figure(case, "IOPS", phase["total"]["iops"])], report


def run_budget_change(arguments: argparse.Namespace, case: str,
                      read_share: float) -> fixture.Result:
    report, observation = run_recovery(arguments, read_share, False, FIXED_RATE_BUDGETS, {})
    return [Figure(case, "request until the new rate, s", measure_change_delay(observation),
                   maximum=CHANGE_SECONDS_MAX)], report


CASES: dict[str, fixture.Case] = {
    "resync": functools.partial(run_windows, is_rebuild=False),
    "rebuild": functools.partial(run_windows, is_rebuild=True),
    "budget-change": run_budget_change}
