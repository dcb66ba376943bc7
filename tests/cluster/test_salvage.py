"""`keel volume salvage` recovers a stripe from its one surviving replica."""

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import wait_until


def preview_salvage(cluster):
    return cluster.run_keel("volume", "salvage", "data", expected_exit_code=1)


def test_current_replica_keeps_all_data_and_snapshots(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)
    disk = create_filled_volume(cluster, size="2MiB")
    cluster.run_keel("snapshot", "create", "data", "first")
    snapshot_data = bytes(disk.expected_data)
    disk.write_random_blocks(50)
    cluster.wait_until_healthy()
    survivor, *lost_nodes = cluster.get_stripe_nodes("data")
    for node in lost_nodes:
        cluster.run_dev("kill", node)
    assert "no stripe" in preview_salvage(cluster).stderr
    for node in lost_nodes:
        cluster.run_dev("wipe", node)
        cluster.run_dev("start", node)

    assert survivor in wait_until(lambda: preview_salvage(cluster).stdout, "the stripe is lost")
    assert cluster.query_json("volume", "show", "data")["health"] == "unavailable"
    cluster.run_keel("volume", "salvage", "data", "--accept-data-loss")
    failed_data = b"f" * BLOCK_BYTES
    with pytest.raises(nbd.Error):
        disk.wait_for_request(disk.handle.aio_pwrite(failed_data, 0))

    disk.connect(cluster.attach_volume("data"))
    # The holder may have sent that write before it heard of the salvage. Either outcome must last.
    if disk.read_range(0, BLOCK_BYTES) == failed_data:
        disk.expected_data[:BLOCK_BYTES] = failed_data
    disk.write_random_blocks(50)
    cluster.wait_until_healthy()
    cluster.run_dev("kill", survivor)
    disk.verify_volume()
    snapshot = CheckedDisk(cluster.run_keel("snapshot", "attach", "data@first").stdout.strip())
    snapshot.expected_data[:] = snapshot_data
    snapshot.verify_volume()


def test_stale_replica_is_reported_and_returning_members_do_not_count(start_cluster):
    cluster = start_cluster(media="ram", nodes=5)
    disk = create_filled_volume(cluster, size="2MiB")
    cluster.run_keel("snapshot", "create", "data", "before")
    disk.handle.shutdown()
    cluster.detach_and_wait_until_clean("data")
    old_data = bytes(disk.expected_data)
    survivor, *lost_nodes = cluster.get_stripe_nodes("data")
    cluster.run_dev("kill", survivor)
    disk.connect(cluster.attach_volume("data"))
    disk.write_random_blocks(50)
    cluster.run_keel("snapshot", "create", "data", "after")
    for node in lost_nodes:
        cluster.run_dev("kill", node)
    wait_until(lambda: not any(node["is_up"] for node in cluster.query_json("node", "list")
                               if node["name"] in lost_nodes), "both nodes are down")
    for node in lost_nodes:
        cluster.run_keel("node", "remove", node)
    cluster.run_dev("start", survivor)

    wait_until(lambda: survivor in preview_salvage(cluster).stdout, "the stripe is lost")
    assert cluster.query_json("volume", "salvage", "data", "--accept-data-loss") == [
        {"stripe_index": 0, "node_name": survivor, "is_stale": True,
         "doubtful_snapshots": ["after"]}]
    for node in lost_nodes:
        cluster.run_dev("start", node)
    disk.connect(cluster.attach_volume("data"))
    disk.expected_data[:] = old_data
    disk.verify_volume()
    cluster.wait_until_healthy()
    cluster.run_dev("kill", survivor)
    disk.verify_volume()
