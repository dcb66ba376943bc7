"""Sequences of faults that random ones do not produce. Each function takes the Nemesis, starts with
a healthy cluster under load, and ends with every process running and every volume attached.
"""

import contextlib
import json
import re
import shutil
import struct
import time

import nbd

from checked_disk import BLOCK_BYTES, CheckedDisk
from fault_cluster import read_config, replace_in_config
from harness import GIB, MIB, read_url, wait_until
from image_episode import publish_image_during_faults
from nemesis import apply_to_processes, log_event
from promises import Promise, check_promise
from workload import run_recorder_command

HOLDER_TIMEOUT_SECONDS = 30  # The controllers' default.
PAIR_FAULT_KINDS = "kill", "pause", "isolate"


@contextlib.contextmanager
def suspend_snapshots(nemesis):
    with contextlib.ExitStack() as stack:
        for workload in nemesis.snapshot_workloads:
            stack.enter_context(workload.operation_lock)
        yield


def run_commands(nemesis, *commands):
    for command in commands:
        run_recorder_command(nemesis.volumes, command)


def kill_all_nodes_but_one(nemesis):
    nodes = nemesis.cluster.nodes
    # Requests that wait from before would fill the clients' queues.
    run_commands(nemesis, "idle")
    restart_nodes = nemesis.kill_processes(
        "kill_all_nodes_but_one", nemesis.choose_targets(nodes, len(nodes) - 1))
    run_commands(nemesis, "begin outage", "load")
    time.sleep(3)
    run_commands(nemesis, "end outage")
    restart_nodes()


def cut_off_all_but_too_few_nodes(nemesis):
    """One node fewer than the volumes have copies stays connected. This also fails if the
    partitions drop no packets.
    """
    cluster = nemesis.cluster
    run_commands(nemesis, "idle")
    nodes = nemesis.choose_targets(cluster.nodes, len(cluster.nodes) - nemesis.failed_node_count)
    heal_partition = nemesis.partition("cut_off_nodes", nodes, cluster.processes)
    run_commands(nemesis, "begin outage", "load")
    time.sleep(3)
    run_commands(nemesis, "end outage")
    heal_partition()


def choose_replica_pair(nemesis):
    """Returns the nodes of a stripe's first two replicas. Two copies survive most other pairs."""
    names = nemesis.cluster.get_stripe_nodes(nemesis.generator.choice(nemesis.volumes).name)[:2]
    return nemesis.choose_targets([node for node in nemesis.cluster.nodes if node.name in names], 2)


def fail_node_pair(nemesis, kind):
    """Two nodes are killed, paused or isolated together, while all data is read."""
    cluster = nemesis.cluster
    nodes = choose_replica_pair(nemesis)
    inject_fault = {"kill": nemesis.kill_processes, "pause": nemesis.pause_processes,
                    "isolate": lambda *arguments: nemesis.partition(*arguments, cluster.processes)}
    end_fault = inject_fault[kind](f"{kind}_pair", nodes)
    nemesis.check_progress()
    run_commands(nemesis, "scan")
    nemesis.hold_faults()
    end_fault()


def fail_node_pairs(nemesis):
    """Needs three copies. The wipe comes first, so that the later reads depend on the rebuild."""
    with check_promise(Promise.NODE_PAIRS):
        nodes = choose_replica_pair(nemesis)
        with nemesis.expect_new_stores(*nodes):
            nemesis.wipe_nodes(*nodes)
            nemesis.check_progress()
            run_commands(nemesis, "scan")
        nemesis.counts["wipe_pair_count"] += 1
        for kind in PAIR_FAULT_KINDS:
            nemesis.finish_phase()
            fail_node_pair(nemesis, kind)
            nemesis.counts[f"{kind}_pair_count"] += 1


