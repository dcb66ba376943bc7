"""Injects seeded, overlapping faults, in episodes. Each episode ends with all processes running."""

import collections
import contextlib
import datetime
import functools
import itertools
import json
import random
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import HOST_NAMES
from harness import KIB, run_command, wait_until
from promises import Promise, check_promise
from workload import run_recorder_command


def log_event(*words):
    # One write, so that the lines of several threads do not interleave.
    time_text = datetime.datetime.now().strftime("%H:%M:%S.%f")[:-3]
    print(f"{time_text} {' '.join(map(str, words))}\n", end="", flush=True)


class Nemesis:
    """A fault is a method that returns a function which ends it, or None if nothing is left to do.

    Only the main thread draws random numbers, so a seed fixes the sequence of faults.
    """

    def __init__(self, cluster, volumes, snapshot_workloads, seed, repair_delay_seconds,
                 failed_node_count):
        """The volumes must tolerate the failure of any `failed_node_count` nodes."""
        self.cluster = cluster
        self.volumes = volumes
        self.snapshot_workloads = snapshot_workloads
        self.volume_sizes = {volume["name"]: volume["size_bytes"]
                             for volume in cluster.query_json("volume", "list")}
        self.generator = random.Random(seed)
        self.repair_delay_seconds = repair_delay_seconds
        self.failed_node_count = failed_node_count
        self.fault_counts = collections.Counter()
        self.counts = collections.Counter()  # See Promise.
        self.table_names = (f"partition{index}" for index in itertools.count())
        self.busy_targets = set()  # The processes and volumes that this episode has used.
        # Commands that need the control plane are repeated in the background during the faults.
        self.executor = ThreadPoolExecutor(16)
        self.commands = []
        self.is_healthy = True  # No fault has happened since the last wait_until_healthy.
        self.run_backup_command("backup")
        # Release 0.1.0 disconnects NBD clients without this flag.
        self.detach_flags = ["--force"] * (
            "--force" in cluster.run_keel("volume", "detach", "--help").stdout)

        self.node_faults = {self.kill_node: 6, self.pause_node: 5}
        self.other_faults = {
            self.kill_agent: 3, self.pause_agent: 2, self.kill_control_process: 3,
            self.pause_control_process: 2, self.kill_group: 2, self.pause_group: 1,
            self.force_takeover: 5, self.move_volume: 2, self.drain_node: 2,
            self.maintain_node: 3, self.change_rates: 2, self.grow_volume: 2}
        if cluster.has_assignments:
            self.other_faults |= {self.unassign_host: 2, self.drain_disk: 2}
        if cluster.network:
            self.node_faults[self.isolate_node] = 4
            self.other_faults |= {self.isolate_process: 3, self.cut_links: 4, self.split_cluster: 2}

    def run_episode(self, directed_episode=None):
        """Runs a random episode, or the given function of directed_episodes.py."""
        self.busy_targets.clear()
        kind, = ["directed"] if directed_episode else self.generator.choices(
            ["single", "overlap", "loss", "restore"], [2, 7, 2, 1])
        log_event("episode:", kind)
        if kind == "directed":
            directed_episode(self)
        elif kind == "single":
            self.run_single_fault()
        elif kind == "overlap":
            self.run_overlapping_faults(self.generator.randint(2, 4))
        elif kind == "loss":
            self.run_loss()
        else:
            self.run_restore()
        self.finish_commands()
        self.check_progress()
        # Mostly, the next episode begins while the cluster still recovers.
        if kind in ("directed", "loss", "restore") or self.generator.random() < 0.2:
            self.wait_until_healthy()
            run_recorder_command(self.volumes, "scan")
        self.counts["episode_count"] += 1

    def finish_commands(self):
        self.is_healthy = False
        for command in self.commands:
            command.result()
        self.commands.clear()

    def finish_phase(self):
        """Lets a directed episode begin its next faults in a healthy cluster, on any target."""
        self.finish_commands()
        self.wait_until_healthy()
        self.busy_targets.clear()

    def run_single_fault(self):
        self.wait_until_healthy()
        endings = self.fail_nodes()
        self.check_failover()
        self.hold_faults()
        for end_fault in endings:
            end_fault()

    def fail_nodes(self):
        """Fails as many nodes as the volumes tolerate, and returns the faults' endings."""
        return [self.inject_fault(self.node_faults) for _ in range(self.failed_node_count)]

    def run_overlapping_faults(self, fault_count):
        endings = []
        for _ in range(fault_count):
            endings.append(self.inject_fault(self.node_faults | self.other_faults))
            time.sleep(self.generator.choice([0, 0.01, 0.05, 0.2, 1]))
        self.hold_faults()
        self.generator.shuffle(endings)
        for end_fault in filter(None, endings):
            end_fault()
            time.sleep(self.generator.choice([0, 0, 0.05, 0.5]))

    def run_loss(self):
        """Destroys as many nodes' data as the volumes tolerate, and injects other faults during
        the rebuild.
        """
        self.wait_until_healthy()
        nodes = self.generator.sample(self.cluster.nodes, self.failed_node_count)
        with self.expect_new_stores(*nodes):
            self.inject_fault({self.wipe_nodes: 3, self.roll_back_nodes: 2}, *nodes)
            self.run_overlapping_faults(self.generator.randint(0, 2))

    @contextlib.contextmanager
    def expect_new_stores(self, *nodes):
        old_store_ids = {node: self.get_store_ids(node) for node in nodes}
        yield
        for node, store_ids in old_store_ids.items():
            wait_until(lambda: store_ids.isdisjoint(self.get_store_ids(node) or store_ids),
                       f"{node} has new stores")

    def run_backup_command(self, *arguments):
        self.cluster.run_keel("controller", *arguments, self.cluster.directory / "backup",
                              "--config", self.cluster.get_config_path("controller-0"))

    def run_restore(self):
        with contextlib.ExitStack() as stack:
            clone_count = sum(stack.enter_context(workload.suspend_for_restore())
                              for workload in self.snapshot_workloads)
            self.restore_database(len(self.volumes) + clone_count, uses_logs=any(
                workload.has_predecessor() for workload in self.snapshot_workloads))

    def restore_database(self, attached_volume_count, uses_logs):
        """Replaces the database with the backup from before the first fault."""
        self.count_fault("restore_database", "with logs" if uses_logs else "without logs")
        for controller in self.cluster.controllers:
            controller.stop()
        self.cluster.run_etcdctl("endpoint", "health")
        log_paths = [controller.directory / "audit.log" for controller in self.cluster.controllers]
        self.run_backup_command(
            "restore", "--audit-log", *(log_paths if uses_logs else ["/dev/null"]), "--force")
        apply_to_processes("start", self.cluster.controllers)

        def has_all_claims():
            status = self.cluster.try_keel("cluster", "status", "--json").stdout
            return status and (json.loads(status)["restore"]["claimed_volume_count"]
                               == attached_volume_count)
        wait_until(has_all_claims, "every holder has claimed its lease")
        self.repeat_keel("cluster", "finish-restore")

    def hold_faults(self):
        time.sleep(self.generator.choices(
            [0.05, 0.5, 2.5, self.repair_delay_seconds + 2], [2, 4, 3, 2])[0])

    def inject_fault(self, weights, *arguments):
        fault, = self.generator.choices(list(weights), list(weights.values()))
        return fault(*arguments)

    def count_fault(self, name, *details):
        self.fault_counts[name] += 1
        log_event(f"  {self.fault_counts.total()}. {name}", *details)

    def check_progress(self):
        for process in self.cluster.processes:
            process.check_is_alive()
        run_recorder_command(self.volumes, "probe")

    def check_failover(self):
        with check_promise(Promise.FAILOVER):
            self.check_progress()
        self.counts["failover_check_count"] += 1

    def wait_until_healthy(self):
        if not self.is_healthy:
            start_time = time.monotonic()
            self.cluster.wait_until_healthy()
            log_event(f"healthy after {time.monotonic() - start_time:.1f} s")
        self.is_healthy = True

    def get_node(self, node):
        """Returns what the controller knows, or nothing if none answers."""
        nodes = json.loads(self.cluster.try_keel("node", "list", "--json").stdout or "[]")
        return next((info for info in nodes if info["name"] == node.name), {"stores": []})

    def get_store_ids(self, node):
        return {store["heartbeat"]["store_id"] for store in self.get_node(node)["stores"]}

    def choose_targets(self, candidates, count=1):
        """Returns up to `count` of the candidates that this episode has not used."""
        available = [target for target in candidates if target not in self.busy_targets]
        targets = self.generator.sample(available, min(count, len(available)))
        self.busy_targets.update(targets)
        return targets

    def choose_group(self):
        cluster = self.cluster
        group = self.generator.choice([
            cluster.processes, cluster.nodes, cluster.controllers, cluster.etcd_members,
            cluster.controllers + cluster.etcd_members])
        return self.choose_targets(group, len(group))

    # Signals.

    @contextlib.contextmanager
    def expect_agent_stop(self):
        run_recorder_command(self.volumes, "begin agent_stop")
        with self.cluster.expect_disconnects():
            yield
        run_recorder_command(self.volumes, "end agent_stop")

    def kill_processes(self, name, processes):
        if not processes:
            return None
        is_orderly = self.generator.random() < 0.2 and "etcd" not in " ".join(map(str, processes))
        self.count_fault(name, *processes, *["(SIGTERM)"] * is_orderly)
        has_agent = any(process in self.cluster.agents for process in processes)
        with self.expect_agent_stop() if has_agent else contextlib.nullcontext():
            for process in processes:
                process.stop(signal.SIGTERM if is_orderly else signal.SIGKILL)
        return lambda: apply_to_processes("start", processes)

    def pause_processes(self, name, processes):
        if not processes:
            return None
        self.count_fault(name, *processes)
        for process in processes:
            process.pause()
        return lambda: apply_to_processes("resume", processes)

    def kill_node(self, count=1):
        return self.kill_processes("kill_node", self.choose_targets(self.cluster.nodes, count))

    def pause_node(self):
        return self.pause_processes("pause_node", self.choose_targets(self.cluster.nodes))

    def kill_agent(self):
        return self.kill_processes("kill_agent", self.choose_targets(self.cluster.agents))

    def pause_agent(self):
        return self.pause_processes("pause_agent", self.choose_targets(self.cluster.agents))

    def kill_control_process(self):
        return self.kill_processes("kill_control_process", self.choose_targets(
            self.cluster.controllers + self.cluster.etcd_members))

    def pause_control_process(self):
        return self.pause_processes("pause_control_process", self.choose_targets(
            self.cluster.controllers + self.cluster.etcd_members))

    def kill_group(self):
        return self.kill_processes("kill_group", self.choose_group())

    def pause_group(self):
        return self.pause_processes("pause_group", self.choose_group())

    # Partitions.

    def partition(self, name, side, other_side):
        is_outbound_lost, is_inbound_lost, arrow = self.generator.choice(
            [(True, True, "<->"), (True, True, "<->"), (True, False, "->"), (False, True, "<-")])
        self.count_fault(name, *side, arrow, *other_side)
        pairs = [(first, second) for first in side for second in other_side if first != second]
        table_name = next(self.table_names)
        self.cluster.network.drop_packets(
            table_name, pairs * is_outbound_lost + [pair[::-1] for pair in pairs] * is_inbound_lost)

        def heal_partition():
            log_event("     heal", name)
            self.cluster.network.restore_packets(table_name)
        return heal_partition

    def isolate_node(self):
        return self.partition("isolate_node", [self.generator.choice(self.cluster.nodes)],
                              self.cluster.processes)

    def isolate_process(self):
        cluster = self.cluster
        process = self.generator.choice(
            cluster.agents * 2 + cluster.controllers + cluster.etcd_members)
        return self.partition("isolate_process", [process], cluster.processes)

    def cut_links(self):
        """Separates an agent or a node from some nodes or the controllers only."""
        cluster = self.cluster
        peers = self.generator.sample(cluster.nodes, self.generator.randint(1, 2))
        return self.partition(
            "cut_links", [self.generator.choice(cluster.agents * 2 + cluster.nodes)],
            self.generator.choice([peers, peers, cluster.controllers]))

    def split_cluster(self):
        processes = self.generator.sample(self.cluster.processes, len(self.cluster.processes))
        middle = len(processes) // 2
        return self.partition("split_cluster", processes[:middle], processes[middle:])

    # Loss of data.

    def wipe_nodes(self, *nodes):
        self.count_fault("wipe_node", *nodes)
        apply_to_processes("stop", nodes)
        for node in nodes:
            self.cluster.run_dev("wipe", node)
            self.cluster.list_store_paths(node)[0].parent.mkdir(exist_ok=True)
        apply_to_processes("start", nodes)

    def roll_back_nodes(self, *nodes):
        self.count_fault("roll_back_node", *nodes)
        paths = [path for node in nodes for path in self.cluster.list_store_paths(node)]
        instance_ids = {node: self.get_node(node).get("instance_id") for node in nodes}
        apply_to_processes("stop", nodes)
        for path in paths:
            run_command("cp", path, f"{path}.old")
        apply_to_processes("start", nodes)
        for node, instance_id in instance_ids.items():
            wait_until(lambda: self.get_node(node).get("instance_id") not in (None, instance_id),
                       f"{node} has sent a heartbeat")
        self.cluster.wait_until_healthy()
        self.check_progress()
        apply_to_processes("stop", nodes)
        for path in paths:
            shutil.move(f"{path}.old", path)
        apply_to_processes("start", nodes)

    # Operator commands.

    def repeat_keel(self, *arguments, host=0, final_error=None):
        self.cluster.repeat_keel(*arguments, host=host, final_error=final_error)
        log_event("     done:", *arguments, f"(host {host})")

    def detach_volume(self, volume):
        self.repeat_keel("volume", "detach", volume.name, *self.detach_flags, host=volume.holder,
                         final_error="is not attached")

    def attach_volume(self, volume, host, is_forced):
        run_recorder_command([volume], f"attaching {host}")
        if not is_forced:
            self.detach_volume(volume)
        self.cluster.attach_volume(volume.name, *["--force"] * is_forced, host=host)
        log_event("     attached", volume.name, f"(host {host})")
        run_recorder_command([volume], f"attached {host}")
        volume.holder = host

    def force_takeover(self):
        """The previous holder is not told, and keeps receiving requests."""
        for volume in self.choose_targets(self.volumes):
            host = 1 - volume.holder
            self.count_fault("force_takeover", volume.name, "to", self.cluster.agents[host])
            self.commands.append(self.executor.submit(self.attach_volume, volume, host, True))

    def move_volume(self):
        for volume in self.choose_targets(self.volumes):
            host = self.generator.randrange(2)
            self.count_fault("move_volume", volume.name, "to", self.cluster.agents[host])
            self.commands.append(self.executor.submit(self.attach_volume, volume, host, False))

    def unassign_host(self):
        """The host without the lease may still export the volume, and tries to take it by force."""
        def try_unassign_and_attach(volume, host):
            with self.cluster.assignment_locks[volume.name]:
                result = self.cluster.try_keel("volume", "unassign", volume.name, HOST_NAMES[host])
                if result.returncode != 0:
                    log_event("     cannot unassign", volume.name, "yet:", result.stderr.strip())
                    if snapshot := re.search(r'"(\S+@\S+)" is attached on host', result.stderr):
                        with self.cluster.expect_disconnects():
                            self.cluster.try_keel("snapshot", "detach", snapshot[1], host=host)
                    return False
                log_event("     unassigned", volume.name, f"(host {host})")
                uri = self.cluster.repeat_keel("volume", "attach", volume.name, "--force",
                                               host=host, final_error="is not assigned")
            with check_promise(Promise.ASSIGNMENTS):
                assert not uri, f"{HOST_NAMES[host]} has attached {volume.name} after its unassign"
            self.counts["refused_attach_count"] += 1
            return True

        for volume in self.choose_targets(self.volumes):
            host = 1 - volume.holder
            self.count_fault("unassign_host", volume.name, HOST_NAMES[host])
            self.commands.append(self.executor.submit(
                wait_until, functools.partial(try_unassign_and_attach, volume, host),
                f"{volume.name} is unassigned from {HOST_NAMES[host]}"))

    def change_rates(self):
        volume = self.generator.choice(self.volumes)
        limit_iops = self.generator.choice([500, 5000, 10_000_000])
        flags = [f"--limit-iops={limit_iops}",
                 f"--weight={self.generator.choice(['tier', 1000])}",
                 f"--reservation-iops={self.generator.choice([10, min(limit_iops, 2000)])}"]
        self.count_fault("change_rates", volume.name, *flags)
        self.commands.append(
            self.executor.submit(self.repeat_keel, "volume", "update", volume.name, *flags))

    def grow_volume(self):
        for volume in self.choose_targets(self.volumes):
            self.volume_sizes[volume.name] += self.generator.choice([4, 68, 1024]) * KIB
            size_flag = f"--size={self.volume_sizes[volume.name]}"
            self.count_fault("grow_volume", volume.name, size_flag)
            self.commands.append(
                self.executor.submit(self.repeat_keel, "volume", "resize", volume.name, size_flag))

    def start_drain(self, name, node, *shard_flags):
        def drain_and_activate(wait_flags):
            self.repeat_keel("node", "drain", node, *shard_flags, *wait_flags)
            self.repeat_keel("node", "activate", node, *shard_flags)

        if self.choose_targets(["drain"]):
            self.count_fault(name, node, *shard_flags)
            # Half of the drains are cancelled midway.
            is_complete = self.generator.random() < 0.5
            self.commands.append(
                self.executor.submit(drain_and_activate, ["--wait=30"] * is_complete))

    def drain_node(self):
        self.start_drain("drain_node", self.generator.choice(self.cluster.nodes))

    def choose_disk(self):
        """Returns a node and the index of one of its shards."""
        node = self.generator.choice(self.cluster.nodes)
        return node, self.generator.randrange(len(self.cluster.list_store_paths(node)))

    def drain_disk(self):
        node, shard_index = self.choose_disk()
        self.start_drain("drain_disk", node, f"--shard={shard_index}")

    def maintain_node(self):
        """Other faults may delay the maintenance, or hit the two members that it relies on."""
        nodes = self.choose_targets(["drain"]) and self.choose_targets(self.cluster.nodes)
        if not nodes:
            return None
        self.count_fault("maintain_node", *nodes)
        is_unused = self.cluster.try_keel("node", "maintain", *nodes, "--wait=3").returncode == 0
        restart_node = self.kill_processes("stop_maintained_node", nodes * is_unused)

        def end_maintenance():
            if restart_node:
                restart_node()
            self.commands.append(self.executor.submit(self.repeat_keel, "node", "activate", *nodes))
        return end_maintenance


def apply_to_processes(method_name, processes):
    log_event(f"     {method_name}", *processes)
    for process in processes:
        getattr(process, method_name)()
