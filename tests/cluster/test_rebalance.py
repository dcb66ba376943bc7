"""Members move to other nodes while their volumes serve I/O."""

import threading
from concurrent.futures import ThreadPoolExecutor

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import KIB, wait_until

CHUNK_BYTES = 64 * KIB


def start_rebalancing_cluster(start_cluster, node_count, node_lines=""):
    cluster = start_cluster(nodes=node_count, media="ram", device_profile="nvme")
    cluster.reconfigure_process("controller-0", 'rebalance_delay = "1s"')
    for number in range(node_count) if node_lines else []:
        cluster.reconfigure_process(f"node-{number}", last_lines=node_lines)
    cluster.wait_until_healthy()
    return cluster


def count_replicas(cluster, node_name):
    node, = [node for node in cluster.query_json("node", "list") if node["name"] == node_name]
    return node["stores"][0]["replica_count"]


def test_new_node_receives_replicas_that_serve_alone(start_cluster):
    cluster = start_rebalancing_cluster(start_cluster, 3)
    disk = create_filled_volume(cluster, stripes=12)
    cluster.run_dev("add-node")

    def has_moved():
        disk.write_random_blocks(20)
        return (count_replicas(cluster, "node-3") >= 3
                and cluster.query_json("cluster", "status")["moving_member_count"] == 0)
    wait_until(has_moved, "the new node has its share")

    for number in range(3):
        cluster.wait_until_healthy()
        cluster.run_dev("kill", number)
        disk.verify_volume()
        cluster.run_dev("start", number)


def test_reservation_that_fits_only_on_new_nodes_is_granted_there(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    for number in range(3):
        cluster.reconfigure_process(f"node-{number}", "capacity_iops = 1000")
    disk = create_filled_volume(cluster, size="1MiB")
    arguments = ["volume", "update", "data", "--reservation-iops=5000", "--wait=150"]
    assert "above its capacity of 1000" in cluster.run_keel(*arguments, expected_exit_code=1).stderr

    for _ in range(3):
        cluster.run_dev("add-node")
    assert cluster.query_json(*arguments)["qos"]["reservation_iops"] == 5000
    assert set(cluster.get_stripe_nodes("data")) == {"node-3", "node-4", "node-5"}
    disk.verify_volume()


def test_stripes_leave_a_device_that_has_become_slow(start_cluster):
    cluster = start_rebalancing_cluster(start_cluster, 4)
    disk = create_filled_volume(cluster, size="1MiB", stripes=4)
    cluster.reconfigure_process("node-0", last_lines='[profile]\nthrottle_delay = "0s"')

    def has_left():
        disk.verify_volume()
        return all("node-0" not in cluster.get_stripe_nodes("data", index) for index in range(4))
    wait_until(has_left, "node-0 has no members")
    assert [line.split()[0] for line in cluster.run_keel("node", "list").stdout.splitlines()
            if "slow device" in line] == ["node-0"]
    disk.verify_volume()


def write_chunk_until(stop_event, disk, offset):
    """Keeps a write to each block of one chunk in flight."""
    def start_write(block_offset):
        data = disk.generator.randbytes(BLOCK_BYTES)
        disk.expected_data[block_offset:block_offset + BLOCK_BYTES] = data
        return block_offset, disk.handle.aio_pwrite(data, block_offset)

    writes = [start_write(start) for start in range(offset, offset + CHUNK_BYTES, BLOCK_BYTES)]
    while writes:
        block_offset, cookie = writes.pop(0)
        disk.wait_for_request(cookie)
        if not stop_event.is_set():
            writes.append(start_write(block_offset))


def test_busy_stripe_leaves_an_overloaded_shard(start_cluster):
    # Each shard has 500 IOPS, and the volumes skew 600 reserved IOPS onto the first.
    cluster = start_rebalancing_cluster(
        start_cluster, 6, '[profile]\nchannels = 1\nread_latency = "2ms"\nwrite_latency = "2ms"')
    stripe_indexes, disks = {}, {}
    for name in "abcd":
        stripes = cluster.create_volume(name, "1MiB", stripes=12, reservation_iops=150)["stripes"]
        stripe_indexes[name] = next(
            index for index, stripe in enumerate(stripes)
            if any(member["node_name"] == "node-0" for member in stripe["members"][:2]))
        disks[name] = CheckedDisk(cluster.attach_volume(name))

    stop_event = threading.Event()
    with ThreadPoolExecutor(len(disks)) as executor:
        writers = [executor.submit(write_chunk_until, stop_event, disks[name], index * CHUNK_BYTES)
                   for name, index in stripe_indexes.items()]
        try:
            wait_until(lambda: any("node-0" not in cluster.get_stripe_nodes(name, index)
                                   for name, index in stripe_indexes.items()),
                       "a busy stripe has left node-0")
        finally:
            stop_event.set()
    for writer, disk in zip(writers, disks.values()):
        writer.result()
        disk.verify_volume()