def convert_volumes(nemesis, copy_count):
    """Faults overlap the conversions, and every second one is reversed for a moment."""
    def convert_volume(volume, copy_counts):
        for count in copy_counts:
            nemesis.repeat_keel("volume", "update", volume.name, f"--copies={count}")
            time.sleep(0.3)
        nemesis.repeat_keel("volume", "update", volume.name, f"--copies={copy_count}", "--wait=30")
        record = json.loads(nemesis.cluster.repeat_keel("volume", "show", volume.name, "--json"))
        assert record["copy_count"] == copy_count, record

    for index, volume in enumerate(nemesis.volumes):
        nemesis.count_fault("convert_volume", volume.name, f"--copies={copy_count}")
        nemesis.commands.append(nemesis.executor.submit(
            convert_volume, volume, [copy_count, 5 - copy_count] * (index % 2)))
    nemesis.run_overlapping_faults(3)
    nemesis.finish_phase()
    nemesis.counts["conversion_count"] += len(nemesis.volumes)


def convert_during_faults(nemesis):
    """Needs two copies and six nodes. With their third copy, the volumes serve without a pair."""
    with check_promise(Promise.CONVERSIONS):
        convert_volumes(nemesis, 3)
        fail_node_pair(nemesis, nemesis.generator.choice(PAIR_FAULT_KINDS))
        # The pair still recovers.
        nemesis.busy_targets.clear()
        convert_volumes(nemesis, 2)


def take_over_during_faults(nemesis):
    for _ in nemesis.volumes:
        nemesis.force_takeover()
    nemesis.run_overlapping_faults(2)


def take_over_without_nodes(nemesis):
    """The takeovers must finish while as many nodes as the volumes tolerate are still away."""
    endings = nemesis.fail_nodes()
    time.sleep(nemesis.generator.choice([0, 0.05, 1]))
    for _ in nemesis.volumes:
        nemesis.force_takeover()
    with check_promise(Promise.FAILOVER):
        for command in nemesis.commands:
            command.result()
    nemesis.check_failover()
    run_commands(nemesis, "scan")
    for end_fault in endings:
        end_fault()


def unassign_during_faults(nemesis):
    """Half of the volumes move, so that later episodes unassign a fenced host."""
    for _ in nemesis.volumes[::2]:
        nemesis.unassign_host()
        nemesis.force_takeover()
    nemesis.run_overlapping_faults(2)


def drain_and_replace_disk(nemesis):
    """Other faults overlap the drain. Once it has finished, the disk's contents are discarded."""
    cluster = nemesis.cluster
    nemesis.choose_targets(["drain"])
    node, shard_index = nemesis.choose_disk()
    shard_flag = f"--shard={shard_index}"
    nemesis.count_fault("drain_and_replace_disk", node, shard_flag)
    nemesis.repeat_keel("node", "drain", node, shard_flag)
    nemesis.run_overlapping_faults(2)
    nemesis.repeat_keel("node", "drain", node, shard_flag, "--wait=30")
    store_id = json.loads(cluster.repeat_keel("node", "show", node, "--json"))[
        "stores"][shard_index]["heartbeat"]["store_id"]
    for volume in nemesis.volumes:
        output = cluster.repeat_keel("volume", "show", volume.name, "--json")
        with check_promise(Promise.DRAINS):
            assert all(member["store_id"] != store_id for stripe in json.loads(output)["stripes"]
                       for member in stripe["members"]), f"{volume.name} is on a drained disk"
    node.stop()
    cluster.list_store_paths(node)[shard_index].unlink()
    cluster.run_keel("node", "format", "--config", cluster.get_config_path(node.name), shard_flag)
    node.start()
    nemesis.repeat_keel("node", "activate", node, shard_flag)
    nemesis.counts["replaced_disk_count"] += 1


def wipe_node_while_degraded(nemesis):
    """The last writes of some stripes then exist only on their witness."""
    with suspend_snapshots(nemesis):
        restart_nodes = nemesis.kill_node(nemesis.failed_node_count)
        nemesis.check_failover()
        nodes = nemesis.choose_targets(nemesis.cluster.nodes, nemesis.failed_node_count)
        with nemesis.expect_new_stores(*nodes):
            nemesis.wipe_nodes(*nodes)
            restart_nodes()


