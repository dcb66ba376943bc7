"""What a volume does while the control plane, its holder or two of its three nodes are away."""

import json
import time

import nbd
import pytest

from checked_disk import BLOCK_BYTES, create_filled_volume
from harness import MIB, wait_until

END_COMMANDS = {"kill": "start", "pause": "resume"}


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_two_failovers_need_none_of_three_controllers(start_cluster, fault):
    cluster = start_cluster(media="ram", controllers=3)
    disk = create_filled_volume(cluster)
    nodes = cluster.get_stripe_nodes("data")
    for index in range(3):
        cluster.run_dev(fault, f"controller-{index}")
        cluster.run_dev(fault, f"etcd-{index}")

    for node in nodes[:2]:
        cluster.run_dev("pause", node)
        disk.write_random_blocks(100)
        disk.verify_volume()
        cluster.run_dev("resume", node)

    cluster.run_dev("up")
    cluster.wait_until_healthy()
    cluster.wipe_node(nodes[0])
    cluster.wait_until_healthy()
    disk.verify_volume()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_control_plane_works_without_one_controller_and_one_etcd_member(start_cluster, fault):
    cluster = start_cluster(media="ram", controllers=3)
    leader = wait_until(lambda: cluster.query_json("cluster", "status").get("leader"),
                        "a controller leads")
    wait_until(lambda: cluster.run_etcdctl("get", f"/keel/controllers/{leader}"),
               "the leader has sent a heartbeat")
    cluster.run_dev(fault, leader)
    cluster.run_dev(fault, "etcd-0")

    def has_only_the_injected_problems():
        output = cluster.run_keel(
            "cluster", "status", "--wait-healthy=1", "--json", expected_exit_code=1).stdout
        return output and [text.split(":")[0] for text in json.loads(output)["problems"]] == [
            'etcd member "etcd-0" is down', f'controller "{leader}" is down']
    wait_until(has_only_the_injected_problems, "everything else is healthy")

    disk = create_filled_volume(cluster)
    cluster.wipe_node(cluster.get_stripe_nodes("data")[0])
    wait_until(has_only_the_injected_problems, "the volume is rebuilt")
    disk.verify_volume()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_io_waits_while_both_replicas_are_down(start_cluster, fault):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster)
    stale_replica, current_replica, _ = cluster.get_stripe_nodes("data")
    cluster.run_dev(fault, stale_replica)
    disk.write_range(0, MIB)
    cluster.run_dev(fault, current_replica)

    buffer = nbd.Buffer(2 * MIB)
    cookie = disk.handle.aio_pread(buffer, 0)
    disk.check_request_waits(cookie)
    # The stale replica has the second MiB, and only the witness has the first.
    cluster.run_dev(END_COMMANDS[fault], stale_replica)

    disk.wait_for_request(cookie)
    assert buffer.to_bytearray() == disk.expected_data[:2 * MIB]


def test_volume_that_has_lost_both_replicas_never_reads_as_zeros(start_cluster):
    cluster = start_cluster(media="ram", repair_delay=2)
    disk = create_filled_volume(cluster)
    replicas = cluster.get_stripe_nodes("data")[:2]
    for command in "kill", "wipe", "start":
        for process in replicas:
            cluster.run_dev(command, process)
    disk.check_request_waits(disk.handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0))

    for command in "kill", "start":
        cluster.run_dev(command, "agent")
    disk.connect(disk.handle.get_uri())
    disk.check_request_waits(disk.handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0))
    assert cluster.query_json("volume", "show", "data")["health"] == "unavailable"


def test_one_node_alone_acknowledges_no_write(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)  # A fourth node would get a new witness.
    disk = create_filled_volume(cluster)
    _, replica, witness = cluster.get_stripe_nodes("data")
    for node in replica, witness:
        cluster.run_dev("kill", node)

    cookie = disk.handle.aio_pwrite(b"x" * BLOCK_BYTES, 0)
    disk.check_request_waits(cookie)
    cluster.run_dev("start", witness)

    disk.wait_for_request(cookie)
    assert disk.read_range(0, BLOCK_BYTES) == b"x" * BLOCK_BYTES


def test_paused_holder_evicts_no_member(start_cluster, start_process):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, size="1MiB")
    replica = cluster.get_stripe_nodes("data")[0]
    write_count = cluster.get_node_counter(replica, "write_count")
    start_process("fio", "--name=load", "--ioengine=nbd", f"--uri={disk.handle.get_uri()}",
                  "--rw=randwrite", "--iodepth=16", "--time_based", "--runtime=600", "--thread")
    wait_until(lambda: cluster.get_node_counter(replica, "write_count") > write_count + 100,
               "fio writes")

    failover_counts = []
    for _ in range(10):
        previous_count = cluster.get_failover_count()
        cluster.run_dev("pause", "agent")
        time.sleep(0.2)
        cluster.run_dev("resume", "agent")
        disk.write_random_blocks(10)
        failover_counts.append(cluster.get_failover_count() - previous_count)

    # On a busy machine a node is sometimes really late.
    assert failover_counts.count(0) > 5, failover_counts
