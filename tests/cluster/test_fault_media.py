"""Corrupt, slow and full stores cost time or give an error, and never wrong data."""

import os
import re
import resource
import signal
import struct
import threading
import time
import tomllib

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import MIB, read_url, wait_until

# The smallest store that a node accepts.
SMALL_STORE_LINE = 'size = "64MiB"'


def index_blocks(path):
    """Maps the content of each block that looks encrypted to its offset."""
    with path.open("rb") as file:
        return {block: index * BLOCK_BYTES
                for index, block in enumerate(iter(lambda: file.read(BLOCK_BYTES), b""))
                if block.count(0) < 100}


def flip_bits(path, offsets):
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            byte, = file.read(1)
            file.seek(offset)
            file.write(bytes([byte ^ 1]))


def corrupt_data_blocks(cluster, replicas, victims, block_count):
    """Flips one bit in the same `block_count` data blocks on each of `victims`."""
    offsets = {node: index_blocks(cluster.get_store_path(node)) for node in replicas}
    # Only data is the same on both replicas.
    blocks = sorted(set.intersection(*map(set, offsets.values())))[:block_count]
    assert len(blocks) == block_count
    for node in victims:
        flip_bits(cluster.get_store_path(node), [offsets[node][block] + 1000 for block in blocks])


def corrupt_map_leaf(path):
    """Flips a bit in a full leaf of the store's checkpoint. Returns False if it has none yet."""
    image = path.read_bytes()
    root_address, = struct.unpack_from("<I", image, 56)
    bitmap_address, = struct.unpack_from("<I", image, root_address * BLOCK_BYTES + 72)
    bitmap = int.from_bytes(image[bitmap_address * BLOCK_BYTES:][:BLOCK_BYTES], "little")
    for address in range(bitmap.bit_length() if root_address else 0):
        offset = address * BLOCK_BYTES
        entries = struct.iter_unpack("<I12x", image[offset:offset + BLOCK_BYTES])
        if bitmap >> address & 1 and all(bitmap >> child & 1 for child, in entries):
            flip_bits(path, [offset + 100])
            return True
    return False


def list_failed_offsets(disk, length=BLOCK_BYTES):
    """Reads each range of `length` bytes. It must have its expected content, or fail with EIO."""
    failed_offsets = []
    for offset in range(0, len(disk.expected_data), length):
        try:
            assert disk.read_range(offset, length) == disk.expected_data[offset:offset + length]
        except nbd.Error as error:
            assert error.errno == "EIO"
            failed_offsets.append(offset)
    return failed_offsets


def wait_for_repairs(cluster, node_name, block_count, run_step=lambda: None):
    def is_repaired():
        run_step()
        return cluster.get_node_counter(node_name, "repaired_block_count") >= block_count
    wait_until(is_repaired, f"{node_name} has repaired {block_count} blocks")


def test_read_of_a_corrupt_block_is_served_by_the_other_replica_and_repairs_it(
        start_cluster, media):
    cluster = start_cluster(media=media)
    disk = create_filled_volume(cluster, size="2MiB")
    victim, other_replica, _ = cluster.get_stripe_nodes("data")

    corrupt_data_blocks(cluster, [victim, other_replica], [victim], 20)

    def read_from_both_replicas():
        disk.verify_volume()
        # Reads alternate between the replicas, so one more read changes which has which block.
        disk.read_range(0, BLOCK_BYTES)
    wait_for_repairs(cluster, victim, 20, read_from_both_replicas)

    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()


def test_read_of_a_corrupt_block_repairs_the_detached_clones_that_share_it(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="1MiB")
    victim, other_replica, _ = cluster.get_stripe_nodes("data")
    cluster.run_keel("snapshot", "create", "data", "base")
    clone_names = [f"clone-{index}" for index in range(3)]
    for name in clone_names:
        cluster.run_keel("volume", "clone", "data@base", name)
        disk.connect(cluster.attach_volume(name))
        cluster.detach_and_wait_until_clean(name)
    disk.connect(cluster.attach_volume("data"))

    corrupt_data_blocks(cluster, [victim, other_replica], [victim], 1)

    def read_from_both_replicas():
        disk.verify_volume()
        disk.read_range(0, BLOCK_BYTES)
    wait_for_repairs(cluster, victim, 1, read_from_both_replicas)

    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    for name in clone_names:
        disk.connect(cluster.attach_volume(name))
        disk.verify_volume()


