"""Runs a scenario on aged stores, and measures the map misses of its phases.

docs/reference/bench.md says what that does and does not model.
"""

import argparse
import json
import os
import subprocess
import tomllib
from pathlib import Path

import harness
from cases.node_samples import Sample, compute_rates
from harness import CpuPlan, Json

VOLUME_SET_OPTION = "--volume-set=aged"
WARM_UP_SECONDS_PER_TIB = 2
# The aggressors send nine of ten requests. With a quarter of the data, their maps would fit the
# caches. See journal/aged-cluster.md.
DATA_WEIGHTS = {"victim": 1, "aggressor": 12}


def select_aged_binary(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> None:
    arguments.keel = arguments.keel.with_name("keel_aged")
    if arguments.data_gib < 1 or not arguments.keel.is_file():
        parser.error(f"--data-gib must be positive, and needs {arguments.keel}")


def enlarge_scenario(scenario: Json, data_gib: int) -> Json:
    """Divides `data_gib` among the non-sequential groups of `scenario`, and returns it."""
    groups = [group for group in scenario["group"] if not group.get("sequential")]
    weights = [DATA_WEIGHTS[group.get("role", "victim")] for group in groups]
    for group, weight in zip(groups, weights):
        stripe_count = group["stripes"]
        group_mib = data_gib * 1024 * weight // sum(weights)
        stripe_mib = group_mib // group.get("count", 1) // stripe_count
        group |= {"aged": True, "size": f"{stripe_mib * stripe_count}MiB"}
        group.pop("size_max", None)
        if "large_request_size" not in group:  # Only the prefill writes it, once to each stripe.
            group["working_set"] = f"{64 * stripe_count}KiB"
    # The map caches start empty.
    scenario["phase"].insert(0, {
        "name": "warm-up", "groups": [group["name"] for group in groups], "read_share": 1,
        "duration": f"{1 + WARM_UP_SECONDS_PER_TIB * data_gib // 1024}s", "wait_healthy": "300s"})
    return scenario


def age_stores(arguments: argparse.Namespace, directory: Path, cpu_plan: CpuPlan,
               scenario: Json) -> None:
    """Creates the scenario's volumes, and restarts the nodes on stores in which those are full.

    The cluster must run `keel_aged`: see bench/store/aged_cluster.cc.
    """
    path = directory / "setup.toml"
    path.write_text(harness.format_toml(scenario | {"phase": [
        {"name": "setup", "groups": [], "warm_up": "0", "duration": "1ms"}]}))
    harness.run_bench(argparse.Namespace(**vars(arguments) | {"json": True}), directory, cpu_plan,
                      path, [VOLUME_SET_OPTION], allows_refusals=True)
    volumes = json.loads(subprocess.check_output(
        [arguments.keel, "volume", "list", "--json"],
        env=os.environ | {"KEEL_CONFIG": str(directory / "client.toml")}))
    lines = "".join(f"{volume['volume_id']} {volume['size_bytes']} {volume['stripe_count']}\n"
                    for volume in volumes)
    config_paths = sorted(directory.glob("node-*/config.toml"))
    for config_path in config_paths:
        for shard in tomllib.loads(config_path.read_text())["shard"]:
            (config_path.parent / f"{shard['path']}.aged").write_text(lines)
    for action in ("kill", "start"):
        for config_path in config_paths:
            subprocess.run([arguments.keel, "dev", action, config_path.parent.name,
                            "--directory", directory], stdout=subprocess.DEVNULL, check=True)


def summarize_stores(phase: Json, node_samples: list[list[Sample]]) -> Json:
    """Returns the highest utilization, the map misses and the longest scrub pass of `phase`."""
    read_rates, miss_rates, scrub_rates, utilizations = (
        compute_rates(phase, node_samples, f"keel_shard_{name}_total")
        for name in ("reads", "map_misses", "scrubbed_bytes", "work_seconds"))
    used_bytes = max(samples[-1].values["keel_shard_used_bytes"] for samples in node_samples)
    scrub_rate = min(scrub_rates, default=0)
    return {"utilization": round(max(utilizations, default=0), 2),
            "misses_per_read":
            round(sum(miss_rates) / sum(read_rates), 3) if any(read_rates) else None,
            "scrub_pass_days": round(used_bytes / scrub_rate / 86400, 2) if scrub_rate else None}
