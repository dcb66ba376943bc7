"""Members move off silent, rolled-back and draining nodes, and keep their data."""

import shutil
import time

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import wait_until
from restore_operator import Operator


def get_volume(cluster):
    return cluster.query_json("volume", "show", "data")


def list_members(volume):
    return [member for stripe in volume["stripes"] for member in stripe["members"]]


def wait_until_replaced(cluster, node_name):
    def is_replaced():
        volume = get_volume(cluster)
        return volume["health"] == "clean" and all(
            member["node_name"] != node_name for member in list_members(volume))
    wait_until(is_replaced, f"the volume is clean without {node_name}")


@pytest.mark.parametrize("is_attached", [True, False], ids=["attached", "detached"])
@pytest.mark.parametrize("slot", [0, 2], ids=["replica", "witness"])
def test_silent_member_is_replaced_after_the_repair_delay(start_cluster, slot, is_attached):
    cluster = start_cluster(media="ram", repair_delay=2)
    disk = create_filled_volume(cluster)
    if not is_attached:
        cluster.detach_volume("data")
    nodes = cluster.get_stripe_nodes("data")

    cluster.run_dev("kill", nodes[slot])
    wait_until_replaced(cluster, nodes[slot])

    # Without a second original member, every request needs the new one.
    cluster.run_dev("kill", nodes[1])
    disk.connect(cluster.attach_volume("data"))
    disk.write_random_blocks(50)
    disk.verify_volume()


def test_silent_member_stays_until_the_repair_delay(start_cluster):
    cluster = start_cluster(media="ram")
    create_filled_volume(cluster)
    nodes = cluster.get_stripe_nodes("data")

    cluster.run_dev("kill", nodes[0])
    wait_until(lambda: cluster.query_json("cluster", "status")["up_node_count"] == 3,
               "the node is down")
    time.sleep(2)

    assert cluster.get_stripe_nodes("data") == nodes


def test_rebuild_is_spread_over_several_nodes(start_cluster):
    cluster = start_cluster(media="ram", nodes=6, repair_delay=2)
    disk = create_filled_volume(cluster, stripes=32)
    old_members = list_members(get_volume(cluster))

    cluster.run_dev("kill", "node-0")
    wait_until_replaced(cluster, "node-0")

    targets = {new["node_name"] for old, new in zip(old_members, list_members(get_volume(cluster)))
               if old["node_name"] == "node-0" and old["role"] == "replica"}
    assert len(targets) >= 3
    disk.verify_volume()


@pytest.mark.parametrize("is_restored", [False, True], ids=["same_database", "across_a_restore"])
def test_volume_of_a_paused_holder_is_repaired_and_the_holder_resumes(
        start_cluster, tmp_path, is_restored):
    cluster = start_cluster(media="ram")
    cluster.reconfigure_process("controller-0", 'holder_timeout = "4s"')
    disk = create_filled_volume(cluster)
    wiped_replica, other_replica, _ = cluster.get_stripe_nodes("data")
    operator = Operator(cluster, tmp_path / "backup")
    operator.run_controller("backup")

    cluster.run_dev("pause", "agent")
    cluster.wipe_node(wiped_replica)
    cluster.wait_until_healthy()
    if is_restored:
        operator.restore_and_finish()
        cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    cluster.run_dev("resume", "agent")

    disk.write_range(0, BLOCK_BYTES)
    disk.verify_volume()


@pytest.mark.parametrize("flags", [[], ["--tcp"]], ids=["unix", "tcp"])
def test_holder_with_a_revoked_token_keeps_serving_during_a_drain(start_cluster, flags):
    cluster = start_cluster(media="ram")
    cluster.reconfigure_process("controller-0", 'holder_timeout = "8s"')
    token_path = cluster.directory / "agent/host.token"
    original_token = token_path.read_text()
    token_path.write_text(cluster.run_keel("token", "create", "old", "--role=host").stdout)
    cluster.reconfigure_process("agent")
    cluster.create_volume("data", "8MiB", stripes=1)
    uri = cluster.attach_volume("data", *flags)
    disk = CheckedDisk(uri)
    disk.fill_volume()
    node = cluster.get_stripe_nodes("data")[0]

    cluster.run_keel("token", "revoke", "old")
    cluster.run_keel("node", "drain", node)
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        disk.write_random_blocks(1)
        time.sleep(0.05)

    token_path.write_text(original_token)
    cluster.reconfigure_process("agent")
    disk.connect(uri)
    wait_until(lambda: node not in cluster.get_stripe_nodes("data"), "the drain finishes")
    disk.verify_volume()


def test_drained_node_can_be_removed_and_join_again(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, stripes=8)

    def write_and_check_drain():
        disk.write_random_blocks(20)
        members = list_members(get_volume(cluster))
        assert all(member["is_live"] for member in members)
        return all(member["node_name"] != "node-0" for member in members)

    cluster.run_keel("node", "remove", "node-0", expected_exit_code=1)
    cluster.run_keel("node", "drain", "node-0")
    wait_until(write_and_check_drain, "node-0 has no members")
    cluster.run_keel("node", "remove", "node-0")
    cluster.run_dev("kill", "node-0")
    cluster.wait_until_healthy()

    cluster.run_dev("kill", "node-1")
    disk.verify_volume()
    cluster.run_dev("wipe", "node-0")
    cluster.run_dev("up")
    wait_until(lambda: cluster.query_json("cluster", "status")["up_node_count"] == 4,
               "node-0 has joined")


def test_drain_survives_the_loss_of_another_node(start_cluster):
    cluster = start_cluster(media="ram", nodes=5)
    disk = create_filled_volume(cluster, size="32MiB", stripes=8)

    cluster.run_keel("node", "drain", "node-0")
    wait_until(lambda: any(stripe["membership_version"] > 1
                           for stripe in get_volume(cluster)["stripes"]), "the drain has begun")
    cluster.wipe_node("node-1")
    disk.write_random_blocks(200)
    wait_until_replaced(cluster, "node-0")

    cluster.run_dev("kill", "node-0")
    cluster.run_dev("kill", "node-2")
    disk.verify_volume()


def test_rolled_back_replica_never_answers_for_its_old_member(start_cluster, media, tmp_path):
    cluster = start_cluster(media=media)
    disk = create_filled_volume(cluster)
    rolled_back_replica, other_replica, _ = cluster.get_stripe_nodes("data")
    store_path = cluster.get_store_path(rolled_back_replica)
    cluster.run_dev("kill", rolled_back_replica)
    shutil.copy(store_path, tmp_path / "old.store")
    cluster.run_dev("start", rolled_back_replica)
    cluster.wait_until_healthy()
    disk.write_random_blocks(200)

    # A new agent does not know what the replica had confirmed, and reaches only it and the witness.
    for process in "agent", rolled_back_replica, other_replica:
        cluster.run_dev("kill", process)
    shutil.move(tmp_path / "old.store", store_path)
    for process in rolled_back_replica, "agent":
        cluster.run_dev("start", process)
    disk.connect(disk.handle.get_uri())
    cookie = disk.handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0)
    disk.check_request_waits(cookie)

    cluster.run_dev("start", other_replica)
    disk.wait_for_request(cookie)
    disk.verify_volume()
    cluster.wait_until_healthy()
