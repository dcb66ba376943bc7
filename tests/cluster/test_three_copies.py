"""Volumes with three copies survive the failure of any two nodes."""

import time

import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import TIMEOUT_SECONDS, run_command, wait_until
from restore_operator import Operator


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(media="ram", nodes=5)


def create_three_copies(cluster, stripes=1):
    disk = create_filled_volume(cluster, stripes=stripes, copies=3)
    cluster.wait_until_healthy()
    return disk


def test_too_few_failure_domains_are_refused(start_cluster):
    cluster = start_cluster(media="ram", nodes=4)
    result = cluster.run_keel("volume", "create", "data", "--size=8MiB", "--copies=3",
                              expected_exit_code=None)
    assert result.returncode != 0 and "needs 5 failure domains" in result.stderr
    assert cluster.create_volume("data", "8MiB")["copy_count"] == 2


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_fio_verifies_while_two_nodes_fail_together(start_cluster, start_process, fault, tmp_path):
    cluster = start_cluster(media="ram", nodes=5)
    cluster.create_volume("data", "16MiB", stripes=8, copies=3)
    victims = cluster.get_stripe_nodes("data")[:2]
    fio_command = [
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={cluster.attach_volume('data')}",
        "--rw=randwrite", "--bs=4k", "--size=16m", "--iodepth=16", "--verify=crc32c",
        "--verify_fatal=1"]

    fio = start_process(*fio_command, "--rate_iops=,600", "--verify_backlog=256", cwd=tmp_path)
    wait_until(lambda: cluster.get_node_counter(victims[0], "write_count"), "fio writes")
    for victim in victims:
        cluster.run_dev(fault, victim)
    assert fio.wait(TIMEOUT_SECONDS) == 0

    cluster.detach_volume("data")
    cluster.attach_volume("data")
    run_command(*fio_command, "--verify_only", cwd=tmp_path)
    assert cluster.query_json("volume", "show", "data")["health"] != "unavailable"


def test_two_wiped_replicas_are_rebuilt_with_their_snapshots(start_cluster):
    cluster = start_cluster(media="ram", nodes=5)
    disk = create_three_copies(cluster)
    cluster.run_keel("snapshot", "create", "data", "first")
    snapshot_data = bytes(disk.expected_data)
    nodes = cluster.get_stripe_nodes("data")
    for node in nodes[:2]:
        cluster.run_dev("kill", node)
    disk.write_random_blocks(100)
    for node in nodes[:2]:
        cluster.run_dev("start", node)
        cluster.wipe_node(node)
    cluster.wait_until_healthy()
    assert cluster.query_json("volume", "clone", "data@first", "clone")["copy_count"] == 3
    clone = CheckedDisk(cluster.attach_volume("clone"))
    clone.expected_data[:] = snapshot_data
    cluster.wait_until_healthy()

    for node in nodes[2:4]:
        cluster.run_dev("kill", node)
    disk.verify_volume()
    clone.verify_volume()


def test_drain_maintenance_and_rollback_keep_five_members(start_cluster):
    cluster = start_cluster(media="ram", nodes=6)
    disk = create_three_copies(cluster, stripes=2)
    cluster.run_keel("snapshot", "create", "data", "first")
    snapshot_data = bytes(disk.expected_data)
    drained_node, maintained_node, failed_node, *_ = cluster.get_stripe_nodes("data")
    cluster.run_keel("node", "drain", drained_node, "--wait", TIMEOUT_SECONDS - 10)
    cluster.maintain_node(maintained_node)
    for node in maintained_node, failed_node:
        cluster.run_dev("kill", node)
    disk.write_random_blocks(100)
    disk.verify_volume()
    for node in maintained_node, failed_node:
        cluster.run_dev("start", node)
    cluster.run_keel("node", "activate", maintained_node)
    cluster.wait_until_healthy()

    cluster.detach_volume("data")
    cluster.run_keel("volume", "rollback", "data@first")
    disk.connect(cluster.attach_volume("data"))
    disk.expected_data[:] = snapshot_data
    disk.verify_volume()
    assert len(set(cluster.get_stripe_nodes("data")) - {drained_node}) == 5
    assert "REPLICA REPLICA REPLICA WITNESS WITNESS" in " ".join(
        cluster.run_keel("volume", "show", "data").stdout.split())


def test_migration_survives_the_failure_of_two_nodes(cluster, run_on_second_host):
    source = create_three_copies(cluster, stripes=4)
    destination = CheckedDisk(
        run_on_second_host("volume", "attach", "data", "--standby").stdout.strip())
    destination.expected_data, destination.generator = source.expected_data, source.generator
    for node in cluster.get_stripe_nodes("data")[:2]:
        cluster.run_dev("kill", node)
        for disk in source, destination:
            disk.write_random_blocks(10)
            disk.verify_volume()
    cluster.detach_volume("data")
    destination.verify_volume()


@pytest.mark.parametrize("is_attached", [False, True], ids=["detached", "attached"])
def test_restore_finds_all_five_members(start_cluster, tmp_path, is_attached):
    cluster = start_cluster(media="ram", nodes=5)
    disk = create_three_copies(cluster)
    operator = Operator(cluster, tmp_path / "backup")
    operator.run_controller("backup")
    disk.write_random_blocks(100)
    if not is_attached:
        cluster.detach_volume("data")

    operator.restore_and_finish()
    cluster.wait_until_healthy()
    assert cluster.query_json("cluster", "status")["restore"]["orphan_member_count"] == 0
    if not is_attached:
        disk.connect(cluster.attach_volume("data"))
        cluster.wait_until_healthy()
    for node in cluster.get_stripe_nodes("data")[:2]:
        cluster.run_dev("kill", node)
    disk.verify_volume()


