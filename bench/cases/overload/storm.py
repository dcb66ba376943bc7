"""A node restarts at peak load, and thousands of clients reconnect to it."""

import argparse
import functools
import math

from cases.overload import fixture
from cases.overload.fixture import Cluster, Scale
from harness import Figure, Json

NODE_NUMBER = 1
KILL_SECONDS = 2
START_SECONDS = 4
RETURN_SECONDS_MAX = 10
RESERVATION_SHARE = 0.9  # With less, the default capacity does not admit 2,000 clients.


def make_scenario(scale: Scale, client_count: int, has_backoff: bool, read_share: float) -> Json:
    first_worker = scale.aggressor_worker_count + 1
    rate_iops = 2.5 * scale.client_worker_count
    # With four nodes and two stripes, nearly every client has a member on each node.
    clients = {"name": "clients", "count": client_count, "own_client": True,
               "backoff": has_backoff, "stripes": 2, "working_set": "256KiB",
               "reservation_iops": math.ceil(rate_iops / RESERVATION_SHARE), "rate_iops": rate_iops,
               "workers": f"{first_worker}-{first_worker + scale.client_worker_count - 1}"}
    return {"group": [*scale.make_tenants(), clients],
            "phase": [{"name": "storm", "wait_healthy": "60s", "warm_up": "2s", "windows": True,
                       "duration": f"{START_SECONDS + RETURN_SECONDS_MAX + 1}s",
                       "read_share": read_share,
                       "fault": [
                           {"at": f"{KILL_SECONDS}s", "action": "kill", "node": NODE_NUMBER},
                           {"at": f"{START_SECONDS}s", "action": "start", "node": NODE_NUMBER}]}]}


def observe_connections(cluster: Cluster) -> tuple[int, int]:
    """Returns the node's connection count before it was killed, and its highest one afterwards."""
    counts: dict[int, list[int]] = {}
    while not cluster.is_bench_finished.wait(0.5):
        heartbeat = cluster.get_shard_heartbeats()[f"node-{NODE_NUMBER}"]
        counts.setdefault(heartbeat["instance_id"], []).append(
            heartbeat["statistics"]["connection_count"])
    before, after = counts.values()
    return before[-1], max(after)


def run_storm(arguments: argparse.Namespace, case: str, read_share: float, *,
              has_backoff: bool) -> fixture.Result:
    scale = fixture.choose_scale(arguments, Scale(4, 4, 6, 6), Scale(3, 1, 1))
    with fixture.run_cluster(arguments, scale) as cluster:
        report, (count_before, count_after) = cluster.run_bench(
            make_scenario(scale, arguments.clients, has_backoff, read_share),
            functools.partial(observe_connections, cluster))
    phase, = report["phases"]
    victims = fixture.get_group(phase, "victims")
    clients = fixture.get_group(phase, "clients")
    return [
        Figure(case, "connections to the node before", count_before),
        Figure(case, "connections to the node after", count_after,
               minimum=min(count_before, arguments.clients)),
        Figure(case, "victims: p99 before, us", max(victims["read_windows"][0]["p99_us"],
                                                    victims["write_windows"][0]["p99_us"])),
        *fixture.judge_windows(case, victims),
        *fixture.judge_windows(case, clients),
        Figure(case, "victims: longest request, ms", victims["total"]["longest_stall_us"] / 1000),
        Figure(case, "start until every stripe is clean, s",
               phase["recovery"]["duration_seconds"] or math.inf, maximum=RETURN_SECONDS_MAX),
        Figure(case, "IOPS", phase["total"]["iops"])], report


CASES: dict[str, fixture.Case] = {
    "storm": functools.partial(run_storm, has_backoff=True),
    "storm-no-backoff": functools.partial(run_storm, has_backoff=False)}