@pytest.mark.parametrize("is_attached", [True, False], ids=["attached", "detached"])
def test_scrub_repairs_blocks_that_nobody_reads(start_cluster, is_attached):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="2MiB")
    victim, other_replica, _ = cluster.get_stripe_nodes("data")
    cluster.reconfigure_process(victim, 'scrub_interval = "1s"')
    cluster.wait_until_healthy()
    if not is_attached:
        cluster.detach_volume("data")

    corrupt_data_blocks(cluster, [victim, other_replica], [victim], 20)
    wait_for_repairs(cluster, victim, 20)

    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_scrub_repairs_the_same_blocks_on_two_of_three_replicas(start_cluster):
    cluster = start_cluster(media="ram", nodes=5)
    disk = create_filled_volume(cluster, size="2MiB", copies=3)
    replicas = cluster.get_stripe_nodes("data")[:3]
    for victim in replicas[:2]:
        cluster.reconfigure_process(victim, 'scrub_interval = "1s"')
        cluster.wait_until_healthy()

    corrupt_data_blocks(cluster, replicas, replicas[:2], 20)
    for victim in replicas[:2]:
        wait_for_repairs(cluster, victim, 20)

    cluster.wait_until_healthy()
    for node in replicas[1:]:
        cluster.run_dev("kill", node)
    disk.verify_volume()


def test_scrub_pass_continues_across_restarts(start_cluster):
    cluster = start_cluster(media="ram")
    create_filled_volume(cluster, size="3MiB")
    victim = cluster.get_stripe_nodes("data")[0]
    cluster.detach_and_wait_until_clean("data")
    cluster.reconfigure_process(victim, 'scrub_interval = "16s"')
    url = "http://{metrics_listen}/metrics".format(
        **tomllib.loads(cluster.get_config_path(victim).read_text()))

    def get_counter(name):
        return sum(map(int, re.findall(rf"(?m)^keel_shard_{name}_total\S* (\d+)", read_url(url))))

    for _ in range(10):
        wait_until(lambda: get_counter("scrubbed_bytes") >= MIB, "a third has been scrubbed")
        if get_counter("scrub_passes") > 0:
            break
        cluster.reconfigure_process(victim)
    else:
        pytest.fail("no pass has ended in 10 starts of the node")


