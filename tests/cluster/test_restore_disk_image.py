"""A restore during which a node starts from an image that is newer than the backup and the logs."""

import json
import shutil

import pytest

from harness import wait_until
from restore_operator import Operator


def get_generation(cluster, node_name):
    node = cluster.query_json("node", "show", node_name)
    return node["stores"][0]["heartbeat"]["generation"]


def read_kept_generation(cluster, node_name, store_id):
    """Returns the store's generation in the node's state_directory, or 0."""
    path = cluster.directory / node_name / f"node-{node_name}.generations"
    stores = json.loads(path.read_text())["stores"] if path.exists() else []
    return {store["store_id"]: store["generation"] for store in stores}.get(store_id, 0)


@pytest.mark.parametrize("restarts_all_nodes", [False, True], ids=["running", "restarted"])
def test_image_of_a_whole_node_is_refused(start_cluster, tmp_path, restarts_all_nodes):
    cluster = start_cluster(nodes=3)
    operator = Operator(cluster, tmp_path / "backup")
    operator.create_disk("data")
    operator.run_controller("backup")
    store = cluster.query_json("node", "show", "node-0")["stores"][0]["heartbeat"]
    cluster.run_dev("kill", "node-0")
    image_path = shutil.copyfile(cluster.get_store_path("node-0"), tmp_path / "image")
    image_generation_max = get_generation(cluster, "node-0") + 2
    cluster.run_dev("start", "node-0")
    wait_until(lambda: read_kept_generation(cluster, "node-2", store["store_id"])
               > image_generation_max, "another node has a later generation")

    operator.lose_database()
    node_names = ["node-0", "node-1", "node-2"] if restarts_all_nodes else ["node-0"]
    for name in node_names:
        cluster.run_dev("kill", name)
    shutil.copyfile(image_path, cluster.get_store_path("node-0"))
    (cluster.directory / "node-0/node-node-0.generations").unlink(missing_ok=True)
    operator.run_controller("restore", "--audit-log", "/dev/null")
    for name in "controller-0", *node_names:
        cluster.run_dev("start", name)

    shard, = wait_until(lambda: [shard for shard
                                 in cluster.query_json("node", "show", "node-0")["offline_shards"]
                                 if shard["cause"] == "quarantined"], "the image is quarantined")
    assert "rolled back" in shard["reason"]
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore", "--without-offline-shards")
    operator.disks["data"].verify_volume()


@pytest.mark.parametrize("keeps_generations", [True, False], ids=["with_file", "without_file"])
def test_disk_of_another_cluster_is_refused(start_cluster, tmp_path, keeps_generations):
    other_cluster = start_cluster(tmp_path / "other", nodes=3)
    # A store belongs to a cluster once a member list is durable, which later writes ensure.
    other_operator = Operator(other_cluster, tmp_path / "other-backup")
    other_operator.wait_for_member_lists(0)
    other_operator.create_disk("other")
    other_cluster.run_dev("kill", "node-0")
    cluster = start_cluster(nodes=3)
    operator = Operator(cluster, tmp_path / "backup")
    operator.create_disk("data")
    operator.run_controller("backup")
    store_id = cluster.query_json("node", "show", "node-0")["stores"][0]["heartbeat"]["store_id"]
    wait_until(lambda: read_kept_generation(cluster, "node-0", store_id), "the node has its file")

    operator.lose_database()
    cluster.run_dev("kill", "node-0")
    if not keeps_generations:
        (cluster.directory / "node-0/node-node-0.generations").unlink()
    store_path = cluster.get_store_path("node-0")
    original_path = store_path.rename(store_path.with_suffix(".original"))
    store_path.symlink_to(other_cluster.get_store_path("node-0"))
    operator.run_restore()
    for name in "node-0", "controller-0":
        cluster.run_dev("start", name)
    wait_until(lambda: "another cluster's" in (cluster.directory / "node-0/log").read_text(),
               "the node is refused")

    cluster.run_dev("kill", "node-0")
    original_path.replace(store_path)
    cluster.run_dev("start", "node-0")
    operator.wait_for_restore_status(unreported_node_count=0, claimed_volume_count=1)
    status = cluster.query_json("cluster", "finish-restore")
    assert status["restore"]["orphan_member_count"] == 0
    operator.disks["data"].verify_volume()


@pytest.mark.parametrize("has_logs", [True, False], ids=["logs", "accept_store"])
def test_new_store_is_accepted_without_any_kept_generations(start_cluster, tmp_path, has_logs):
    cluster = start_cluster(nodes=3)
    operator = Operator(cluster, tmp_path / "backup")
    operator.create_disk("data")
    cluster.detach_and_wait_until_clean("data")
    operator.run_controller("backup")

    def get_store_ids():
        return {store["heartbeat"]["store_id"]
                for store in cluster.query_json("node", "show", "node-0")["stores"]}
    previous_ids = get_store_ids()
    cluster.wipe_node("node-0")
    store_id, = wait_until(lambda: get_store_ids() - previous_ids, "the node has a new store")
    cluster.wait_until_healthy()
    operator.disks["data"].connect(cluster.attach_volume("data"))
    operator.disks["data"].fill_volume()  # It makes the new store's member list durable.
    cluster.detach_and_wait_until_clean("data")

    operator.lose_database()
    for name in "node-0", "node-1", "node-2":
        cluster.run_dev("kill", name)
        (cluster.directory / name / f"node-{name}.generations").unlink(missing_ok=True)
        cluster.run_dev("start", name)
    if has_logs:
        operator.run_restore()
    else:
        operator.run_controller("restore", "--audit-log", "/dev/null")
        cluster.run_dev("start", "controller-0")
        wait_until(
            lambda: f"--accept-store {store_id}" in (cluster.directory / "node-0/log").read_text(),
            "the node is refused")
        cluster.run_dev("kill", "controller-0")
        flags = ["restore", "--audit-log", "/dev/null", "--force", "--accept-store"]
        assert "hexadecimal" in operator.run_controller(*flags, "disk", expected_exit_code=2).stderr
        operator.run_controller(*flags, store_id)
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")
    operator.disks["data"].connect(cluster.attach_volume("data", "--force"))
    operator.disks["data"].verify_volume()
