#!/usr/bin/python3
"""Runs a real cluster under load and random faults, and checks what its NBD clients saw.

    tests/faults/run_faults.py --directory /tmp/faults --seconds 3600 --seed 1 --partitions

Prints each fault, and at the end DIR/result.json. The directory keeps the histories and the logs.
After a failure it also keeps the stores, until `keel dev down --delete` runs on DIR/cluster.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import signal
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from backup_workload import BackupWorkload
from directed_episodes import DIRECTED_EPISODES, scrub_damaged_node
from fault_cluster import FaultCluster
from group_workload import GroupWorkload
from harness import CRASH_PATTERN
from nemesis import Nemesis, log_event
from network import Network
from promises import Promise, Violation, check_longest_request, check_promise
from snapshot_workload import SnapshotWorkload
from workload import RecordedVolume, finish_volumes, run_recorder_command

STRIPE_COUNTS = [1, 2, 4, 8]
# The default rate is within the first two reservations, and slightly above the third.
TIERS = ["performance", "premium", "standard"]
# Through NBD, it exceeds fault_cluster.CORE_CAPACITY_IOPS. Nemesis.change_rates also sets it.
HELPER_RESERVATION_IOPS = 2000


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True,
                        help="a short path that does not exist, since it holds Unix sockets")
    parser.add_argument("--seconds", type=float, default=30, help="duration of the faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--partitions", action="store_true", help="needs root, ip and nft")
    parser.add_argument("--episode", choices=DIRECTED_EPISODES, metavar="NAME",
                        help="repeats one of %(choices)s; use it with --partitions")
    parser.add_argument("--backups", action="store_true",
                        help="also backs up and restores clones of an image; needs keel-backup "
                             "and MinIO")
    parser.add_argument("--store-size", help="the limit of each store")
    parser.add_argument("--media", choices=["file", "ram"], default="file")
    parser.add_argument("--network", choices=["udp", "xdp"], help="xdp needs root")
    parser.add_argument("--copies", type=int, choices=[2, 3],
                        help="with 3, nodes fail and lose their data in pairs")
    parser.add_argument("--disjoint-pairs", action="store_true",
                        help="with three copies, the final scans stop each node once, and not "
                             "each pair")
    parser.add_argument("--nodes", type=int, default=5, help="at least 4, or 6 with three copies")
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--agent-cores", type=int, metavar="COUNT",
                        help="gives the volumes reservations that book helper cores; COUNT must "
                             "exceed twice --volumes")
    parser.add_argument("--repair-delay", type=int, default=4, metavar="SECONDS")
    parser.add_argument("--volumes", type=int, default=4)
    parser.add_argument("--volume-size", default="16MiB")
    parser.add_argument("--rate", type=int, default=300, help="requests a second to each volume")
    parser.add_argument("--hot-block-fraction", type=float, default=0,
                        help="see record_history.py")
    parser.add_argument("--snapshot-interval", type=float, default=0.5, metavar="SECONDS",
                        help="mean pause between the snapshot and clone operations of each volume")
    options = parser.parse_args()
    options.failed_node_count = (options.copies or 2) - 1
    return options


def start_volumes(cluster, options):
    cluster.wait_until_healthy()
    volumes = []
    for index in range(options.volumes):
        name = f"volume-{index}"
        cluster.create_volume(name, options.volume_size, tier=TIERS[index % len(TIERS)],
                              stripes=STRIPE_COUNTS[index % len(STRIPE_COUNTS)],
                              copies=options.copies,
                              reservation_iops=options.agent_cores and HELPER_RESERVATION_IOPS)
        volumes.append(RecordedVolume(
            name, cluster.list_uris(cluster.attach_volume(name)),
            options.directory / f"{name}.history",
            [f"--rate={options.rate}", f"--seed={options.seed}/{index}",
             f"--hot-block-fraction={options.hot_block_fraction}"]))
    run_recorder_command(volumes, "fill")
    cluster.wait_until_healthy()
    return volumes


def run_episodes(nemesis, workloads, options):
    stop_event = threading.Event()
    executor = ThreadPoolExecutor(len(workloads))
    results = [executor.submit(workload.run_operations, stop_event, options.snapshot_interval)
               for workload in workloads]
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline and not any(result.done() for result in results):
        nemesis.run_episode(DIRECTED_EPISODES.get(options.episode))
        if options.agent_cores:
            nemesis.counts["helper_episode_count"] += nemesis.cluster.count_helpers()
    stop_event.set()
    for result in results:
        result.result()


def read_without_each_node(cluster, volumes, workloads, options):
    """Every sector must be readable whichever `options.failed_node_count` nodes are down."""
    run_recorder_command(volumes, "idle")
    count = options.failed_node_count
    for nodes in (zip(*(cluster.nodes[index::count] for index in range(count)))
                  if options.disjoint_pairs else itertools.combinations(cluster.nodes, count)):
        cluster.wait_until_healthy()
        log_event("read everything without", *nodes)
        for node in nodes:
            node.stop()
        run_recorder_command(volumes, "scan")
        for workload in workloads:
            workload.check_copies()
        for node in nodes:
            node.start()
    cluster.wait_until_healthy()


def stop_cluster(cluster):
    # An orderly stop lets LeakSanitizer run.
    for process in cluster.agents + cluster.nodes + cluster.controllers:
        process.stop(signal.SIGTERM)
    cluster.kill_processes()
    for process in cluster.processes:
        log_path = (process.directory / "log").rename(cluster.directory.parent / f"{process}.log")
        log = log_path.read_text(errors="replace")
        # No fault here damages a store, and a rebuild would hide one that damages itself.
        assert "store is damaged" not in log, f"{log_path} reports a damaged store"
        crash = CRASH_PATTERN.search(log)
        assert not crash, f"{log_path} has {crash[0]!r}"


def print_cluster_state(cluster, volumes):
    for arguments in [("cluster", "status"), ("node", "list"), ("volume", "list"), *(
            ("volume", "show", volume.name) for volume in volumes)]:
        print(cluster.try_keel(*arguments).stdout, file=sys.stderr, flush=True)


def run_faults(options, exit_stack):
    """Returns the counts and the violations."""
    cluster = FaultCluster(options.directory / "cluster", Network() if options.partitions else None)
    cluster.start(options.store_size, options.agent_cores, media=options.media,
                  nodes=options.nodes, cores_per_node=options.cores_per_node,
                  repair_delay=options.repair_delay, network=options.network)
    volumes = start_volumes(cluster, options)
    workloads = [SnapshotWorkload(cluster, volume, options.seed) for volume in volumes]
    groups = GroupWorkload(cluster, options.directory / "groups.history", options.seed,
                           options.copies)
    workloads.append(groups)
    backup_counts = collections.Counter()
    if options.backups:
        workloads.append(BackupWorkload(cluster, options, exit_stack, backup_counts))
    nemesis = Nemesis(cluster, volumes, workloads, options.seed, options.repair_delay,
                      options.failed_node_count)
    violations = []
    try:
        with check_promise(Promise.RECOVERY):
            run_recorder_command(volumes, "load")
            run_episodes(nemesis, workloads, options)
            if nemesis.counts["damaged_page_count"] or nemesis.counts["damaged_block_count"]:
                scrub_damaged_node(cluster)
            read_without_each_node(cluster, volumes, workloads, options)
            for volume in volumes:
                volume.stop_recorder()
            stop_cluster(cluster)
    except Violation as violation:
        traceback.print_exc()
        print_cluster_state(cluster, volumes)
        # A command may time out on a dead process before the next check of the processes.
        violations += [Violation(Promise.RECOVERY, description).to_json()
                       for process in cluster.processes if (description := process.describe_exit())]
        violations.append(violation.to_json())
    statistics, history_violations = finish_volumes(volumes)
    # A violation in a history also fails the next command to its recorder.
    violations = history_violations or violations
    violations += map(Violation.to_json, check_longest_request(statistics, options.repair_delay))
    if not violations:
        cluster.run_dev("down", "--delete")
    return {"violations": violations, "fault_count": nemesis.fault_counts.total(), **statistics,
            "copy_check_count": sum(workload.check_count for workload in workloads),
            "group_check_count": groups.check_count, **backup_counts,
            **nemesis.counts, "faults": dict(nemesis.fault_counts.most_common()),
            "snapshot_operations": sum((workload.operation_counts for workload in workloads),
                                       collections.Counter())}


def main():
    options = parse_options()
    options.directory = options.directory.resolve()
    options.directory.mkdir(parents=True)
    try:
        with contextlib.ExitStack() as exit_stack:
            result = run_faults(options, exit_stack)
        (options.directory / "result.json").write_text(json.dumps(result))
        print(json.dumps(result), flush=True)
        if not result["violations"]:
            return
    except Exception:
        traceback.print_exc()
    # Does not wait for the background commands. Every child ends with this process.
    os._exit(1)


if __name__ == "__main__":
    main()