def test_scrub_repairs_a_map_page_that_nobody_reads(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="4MiB")
    victim, other_replica, _ = cluster.get_stripe_nodes("data")
    cluster.detach_and_wait_until_clean("data")
    wait_until(lambda: corrupt_map_leaf(cluster.get_store_path(victim)), "a leaf is on the device")
    cluster.reconfigure_process(victim, 'scrub_interval = "1s"')

    wait_for_repairs(cluster, victim, MIB // BLOCK_BYTES)
    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_block_that_is_corrupt_on_both_replicas_fails_until_it_is_overwritten(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="1MiB")
    cluster.wait_until_healthy()
    replicas = cluster.get_stripe_nodes("data")[:2]

    corrupt_data_blocks(cluster, replicas, replicas, 3)
    failed_offsets = list_failed_offsets(disk)
    assert len(failed_offsets) == 3

    for offset in failed_offsets:
        disk.write_range(offset, BLOCK_BYTES)
    disk.verify_volume()
    cluster.wait_until_healthy()


def test_corrupt_map_page_and_lost_disk_lose_only_the_blocks_of_that_page(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="4MiB")
    victim, other_replica, _ = cluster.get_stripe_nodes("data")
    # Without a holder, nothing changes the map after the next checkpoint.
    cluster.detach_volume("data")
    wait_until(lambda: corrupt_map_leaf(cluster.get_store_path(victim)), "a leaf is on the device")
    cluster.run_dev("kill", victim)
    cluster.wipe_node(other_replica)
    cluster.run_dev("start", victim)

    disk.connect(cluster.attach_volume("data"))
    failed_offset, = list_failed_offsets(disk, MIB)
    disk.write_range(failed_offset, MIB)
    disk.verify_volume()
    cluster.wait_until_healthy()


def test_store_with_damaged_metadata_is_rebuilt(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster)
    victim, other_replica, _ = cluster.get_stripe_nodes("data")

    cluster.run_dev("kill", victim)
    flip_bits(cluster.get_store_path(victim), [40, BLOCK_BYTES + 40])  # Both superblocks.
    cluster.run_dev("start", victim)
    cluster.wait_until_healthy()

    assert "is damaged" in (cluster.directory / victim / "log").read_text()
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()


@pytest.mark.parametrize("write_latency", ["200ms", "0ms"], ids=["all_requests", "reads_only"])
def test_slow_device_leaves_the_pair_without_flapping(start_cluster, write_latency):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="2MiB")
    victim, other_replica, _ = cluster.get_stripe_nodes("data")
    path = cluster.get_config_path(victim)
    config = path.read_text()
    path.write_text(config.replace("'none'", "'nvme'"))
    cluster.reconfigure_process(
        victim, last_lines=f'[profile]\nread_latency = "200ms"\nwrite_latency = "{write_latency}"')
    failover_count = cluster.get_failover_count()

    # A member that returns whenever its report of slow media expires fails 5 times.
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        disk.write_random_blocks(10)
        disk.verify_volume()
    assert cluster.query_json("volume", "show", "data")["health"] == "degraded"
    assert cluster.get_failover_count() - failover_count <= 3

    cluster.run_dev("kill", victim)
    path.write_text(config)
    cluster.run_dev("start", victim)
    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()


def throttle_process(process_id, stop_event):
    """Each pause is shorter than the ping timeout."""
    while not stop_event.wait(0.005):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.035)
        os.kill(process_id, signal.SIGCONT)


def test_throttled_node_leaves_the_pair_and_returns(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="2MiB")
    victim, other_replica, _ = cluster.get_stripe_nodes("data")

    def is_degraded():
        disk.write_random_blocks(100)
        return cluster.query_json("volume", "show", "data")["health"] == "degraded"

    stop_event = threading.Event()
    thread = threading.Thread(
        target=throttle_process, args=(cluster.get_processes()[victim]["pid"], stop_event))
    thread.start()
    try:
        wait_until(is_degraded, f"{victim} has left the pair")
    finally:
        stop_event.set()
        thread.join()

    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()


def write_until_full(disk, start_offset=0):
    """Returns the offset of the first write that failed."""
    with pytest.raises(nbd.Error, match="No space left"):
        for offset in range(start_offset, len(disk.expected_data), 16 * BLOCK_BYTES):
            disk.write_range(offset, 16 * BLOCK_BYTES)
    return offset


def try_write(disk, offset, length):
    try:
        disk.write_range(offset, length)
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
        return False
    return True


@pytest.mark.parametrize("release", ["trim", "delete"])
def test_full_store_fails_writes_until_space_is_freed(start_cluster, media, release):
    cluster = start_cluster(media=media, nodes=3)
    for index in range(3):
        cluster.reconfigure_process(f"node-{index}", last_lines=SMALL_STORE_LINE)
    neighbor = create_filled_volume(cluster, size="24MiB", stripes=3)
    cluster.create_volume("large", "128MiB", stripes=3)
    disk = CheckedDisk(cluster.attach_volume("large"))

    full_offset = write_until_full(disk)
    disk.verify_volume()
    neighbor.verify_volume()

    def get_full_status():
        # After a failover, a witness's delta fills its store only until the replica has rejoined.
        nonlocal full_offset
        full_offset = write_until_full(disk, full_offset)
        result = cluster.run_keel("cluster", "status", "--wait-healthy=0", expected_exit_code=None)
        return result if "nearly full" in result.stdout else None

    assert wait_until(get_full_status, "the status reports a full store").returncode == 1

    if release == "trim":
        neighbor.wait_for_request(neighbor.handle.aio_trim(24 * MIB, 0))
    else:
        cluster.detach_volume("data")
        cluster.run_keel("volume", "delete", "data")

    wait_until(lambda: try_write(disk, full_offset, 8 * MIB), "the freed space is usable")
    disk.verify_volume()
    cluster.wait_until_healthy()