def kill_clients_with_queued_writes(nemesis):
    """A restarted agent queues requests until it has the lease, which the paused controllers delay.

    No snapshot is taken meanwhile, because nothing orders it with the writes of a dead client.
    """
    cluster = nemesis.cluster
    with suspend_snapshots(nemesis):
        resume_controllers = nemesis.pause_processes("pause_group", cluster.controllers)
        nemesis.kill_processes("kill_agent", cluster.agents)()
        for _ in range(3):
            time.sleep(1)
            nemesis.count_fault("kill_clients")
            run_commands(nemesis, "disconnect")
        time.sleep(1)
        # Further writes would hide the late ones.
        run_commands(nemesis, "unload")
        resume_controllers()
        run_commands(nemesis, "idle", "scan", "load")


def wait_for_service(node):
    """Gives up after 5 s, because a controller may refuse the node."""
    deadline = time.monotonic() + 5
    while not (is_serving := node.has_logged("serving a store")) and time.monotonic() < deadline:
        time.sleep(0.01)
    log_event("    ", node, "serves" if is_serving else "does not serve")


def start_node_and_copy(nemesis, node):
    """Returns the copy. The first heartbeats of both processes arrive together."""
    node.stop()
    copy = nemesis.cluster.copy_node(node)
    resume_controllers = nemesis.pause_processes("pause_group", nemesis.cluster.controllers)
    apply_to_processes("start", [node, copy])
    wait_until(lambda: all(process.has_logged("opened the stores") for process in (node, copy)),
               f"{node} and its copy have opened their stores")
    resume_controllers()
    wait_for_service(node)
    node.pause()
    return copy


def start_copy_of_paused_node(nemesis, node):
    """Returns the copy."""
    node.pause()
    copy = nemesis.cluster.copy_node(node)
    copy.start()
    return copy


def serve_from_copied_store(nemesis):
    """A copy of a node gets time to serve while the original is paused, but none to record further
    generations. It is discarded once no holder remembers it.
    """
    cluster = nemesis.cluster
    node, = nemesis.choose_targets(cluster.nodes)
    with suspend_snapshots(nemesis):
        # Writes during the failover would tell the witness that the original is stale.
        run_commands(nemesis, "idle")
        start_copy = [start_copy_of_paused_node, start_node_and_copy][
            nemesis.counts["episode_count"] % 2]
        nemesis.count_fault(start_copy.__name__, node)
        copy = start_copy(nemesis, node)
        wait_for_service(copy)
        cluster.network.drop_packets("copy", [(copy, other) for other in cluster.controllers])
        for command in "load", "idle":
            time.sleep(2)
            run_commands(nemesis, command)
        for volume in nemesis.volumes:
            nemesis.detach_volume(volume)
        copy.stop()
        shutil.rmtree(copy.directory)
        restart_node = nemesis.kill_node()
        cluster.network.restore_packets("copy")
        node.resume()

        # The copy may have been the one that served, so these may wait for the killed node.
        def attach_and_scan(volume):
            nemesis.attach_volume(volume, volume.holder, is_forced=False)
            run_recorder_command([volume], "scan")
        scans = nemesis.executor.map(attach_and_scan, nemesis.volumes)
        time.sleep(3)
        restart_node()
        list(scans)
        # If the copy was accepted, its deletion is the loss of a disk, which needs an operator.
        if node.has_logged("the store is quarantined"):
            nemesis.wipe_nodes(node)
    run_commands(nemesis, "load")