def test_fio_verifies_during_conversions_in_both_directions(start_cluster, start_process, tmp_path):
    cluster = start_cluster(media="ram", nodes=5)
    cluster.create_volume("data", "16MiB", stripes=4)
    first_replica = cluster.get_stripe_nodes("data")[0]
    fio_command = [
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={cluster.attach_volume('data')}",
        "--rw=randwrite", "--bs=4k", "--size=16m", "--iodepth=16", "--verify=crc32c",
        "--verify_fatal=1"]

    fio = start_process(*fio_command, "--rate_iops=,600", "--verify_backlog=256", cwd=tmp_path)
    wait_until(lambda: cluster.get_node_counter(first_replica, "write_count"), "fio writes")
    for copy_count in 3, 2, 3:
        volume = cluster.query_json("volume", "update", "data", "--copies", copy_count, "--wait",
                                    TIMEOUT_SECONDS - 10)
        assert volume["copy_count"] == copy_count
        assert {len(stripe["members"]) for stripe in volume["stripes"]} == {2 * copy_count - 1}
    assert fio.wait(TIMEOUT_SECONDS) == 0

    cluster.wait_until_healthy()
    for node in cluster.get_stripe_nodes("data")[:2]:
        cluster.run_dev("kill", node)
    run_command(*fio_command, "--verify_only", cwd=tmp_path)


def test_conversion_keeps_an_attached_snapshot_and_survives_crashes(start_cluster):
    cluster = start_cluster(media="ram", nodes=5)
    cluster.create_volume("data", "8MiB", stripes=2)
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    cluster.run_keel("snapshot", "create", "data", "first")
    snapshot = CheckedDisk(cluster.attach_volume("data@first"))
    snapshot.expected_data[:] = disk.expected_data
    disk.write_random_blocks(100)
    cluster.detach_volume("data")

    source_node = cluster.get_stripe_nodes("data")[0]
    cluster.run_dev("kill", source_node)
    assert cluster.query_json("volume", "update", "data", "--copies=3")["pending_copy_count"] == 3
    cluster.run_dev("kill", "controller-0")
    for process in source_node, "controller-0":
        cluster.run_dev("start", process)
    cluster.wait_until_healthy()
    cluster.run_keel("volume", "update", "data", "--copies=3", "--wait", TIMEOUT_SECONDS - 10)
    cluster.wait_until_healthy()

    disk.connect(cluster.attach_volume("data"))
    cluster.wait_until_healthy()
    for node in cluster.get_stripe_nodes("data")[:2]:
        cluster.run_dev("kill", node)
    disk.verify_volume()
    snapshot.verify_volume()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_two_copies_continue_without_a_replica_and_the_witness(start_cluster, fault):
    cluster = start_cluster(media="ram", nodes=4)
    cluster.create_volume("data", "8MiB", stripes=1)
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    cluster.wait_until_healthy()
    _, replica, witness = cluster.get_stripe_nodes("data")
    for node in replica, witness:
        cluster.run_dev(fault, node)
    disk.write_random_blocks(100)
    disk.verify_volume()
    assert witness not in cluster.get_stripe_nodes("data")


def test_conversion_to_two_copies_ends_after_the_loss_of_two_replicas(start_cluster):
    cluster = start_cluster(media="ram", nodes=5)
    disk = create_three_copies(cluster)
    for node in cluster.get_stripe_nodes("data")[:2]:
        cluster.run_dev("kill", node)
    wait_until(lambda: sum(node["is_up"] for node in cluster.query_json("node", "list")) == 3,
               "two nodes are down")
    for node in cluster.get_stripe_nodes("data")[:2]:
        cluster.run_keel("node", "remove", node)
    cluster.run_keel("volume", "update", "data", "--copies=2", "--wait", TIMEOUT_SECONDS - 10)
    cluster.wait_until_healthy()
    cluster.run_dev("kill", cluster.get_stripe_nodes("data")[0])
    disk.verify_volume()


def test_conversion_to_three_copies_continues_without_a_replica_and_the_witness(start_cluster):
    cluster = start_cluster(media="ram", nodes=5)
    disk = create_filled_volume(cluster)
    cluster.wait_until_healthy()
    _, replica, witness = cluster.get_stripe_nodes("data")

    # The second witness has no store while the last node drains.
    cluster.run_dev("pause", "agent")
    cluster.run_keel("volume", "update", "data", "--copies=3")
    wait_until(lambda: len(cluster.get_stripe_nodes("data")) == 4, "the stripe has a candidate")
    spare_node, = ({node["name"] for node in cluster.query_json("node", "list")}
                   - set(cluster.get_stripe_nodes("data")))
    cluster.run_keel("node", "drain", spare_node)
    cluster.run_dev("resume", "agent")
    wait_until(lambda: len(cluster.get_stripe_nodes("data")) == 5, "the third replica is added")

    for node in replica, witness:
        cluster.run_dev("kill", node)
    cookie = disk.handle.aio_pwrite(bytes(BLOCK_BYTES), 0)
    wait_until(lambda: sum(node["is_up"] for node in cluster.query_json("node", "list")) == 3,
               "two nodes are down")
    cluster.run_keel("node", "activate", spare_node)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not disk.handle.aio_command_completed(cookie):
        assert time.monotonic() < deadline, "the write did not complete"
        disk.handle.poll(100)
