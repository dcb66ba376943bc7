#!/usr/bin/python3
"""Overloads a real cluster, and checks P3 to P6 against what its clients saw.

    tests/faults/run_load.py --directory /tmp/load

The devices have 1/33 of the IOPS of the `nvme` profile, and the p99 budget is 33 times the premium
tier's, so that 4 CPUs suffice. Prints each figure as a ratio to its bound, and at the
end DIR/result.json. The directory keeps the records.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import math
import mmap
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import check_load
from check_load import Figure
from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import KIB, MIB, TIMEOUT_SECONDS, DevCluster
from nemesis import log_event
from promises import Promise, Violation
from record_load import Load
from workload import SCRIPT_DIRECTORY, start_child

STRIPE_COUNT = 6
SHARD_IOPS = 6000
# Admission would book a larger store's map misses, and so less than SHARD_IOPS.
STORE_SIZE = 'size = "1GiB"\n'
PROFILE = """[profile]
read_latency = "2ms"
write_latency = "2ms"
channels = 12
bandwidth = "80MiB"
"""
BUDGET_SECONDS = 0.033
TIER = f"""[[tiers]]
name = "slowed"
reservation_iops = 0
limit_iops = 1_000_000
limit_bandwidth = "1GiB"
weight = 1
p99_budget = "{BUDGET_SECONDS}s"
"""
RECOVERY_RESERVATION_SHARE, RECOVERY_LIMIT_SHARE = 0.05, 0.25
VICTIM_RESERVATION_IOPS = 450
CAP_IOPS = 1000
CAP_BYTES_PER_SECOND = 8 * MIB
# docs/reference/limits.md: a volume's 64 MiB, as much again for their ciphertext, and the buffers.
AGENT_GROWTH_BYTES_MAX = 160 * MIB
# A second that ends in a failover may fall short of a reservation.
FAILOVER_SECONDS = 0.2
SAMPLE_INTERVAL_SECONDS = 0.02
INTERFACES = "native", "nbd"
PHASE_NAMES = ["victims_alone", "caps", "overload", "reservations", "idle_rebuild",
               "loaded_rebuild", "overload_during_rebuild"]


@dataclasses.dataclass
class Volume:
    name: str
    size_bytes: int
    reservation_iops: int
    uri: str | None

    def make_load(self, **fields):
        return Load(self.name, self.size_bytes, self.uri, **fields)


def count_data_blocks(store_path):
    """Counts the blocks that end like ciphertext. Metadata ends with zeros or a small sequence."""
    with store_path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        last_bytes = zip(data[BLOCK_BYTES - 1::BLOCK_BYTES], data[BLOCK_BYTES - 2::BLOCK_BYTES])
        return sum(first > 0 or second > 15 for first, second in last_bytes)


class LoadRun:
    def __init__(self, cluster, options):
        self.cluster = cluster
        self.options = options
        self.counts = {}
        self.failed_nodes = range(options.copies - 1)
        self.figures = {}
        self.violations = []
        self.records = {}  # Of the last phase, by volume name.
        self.is_machine_idle = True

    def create_volume(self, name, interface, size_bytes=3 * MIB, reservation_iops=0, **options):
        """Writes all of it, because a read of an unwritten block touches no device."""
        name = f"{name}-{interface}"
        self.cluster.create_volume(name, size_bytes, tier="slowed", stripes=STRIPE_COUNT,
                                   reservation_iops=reservation_iops, copies=self.options.copies,
                                   **options)
        uri = self.cluster.attach_volume(name)
        CheckedDisk(uri).fill_volume()
        if interface == "native":
            self.cluster.detach_volume(name)
        return Volume(name, size_bytes, reservation_iops, uri if interface == "nbd" else None)

    def create_volumes(self):
        self.victims = {
            interface: [self.create_volume(f"victim{index}", interface,
                                           reservation_iops=VICTIM_RESERVATION_IOPS)
                        for index in range(4)] for interface in INTERFACES}
        self.capped = {
            interface: [
                self.create_volume("iops", interface, limit_iops=CAP_IOPS),
                self.create_volume("bytes", interface, limit_bandwidth=CAP_BYTES_PER_SECOND)]
            for interface in INTERFACES}
        self.aggressors = {
            interface: [self.create_volume(name, interface, 6 * MIB, weight=1000)
                        for name in ("deep", "bulk")] for interface in INTERFACES}
        self.fillers = [*self.book_remainder(VICTIM_RESERVATION_IOPS), *self.book_remainder(100)]
        self.cluster.wait_until_healthy()

    def book_remainder(self, reservation_iops):
        """Yields volumes until admission refuses one."""
        try:
            for index in itertools.count():
                yield self.create_volume(f"filler{reservation_iops}-{index}", "native",
                                         reservation_iops=reservation_iops)
        except AssertionError as error:
            if "insufficient capacity" not in str(error):
                raise

    def start_recorder(self, directory, loads):
        seed_field = {"seed": f"{self.options.seed}/{directory.name}"}
        return start_child(
            sys.executable, SCRIPT_DIRECTORY / "record_load.py", directory,
            json.dumps([dataclasses.asdict(load) | seed_field for load in loads]),
            stdin=subprocess.PIPE, env=os.environ | {"KEEL_CONFIG": str(self.cluster.config_path)})

    @contextlib.contextmanager
    def run_phase(self, name, seconds, *process_loads):
        """Each list of loads gets a recorder process. The block runs during the load."""
        log_event("phase:", name)
        directory = self.options.directory / name
        directory.mkdir()
        recorders = [self.start_recorder(directory, loads) for loads in process_loads]
        assert all(recorder.stdout.readline() for recorder in recorders), "a recorder has failed"
        start_time = time.monotonic()
        for recorder in recorders:
            print(start_time, start_time + seconds, file=recorder.stdin, flush=True)
        yield
        assert not any(recorder.wait(TIMEOUT_SECONDS) for recorder in recorders)
        self.records = {path.stem: check_load.read_records(path) for path in directory.iterdir()}
        for volume_name, records in self.records.items():
            if errors := {record.result for record in records} - {"ok", "busy", "pending"}:
                self.add_violation(Promise.NO_ERRORS, f"{name}: {volume_name} returned {errors}")

    def add_violation(self, promise, message):
        self.violations.append(Violation(promise, message).to_json())

    def judge(self, promise, count_name, subject, figure):
        log_event(f"  {figure.ratio:8.3f}  {promise.name}, {subject} ({figure.evidence_count})")
        self.figures[f"{promise.name}, {subject}"] = round(min(figure.ratio, 1e9), 3)
        # The least evidence counts, so one subject without any leaves the promise unchecked.
        self.counts[count_name] = min(self.counts.get(count_name, math.inf), figure.evidence_count)
        if figure.ratio > 1:
            self.add_violation(promise, f"{subject}: {figure.ratio:.3f} times the bound")

    def list_victim_loads(self, read_share):
        """Two volumes of each interface are steady, one bursts, and one mixes in large requests."""
        rate = 0.8 * VICTIM_RESERVATION_IOPS
        sizes = [4 * KIB] * 56 + [8 * KIB] * 4 + [16 * KIB] * 3 + [128 * KIB]
        variants = [{"rate": rate}, {"rate": rate}, {"rate": rate, "burst_size": 64},
                    {"rate": 0.35 * VICTIM_RESERVATION_IOPS, "request_sizes": sizes}]
        return [[volume.make_load(read_share=read_share, **variant)
                 for volume, variant in zip(volumes, variants)]
                for volumes in self.victims.values()]

    def list_aggressor_loads(self, read_share):
        return [[deep.make_load(depth=256, read_share=read_share),
                 bulk.make_load(depth=16, request_sizes=[MIB], read_share=read_share)]
                for deep, bulk in self.aggressors.values()]

    def pool_victim_records(self, interface):
        return [record for volume in self.victims[interface]
                for record in self.records[volume.name]]

    def check_caps(self):
        """After the stall, a whole queue of requests completes at once."""
        with self.run_phase("caps", 6, *(
                [iops.make_load(depth=256), bandwidth.make_load(depth=64, request_sizes=[32 * KIB])]
                for iops, bandwidth in self.capped.values())):
            time.sleep(2)
            for command in "pause", "resume":
                for node_index in range(self.options.node_count):
                    self.cluster.run_dev(command, node_index)
                time.sleep(0.3)
        for iops, bandwidth in self.capped.values():
            for volume, limits in [(iops, (CAP_IOPS, math.inf)),
                                   (bandwidth, (math.inf, CAP_BYTES_PER_SECOND))]:
                ratio, count = check_load.check_caps(self.records[volume.name], *limits)
                # A volume that stays far below its cap shows nothing.
                self.judge(Promise.CAPS, "capped_request_count", volume.name,
                           Figure(ratio, count if ratio > 0.9 else 0))

    def check_victims_alone(self):
        """If they miss their budget even so, other programs delay this machine's threads."""
        capped = self.capped["native"][0]
        with self.run_phase("victims_alone", 8, *self.list_victim_loads(0.5),
                            [capped.make_load(rate=2 * CAP_IOPS)]):
            pass
        self.judge(Promise.BUSY_REPLIES, "busy_count", "at twice a cap",
                   check_load.check_busy_replies(self.records[capped.name]))
        p99_seconds = max(check_load.get_worst_p99(self.pool_victim_records(interface))
                          for interface in INTERFACES)
        log_event(f"  {p99_seconds / BUDGET_SECONDS:8.3f}  the victims' p99 without aggressors")
        self.is_machine_idle = p99_seconds <= BUDGET_SECONDS

    def judge_victims(self, count_name, condition):
        for interface in INTERFACES if self.is_machine_idle else []:
            figure = check_load.check_latency(self.pool_victim_records(interface), BUDGET_SECONDS)
            self.judge(Promise.TAIL_LATENCY, count_name, f"{interface} {condition}", figure)

    def get_agent_peak_bytes(self):
        status = Path(f"/proc/{self.cluster.get_processes()['agent']['pid']}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * KIB

    def check_overload(self):
        peak_bytes = self.get_agent_peak_bytes()
        native_loads, nbd_loads = self.list_aggressor_loads(0.7)
        open_loop, flood = native_loads[0], nbd_loads[1]
        open_loop.depth, open_loop.rate = None, SHARD_IOPS
        flood.depth, flood.read_share = 1024, 0
        with self.run_phase("overload", 36, *self.list_victim_loads(0.7), native_loads, nbd_loads):
            pass
        self.judge_victims("latency_sample_count", "at 70% reads")
        self.judge(Promise.BUSY_REPLIES, "busy_count", "on saturated shards",
                   check_load.check_busy_replies(self.records[open_loop.volume]))
        self.judge(Promise.BOUNDED_MEMORY, "backlog_request_count", "with 1 GiB of writes", Figure(
            (self.get_agent_peak_bytes() - peak_bytes) / AGENT_GROWTH_BYTES_MAX,
            sum(record.result == "pending" for record in self.records[flood.volume])))

    def check_reservations(self):
        """One volume sends all its requests to one stripe."""
        groups = [*self.victims.values(), self.fillers]
        skewed = groups[0][0]
        with self.run_phase("reservations", 16, *self.list_aggressor_loads(0.5), *(
                [volume.make_load(depth=32, chunk_stride=STRIPE_COUNT if volume is skewed else 1)
                 for volume in volumes] for volumes in groups)):
            time.sleep(8)
            kill_time = time.monotonic()
            for node_index in self.failed_nodes:
                self.cluster.run_dev("kill", node_index)
            failover_time = time.monotonic() + FAILOVER_SECONDS
        for node_index in self.failed_nodes:
            self.cluster.run_dev("start", node_index)
        for count_name, condition, excused_period in [
                ("reserved_window_count", "all nodes", (kill_time, math.inf)),
                ("degraded_window_count", "nodes down", (0, failover_time))]:
            figures = [check_load.check_reservation(
                self.records[volume.name], volume.reservation_iops, [excused_period])
                for volumes in groups for volume in volumes]
            self.judge(Promise.RESERVATIONS, count_name, f"the worst with {condition}", Figure(
                max(figure.ratio for figure in figures),
                min(figure.evidence_count for figure in figures)))

    def sample_rebuild(self, node_name, seconds):
        """Wipes a node, and repeatedly counts the blocks in its store file."""
        self.cluster.wipe_node(node_name)
        path = self.cluster.get_store_path(node_name)
        samples = []
        end_time = time.monotonic() + seconds
        while (start_time := time.monotonic()) < end_time:
            block_count = count_data_blocks(path)
            samples.append((start_time, time.monotonic(), block_count))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        return samples

    def check_idle_rebuild(self):
        log_event("phase: idle_rebuild")
        self.judge(Promise.RECOVERY_BUDGET, "idle_rebuild_block_count", "its limit",
                   check_load.check_recovery_limit(self.sample_rebuild("node-1", 8),
                                                   RECOVERY_LIMIT_SHARE * SHARD_IOPS))

    def check_loaded_rebuild(self):
        """The aggressors only read, so that every new block in the store is the rebuild's."""
        with self.run_phase("loaded_rebuild", 12, *self.list_aggressor_loads(1)):
            samples = self.sample_rebuild("node-2", 10)
        self.judge(Promise.RECOVERY_BUDGET, "loaded_rebuild_block_count", "its reservation",
                   check_load.check_recovery_reservation(
                       samples, RECOVERY_RESERVATION_SHARE * SHARD_IOPS))

    def check_overload_during_rebuild(self):
        for node_index in self.failed_nodes:
            self.cluster.wipe_node(f"node-{node_index}")
        with self.run_phase("overload_during_rebuild", 36, *self.list_victim_loads(0.3),
                            *self.list_aggressor_loads(0.3)):
            pass
        self.judge_victims("rebuild_latency_sample_count", "at 30% reads during a rebuild")

    def run_checks(self):
        self.create_volumes()
        for phase_name in self.options.phase or PHASE_NAMES:
            getattr(self, f"check_{phase_name}")()
            self.cluster.wait_until_healthy()
        return {"violations": self.violations, **self.counts, "figures": self.figures}


def start_cluster(cluster, options):
    cluster.run_dev("up", "--media=ram", "--device-profile=nvme", "--polling=block",
                    f"--nodes={options.node_count}", "--capacity-iops-min=0",
                    f"--qos-algorithm={options.qos_algorithm}", f"--network={options.network}")
    cluster.reconfigure_process("controller-0", last_lines=TIER)
    for node_index in range(options.node_count):
        cluster.reconfigure_process(f"node-{node_index}", last_lines=STORE_SIZE + PROFILE)
    cluster.run_keel("cluster", "recovery", "--limit-min=0")  # `keel dev` raises the default.
    capacity_iops = cluster.query_json("cluster", "status")["capacity_iops"]
    assert capacity_iops == options.node_count * SHARD_IOPS, f"the shards report {capacity_iops=}"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="a path that does not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--phase", choices=PHASE_NAMES, action="append", metavar="NAME",
                        help="runs only this one of %(choices)s; may be repeated")
    parser.add_argument("--qos-algorithm", default="keel",
                        help="a weaker scheduler, such as fifo, shows that the checks can fail")
    parser.add_argument("--network", choices=["udp", "xdp"], default="udp", help="xdp needs root")
    parser.add_argument("--copies", type=int, choices=[2, 3], default=2,
                        help="3 takes five nodes in place of three, and they fail in pairs")
    options = parser.parse_args()
    options.node_count = 2 * options.copies - 1
    options.directory = options.directory.resolve()
    options.directory.mkdir(parents=True)
    cluster = DevCluster(options.directory / "cluster")
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.run_dev, "down", "--delete")
        start_cluster(cluster, options)
        result = LoadRun(cluster, options).run_checks()
    (options.directory / "result.json").write_text(json.dumps(result))
    print(json.dumps(result))
    sys.exit(1 if result["violations"] else 0)


if __name__ == "__main__":
    main()
