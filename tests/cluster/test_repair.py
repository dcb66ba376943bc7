"""The controller restores redundancy without an operator."""

import shutil
import tomllib

import pytest

from checked_disk import create_filled_volume
from harness import wait_until


@pytest.mark.parametrize("is_attached", [True, False])
def test_every_member_of_three_nodes_is_rebuilt_in_turn(start_cluster, is_attached):
    cluster = start_cluster(nodes=3, media="ram")
    disk = create_filled_volume(cluster)
    if not is_attached:
        cluster.detach_volume("data")

    for node_name in cluster.get_stripe_nodes("data"):
        cluster.wipe_node(node_name)
        cluster.wait_until_healthy()

    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_volume_that_was_detached_while_degraded_is_resynced_and_released(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    disk = create_filled_volume(cluster)
    stale_replica, current_replica, _ = cluster.get_stripe_nodes("data")
    cluster.run_dev("kill", stale_replica)
    disk.write_random_blocks(100)
    cluster.detach_volume("data")

    cluster.run_dev("start", stale_replica)
    cluster.wait_until_healthy()
    wait_until(lambda: not cluster.query_json("volume", "show", "data")["is_held_for_repair"],
               "the controller has released the lease")

    cluster.run_dev("kill", current_replica)
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_next_leader_finishes_a_repair(start_cluster):
    cluster = start_cluster(controllers=3, nodes=3, media="ram")
    disk = create_filled_volume(cluster)
    cluster.detach_volume("data")
    wiped_replica, other_replica, _ = cluster.get_stripe_nodes("data")

    cluster.wipe_node(wiped_replica)
    wait_until(lambda: cluster.query_json("volume", "show", "data")["lease_epoch"] > 1,
               "the leader has taken the lease")
    leader = cluster.query_json("cluster", "status")["leader"]
    cluster.run_dev("kill", leader)
    cluster.wait_until_healthy_except(leader)
    cluster.wipe_node(other_replica)
    cluster.wait_until_healthy_except(leader)

    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def restart_with_images(cluster, node_names, saved_suffix, restored_suffix):
    """Stops the nodes together, copies each store to an image, and restores another image."""
    for node_name in node_names:
        cluster.run_dev("kill", node_name)
    for node_name in node_names:
        config_path, = (cluster.directory / node_name).glob("*.toml")
        path = config_path.parent / tomllib.loads(config_path.read_text())["shard"][0]["path"]
        shutil.copyfile(path, f"{path}.{saved_suffix}")
        shutil.copyfile(f"{path}.{restored_suffix}", path)
    for node_name in node_names:
        cluster.run_dev("start", node_name)


def test_rolled_back_store_is_formatted_only_if_two_other_members_are_intact(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    disk = create_filled_volume(cluster)
    node_names = cluster.get_stripe_nodes("data")

    def list_store_ids():
        return {store["heartbeat"]["store_id"]
                for node in cluster.query_json("node", "list") for store in node["stores"]}

    original_ids = list_store_ids()
    restart_with_images(cluster, node_names, "old", "old")
    cluster.wait_until_healthy()
    disk.write_random_blocks(100)

    restart_with_images(cluster, node_names, "current", "old")
    wait_until(lambda: not list_store_ids(), "all stores are quarantined")
    restart_with_images(cluster, node_names[1:], "refused", "current")
    cluster.wait_until_healthy()
    assert len(list_store_ids() & original_ids) == 2
    disk.verify_volume()
