#!/usr/bin/python3
"""Checks the promises on real clusters, and prints a verdict for each. Every run of run_faults.py
has a cluster of its own, so one violation hides no other. run_load.py follows alone, because it
measures time: it needs 4 CPUs that other programs leave mostly idle.

The faults need root, for the partitions. The exit code is 0 only if every promise was checked and
kept.
"""

import argparse
import collections
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from directed_episodes import DIRECTED_EPISODES
from harness import DevCluster
from network import can_partition
from promises import LOAD_PROMISES, Promise

CPU_COUNT_MAX = 8
RANDOM_RUNS = {
    "random_file": ["--media=file"], "random_ram": ["--media=ram", "--cores-per-node=2"],
    "random_backups": ["--media=ram", "--volumes=1", "--backups"],
    "random_three_copies": ["--media=ram", "--copies=3", "--nodes=6", "--volume-size=4MiB",
                            "--hot-block-fraction=0.3"]}
HELPER_RUN_FLAGS = ["--media=ram", "--agent-cores=10", "--volume-size=4MiB",
                    "--disjoint-pairs"]
EPISODE_FLAGS = {"trim_full_stores": ["--store-size=128MiB"],
                 "drain_and_replace_disk": ["--cores-per-node=2"],
                 "fail_node_pairs": ["--copies=3", "--nodes=6"],
                 "convert_during_faults": ["--copies=2", "--nodes=6"]}


def list_runs(seconds, seed=1, network="udp", copy_count=2):
    """Returns the flags of each run of run_faults.py, by its name. A run's index selects its seed,
    so add new runs at the end.
    """
    runs = {name: [*flags, f"--seconds={seconds}"] for name, flags in RANDOM_RUNS.items()}
    runs |= {name: [f"--episode={name}", f"--seconds={seconds / 4}", "--volume-size=4MiB",
                    "--disjoint-pairs", *EPISODE_FLAGS.get(name, [])] for name in DIRECTED_EPISODES}
    if copy_count == 3:
        # The final scans restore a backup, which needs five nodes besides the stopped pair.
        runs["random_backups"] += ["--nodes=7", "--disjoint-pairs"]
    runs["random_helper_cores"] = [*HELPER_RUN_FLAGS, f"--seconds={seconds}"]
    # A run's own flags override these.
    return {name: [f"--seed={100 * seed + index}", "--partitions", f"--network={network}",
                   f"--copies={copy_count}", f"--nodes={copy_count + 3}", *flags]
            for index, (name, flags) in enumerate(runs.items())}


def execute_run(script_name, directory, flags):
    """Returns the result of the script, or None if it has failed without one."""
    with directory.with_suffix(".log").open("w") as log:
        # Linux shares the CPUs among sessions, and hangs up on a paused node of an orphaned job.
        subprocess.run(
            ["setpriv", "--pdeathsig=KILL", Path(__file__).with_name(script_name),
             f"--directory={directory}", *flags], stdout=log, stderr=log,
            start_new_session=True)
    # The stores of a failed run move from shared memory to its directory.
    if (directory / "cluster/dev-cluster.toml").exists():
        DevCluster(directory / "cluster").run_dev("down")
    result_path = directory / "result.json"
    result = json.loads(result_path.read_text()) if result_path.exists() else None
    outcome = "ERROR" if not result else "FAILED" if result["violations"] else "passed"
    print(f"{outcome:6}  {directory.name}", file=sys.stderr)
    return result


def print_verdicts(promises, results):
    """Takes each run's result by its name. Returns whether every promise was checked and kept."""
    counts = collections.Counter()
    messages = collections.defaultdict(list)
    for name, result in results.items():
        counts.update({key: value for key, value in result.items() if key.endswith("_count")})
        for violation in result["violations"]:
            messages[Promise[violation["promise"]]].append(f"{name}: {violation['message']}")
    verdicts = set()
    promises = [promise for promise in Promise if promise in promises or messages[promise]]
    for promise in promises:
        is_checked = all(counts[name] for name in promise.count_names)
        verdict = "VIOLATED" if messages[promise] else "kept" if is_checked else "UNCHECKED"
        verdicts.add(verdict)
        print(f"{verdict:10} {promise.statement}")
        for line in [" ".join(f"{name}={counts[name]}" for name in promise.count_names),
                     *messages[promise]]:
            print(" " * 12, textwrap.shorten(line, 300))
    return verdicts == {"kept"}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=180,
                        help="duration of the random faults; each directed episode repeats for a "
                             "quarter of it (default: 180)")
    parser.add_argument("--only", choices=["faults", "load"],
                        help="checks only the promises about data, or only P3 to P6")
    parser.add_argument("--network", choices=["udp", "xdp"], default="udp")
    parser.add_argument("--copies", type=int, choices=[2, 3], default=2,
                        help="of the runs that work with either; with 3, nodes fail in pairs")
    parser.add_argument("--jobs", type=int, default=6, help="concurrent fault runs (default: 6)")
    parser.add_argument("--run", action="append", choices=list_runs(0), metavar="NAME",
                        help="of the fault runs, only this one of %(choices)s; may be repeated")
    options = parser.parse_args()
    fault_runs = {} if options.only == "load" else list_runs(
        options.seconds, options.seed, options.network, options.copies)
    if fault_runs and not can_partition():
        sys.exit("cannot filter packets in a new network namespace; run as root, with nftables")
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # The runs end with this process.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CPU_COUNT_MAX])

    # A short path, for the Unix sockets. Unlike /tmp, /var/tmp is on a disk.
    directory = Path(tempfile.mkdtemp(prefix="keel-", dir="/var/tmp"))
    print(f"The histories and logs are in {directory}, and stay after a failure.", file=sys.stderr)
    with ThreadPoolExecutor(options.jobs) as executor:
        runs = {name: executor.submit(execute_run, "run_faults.py", directory / name, flags)
                for name, flags in fault_runs.items() if not options.run or name in options.run}
    results = {name: run.result() for name, run in runs.items()}
    if options.only != "faults":
        results["load"] = execute_run("run_load.py", directory / "load", [
            f"--seed={options.seed}", f"--network={options.network}", f"--copies={options.copies}"])
    promises = {"faults": set(Promise) - LOAD_PROMISES, "load": LOAD_PROMISES, None: Promise}
    are_kept = print_verdicts(promises[options.only],
                              {name: result for name, result in results.items() if result})
    if missing_names := [name for name, result in results.items() if not result]:
        sys.exit(f"the check is incomplete: no result from {', '.join(sorted(missing_names))}")
    if not are_kept:
        sys.exit(1)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
