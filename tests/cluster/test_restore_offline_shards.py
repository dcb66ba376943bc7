"""A restore while shards are offline."""

from harness import wait_until
from restore_operator import Operator


def test_restore_gives_up_a_needed_shard_only_on_request(start_cluster, tmp_path):
    operator = Operator(start_cluster(media="ram"), tmp_path / "backup")
    cluster = operator.cluster
    operator.create_disk("a")
    cluster.detach_and_wait_until_clean("a")
    operator.run_controller("backup")
    node_name = cluster.query_json("volume", "show", "a")["stripes"][0]["members"][0]["node_name"]
    cluster.run_dev("kill", node_name)
    cluster.get_store_path(node_name).unlink()
    operator.restore_database()
    cluster.run_dev("start", node_name)
    wait_until(lambda: cluster.query_json("node", "show", node_name)["offline_shards"],
               "the shard is offline")
    operator.wait_for_restore_status(unreported_node_count=0)

    refusal = cluster.run_keel("cluster", "finish-restore", expected_exit_code=1).stderr
    assert f'shard 0 of node "{node_name}"' in refusal
    cluster.run_keel("cluster", "finish-restore", "--without-offline-shards")
    disk = operator.disks["a"]
    disk.connect(cluster.attach_volume("a"))
    disk.verify_volume()
