"""Aggressors offer ten times their peak rate for minutes."""

import argparse
import collections
import functools
import json
import os
import re
import time
from pathlib import Path

from cases.overload import fixture
from cases.overload.fixture import Cluster, Scale
from harness import Figure, Json

OVERLOAD_FACTOR = 10
PEAK_SECONDS = 5
BUSY_LATENCY_US_MAX = 100
GOODPUT_RATIO_MIN = 0.95
MEMORY_GROWTH_MIB_MAX = 4


def make_scenario(scale: Scale, seconds: int, read_share: float) -> Json:
    return {"group": scale.make_tenants(),
            "phase": [{"name": "peak", "wait_healthy": "60s", "warm_up": "1s",
                       "duration": f"{PEAK_SECONDS}s", "read_share": read_share},
                      {"name": "overload", "load_phase": "peak", "load_share": OVERLOAD_FACTOR,
                       "duration": f"{seconds}s", "read_share": read_share}]}


def find_processes(cluster: Cluster) -> dict[str, int]:
    """Returns the identifiers of the nodes, the agents and the client."""
    processes = {process["name"]: process["pid"]
                 for process in json.loads(cluster.run_dev("status", "--json"))["processes"]
                 if process.get("pid") and process["name"].startswith(("node", "agent"))}
    for child in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
        is_client = "bench" in Path(f"/proc/{child}/cmdline").read_text().split("\0")
        processes["client" if is_client else "agent-2"] = int(child)
    return processes


def observe_memory(cluster: Cluster, seconds: int) -> dict[str, float]:
    """Returns how far each process's anonymous memory rose after the first fifth of the overload.

    The files of ram media are not anonymous memory.
    """
    cluster.wait_for_first_phase()
    processes = find_processes(cluster)
    cluster.is_bench_finished.wait(PEAK_SECONDS + 2 + seconds / 5)
    samples = collections.defaultdict(list)
    deadline = time.monotonic() + seconds * 4 / 5 - 2
    while time.monotonic() < deadline and not cluster.is_bench_finished.wait(0.5):
        for name, process_id in processes.items():
            status = Path(f"/proc/{process_id}/status").read_text()
            samples[name].append(int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) / 1024)
    return {name: max(values) - values[0] for name, values in samples.items()}


def run_overload(arguments: argparse.Namespace, case: str,
                 read_share: float) -> fixture.Result:
    # libnbd searches its unanswered commands for each reply, so it needs more cores than the agent.
    scale = fixture.choose_scale(arguments, Scale(4, 12, 0, 8), Scale(3, 2, 0, 0, 5))
    with fixture.run_cluster(arguments, scale) as cluster:
        report, memory_growth = cluster.run_bench(
            make_scenario(scale, arguments.seconds, read_share),
            functools.partial(observe_memory, cluster, arguments.seconds))
    peak, overload = report["phases"]
    aggressors = fixture.get_group(overload, "aggressors")["total"]
    victims = fixture.get_group(overload, "victims")["total"]
    figures = [
        Figure(case, "peak IOPS", peak["total"]["iops"]),
        Figure(case, "offered IOPS", overload["total"]["offered_iops"]),
        Figure(case, "goodput / peak", overload["total"]["iops"] / peak["total"]["iops"],
               minimum=GOODPUT_RATIO_MIN),
        Figure(case, "errors", report["error_count"], maximum=0),
        Figure(case, "failovers", overload["total"]["failover_count"], maximum=0),
        Figure(case, "victims: refused requests", victims["busy_count"], maximum=0),
        Figure(case, "victims: worst p99 / budget", victims["p99_budget_ratio"], maximum=1)]
    if arguments.interface == "native":
        refusals = aggressors["busy_latency"]
        figures += [Figure(case, "refusals a second", refusals["sample_count"] / arguments.seconds),
                    Figure(case, "busy p99, us", refusals["p99_us"], maximum=BUSY_LATENCY_US_MAX)]
    for kind in ("node", "agent", "client"):
        if values := [mib for name, mib in memory_growth.items() if name.startswith(kind)]:
            figures.append(Figure(case, f"{kind} memory growth, MiB", max(values),
                                  maximum=MEMORY_GROWTH_MIB_MAX))
    return figures, report


CASES: dict[str, fixture.Case] = {"overload": run_overload}