def restart_nodes_without_disks(nemesis):
    """A rolling restart, which goes on while the cluster reports itself healthy. Each node finds an
    empty directory in place of its disk, until all disks are mounted again.
    """
    cluster = nemesis.cluster
    mount_points = {}
    for node in nemesis.choose_targets(cluster.nodes, len(cluster.nodes)):
        nemesis.count_fault("restart_node_without_disk", node)
        node.stop()
        mount_points[node] = cluster.list_store_paths(node)[0].parent
        mount_points[node].rename(mount_points[node].with_suffix(".disk"))
        mount_points[node].mkdir()
        node.start()
        nemesis.check_failover()
        time.sleep(2)
        if cluster.try_keel("cluster", "status", "--wait-healthy=15").returncode != 0:
            break
    log_event("     mount the disks of", *mount_points)
    for node, mount_point in mount_points.items():
        node.stop()
        shutil.rmtree(mount_point)
        mount_point.with_suffix(".disk").rename(mount_point)
        node.start()


def list_leaf_page_offsets(store_path):
    """Finds used and free blocks that look like a well-filled leaf of docs/design/store.md."""
    data = store_path.read_bytes()
    block_count = len(data) // BLOCK_BYTES

    def is_leaf_page(block):
        entries = list(struct.iter_unpack("<IIQ", block))
        return (all(address < block_count for address, _, _ in entries)
                and sum(all(entry) for entry in entries) >= 128)
    return [offset for offset in range(0, len(data), BLOCK_BYTES)
            if is_leaf_page(data[offset:offset + BLOCK_BYTES])]


def list_data_block_offsets(store_path):
    """Finds every eighth block that looks like ciphertext. Metadata has many more zeros."""
    data = store_path.read_bytes()
    return [offset for offset in range(0, len(data), BLOCK_BYTES)
            if data.count(0, offset, offset + BLOCK_BYTES) < 64][::8]


def flip_bits(nemesis, fault_name, list_offsets):
    """Damages half of the blocks that `list_offsets` finds in a store, and returns their count."""
    cluster = nemesis.cluster
    node = cluster.nodes[0]  # A second node's damage could meet pages that nobody has read yet.
    store_ids = nemesis.get_store_ids(node)
    node.stop()
    path = cluster.list_store_paths(node)[0]
    offsets = list_offsets(path)[nemesis.generator.randrange(2)::2]
    nemesis.count_fault(fault_name, node, len(offsets))
    with path.open("r+b") as store_file:
        for offset in offsets:
            store_file.seek(offset)
            byte, = store_file.peek(1)[:1]
            store_file.write(bytes([byte ^ 1]))
    node.start()
    run_commands(nemesis, "probe", "scan")
    time.sleep(3)  # A checkpoint reads the pages of the blocks that were written.
    cluster.wait_until_healthy()
    with check_promise(Promise.CONFINED_DAMAGE):
        assert nemesis.get_store_ids(node) == store_ids, f"{node} has discarded a store"
    return len(offsets)


def damage_map_pages(nemesis):
    nemesis.counts["damaged_page_count"] += flip_bits(
        nemesis, "damage_map_pages", list_leaf_page_offsets)


def damage_data_blocks(nemesis):
    with suspend_snapshots(nemesis):
        # Corruption of the writes since the last checkpoint cannot be told from a torn write.
        run_commands(nemesis, "idle")
        time.sleep(3)
        nemesis.counts["damaged_block_count"] += flip_bits(
            nemesis, "damage_data_blocks", list_data_block_offsets)
    run_commands(nemesis, "load")
    time.sleep(2)


def scrub_damaged_node(cluster):
    """Finds the damaged blocks that nobody has read. Until then, the stop of another node would be
    a second fault.
    """
    node = cluster.nodes[0]
    node.stop()
    replace_in_config(node.directory, r"\A", "scrub_interval = '2s'\n")
    node.start()
    wait_until(lambda: node.has_logged("serving a store"), f"{node} serves")
    url = f"http://{read_config(node.directory)['metrics_listen']}/metrics"

    def has_completed_pass():
        counts = re.findall(r"^keel_shard_scrub_passes_total\S* (\d+)", read_url(url), re.M)
        return counts and min(map(int, counts)) >= 2  # The first began before the restart.
    wait_until(has_completed_pass, f"{node} has scrubbed its stores")