def test_snapshots_between_scattered_trims_stay_within_their_booking(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)
    cluster.create_volume("data", "512MiB", stripes=1)
    replica = cluster.get_stripe_nodes("data")[0]
    handle = nbd.NBD()
    handle.connect_uri(cluster.attach_volume("data"))

    def get_store():
        node, = [node for node in cluster.query_json("node", "list") if node["name"] == replica]
        return node["stores"][0]

    # A replica stores trims only in a leaf that has had data.
    for offset in range(0, 512 * MIB, MIB):
        handle.pwrite(b"\1" * BLOCK_BYTES, offset)
    initial_booked_bytes = get_store()["booked_bytes"]
    for index in range(8):
        for offset in range(index * BLOCK_BYTES, 512 * MIB, MIB):
            handle.trim(BLOCK_BYTES, offset)
        cluster.run_keel("snapshot", "create", "data", index)
    # Each snapshot has 2 MiB of leaves, and the store withholds as much for copying them.
    wait_until(lambda: get_store()["heartbeat"]["used_bytes"] >= 32 * MIB, "the leaves are stored")
    assert get_store()["booked_bytes"] - initial_booked_bytes >= 32 * MIB


def test_failed_growth_fails_writes_but_not_the_node(start_cluster, media):
    cluster = start_cluster(media=media, nodes=3)

    def limit_file_size(size_bytes):
        for name, process in cluster.get_processes().items():
            if name.startswith("node-"):
                resource.prlimit(process["pid"], resource.RLIMIT_FSIZE,
                                 (size_bytes, resource.RLIM_INFINITY))

    cluster.create_volume("data", "128MiB", stripes=1, limit_bandwidth="8GiB")
    disk = CheckedDisk(cluster.attach_volume("data"))
    limit_file_size(64 * MIB)
    with pytest.raises(nbd.Error, match="No space left"):
        for offset in range(0, 128 * MIB, 16 * MIB):
            disk.write_range(offset, 16 * MIB)
    assert disk.read_range(0, MIB) == disk.expected_data[:MIB]

    limit_file_size(resource.RLIM_INFINITY)
    wait_until(lambda: try_write(disk, offset, 16 * MIB), "the stores grow again")
    disk.verify_volume()
    cluster.wait_until_healthy()


def test_full_witness_makes_writes_wait_until_the_replica_returns(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)
    cluster.create_volume("data", "96MiB", stripes=1)
    replica, _, witness = cluster.get_stripe_nodes("data")
    cluster.reconfigure_process(witness, last_lines=SMALL_STORE_LINE)
    writer = CheckedDisk(cluster.attach_volume("data"))
    reader = CheckedDisk(cluster.attach_volume("data"))
    cluster.run_dev("kill", replica)
    writer.write_range(0, MIB)

    data = writer.generator.randbytes(MIB)
    cookies = [writer.handle.aio_pwrite(data, index * MIB) for index in range(1, 96)]
    writer.check_request_waits(cookies[-1])
    assert reader.read_range(0, MIB) == writer.expected_data[:MIB]
    reader.wait_for_request(reader.handle.aio_trim(MIB, 0))
    cluster.run_dev("start", replica)

    for cookie in cookies:
        writer.wait_for_request(cookie)
    writer.expected_data[:] = bytes(MIB) + data * 95
    writer.verify_volume()
    cluster.wait_until_healthy()