def has_space_for(operation, *arguments):
    try:
        operation(*arguments)
    except nbd.Error as error:
        assert error.errno == "ENOSPC", error
        return False
    return True


def trim_full_stores(nemesis):
    """A neighbor fills the stores, and then alternates between snapshots and scattered trims."""
    cluster = nemesis.cluster
    with suspend_snapshots(nemesis), check_promise(Promise.FULL_STORES):
        nemesis.count_fault("fill_stores")
        run_commands(nemesis, "begin full")
        cluster.create_volume("filler", "512MiB", stripes=len(cluster.nodes))
        disk = CheckedDisk(cluster.attach_volume("filler"))
        end_offset = 0
        while has_space_for(disk.write_range, end_offset, 4 * MIB):
            end_offset += 4 * MIB
        del disk.expected_data[end_offset:]  # A part of the failed write may have been stored.
        nemesis.repeat_keel("volume", "resize", "filler", "--size=4GiB", "--wait=30")
        disk.connect(cluster.attach_volume("filler"))
        for index in range(3):
            nemesis.repeat_keel("snapshot", "create", f"filler@{index}")
            # Each of these trims needs a map page.
            cookies = {offset: disk.handle.aio_trim(BLOCK_BYTES, offset)
                       for offset in range(index * BLOCK_BYTES, 4 * GIB, MIB)}
            for offset, cookie in cookies.items():
                if has_space_for(disk.wait_for_request, cookie) and offset < end_offset:
                    disk.expected_data[offset:offset + BLOCK_BYTES] = bytes(BLOCK_BYTES)
                nemesis.counts["full_trim_count"] += 1
        disk.verify_volume()
        run_commands(nemesis, "idle", "scan")
        disk.handle.shutdown()
        nemesis.repeat_keel("volume", "detach", "filler")
        nemesis.repeat_keel("volume", "delete", "filler", "--with-snapshots")
        run_commands(nemesis, "fill", "end full", "load")


def drain_node_without_holder(nemesis):
    """The agents still reach the nodes, but no controller, for longer than holder_timeout."""
    cluster = nemesis.cluster
    node, = nemesis.choose_targets(cluster.nodes)
    heal_partition = nemesis.partition("cut_agents_off", cluster.agents, cluster.controllers)
    nemesis.repeat_keel("node", "drain", node)
    time.sleep(HOLDER_TIMEOUT_SECONDS + 5)
    nemesis.check_progress()
    heal_partition()
    nemesis.repeat_keel("node", "drain", node, "--wait=30")
    nemesis.repeat_keel("node", "activate", node)


def migrate_under_faults(nemesis):
    """Both hosts get requests, so each lease passes back and forth all the time."""
    cluster = nemesis.cluster
    run_commands(nemesis, "idle", "begin migration")
    for volume in nemesis.volumes:
        nemesis.count_fault("migrate_volume", volume.name)
        cluster.attach_volume(volume.name, "--standby", host=1 - volume.holder)
    run_commands(nemesis, "load")
    for inject_fault in [lambda: nemesis.kill_node(nemesis.failed_node_count),
                         lambda: nemesis.pause_processes("pause_group", cluster.controllers)]:
        time.sleep(2)
        end_fault = inject_fault()
        time.sleep(4)
        end_fault()
    run_commands(nemesis, "probe", "idle", "end migration")
    for volume in nemesis.volumes:
        nemesis.attach_volume(volume, 1 - volume.holder, is_forced=False)
    run_commands(nemesis, "load")


DIRECTED_EPISODES = {episode.__name__: episode for episode in [
    migrate_under_faults, drain_node_without_holder, trim_full_stores, restart_nodes_without_disks,
    serve_from_copied_store, damage_map_pages, kill_clients_with_queued_writes,
    wipe_node_while_degraded, kill_all_nodes_but_one, take_over_during_faults,
    damage_data_blocks, unassign_during_faults, drain_and_replace_disk, take_over_without_nodes,
    cut_off_all_but_too_few_nodes, fail_node_pairs, convert_during_faults,
    publish_image_during_faults]}
