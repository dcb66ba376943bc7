"""A resize that waits for moves takes effect only after them, also across a restore."""

import re

import pytest

from api_client import ApiClient
from checked_disk import CheckedDisk
from harness import MIB, wait_until
from restore_operator import Operator

PENDING_BYTES = 96 * MIB


@pytest.mark.parametrize("is_in_backup", [True, False], ids=["backup", "logs"])
def test_restored_volume_grows_only_after_it_has_left_a_small_store(start_cluster, tmp_path,
                                                                    is_in_backup):
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    config_path = cluster.get_config_path("controller-0")
    config_path.write_text(re.sub(r"space_overcommit = .*", "", config_path.read_text()))
    cluster.reconfigure_process("controller-0")
    cluster.wait_until_healthy()
    cluster.create_volume("data", "8MiB", stripes=1)
    small_node = cluster.get_stripe_nodes("data")[0]
    cluster.reconfigure_process(small_node, last_lines='size = "64MiB"')
    wait_until(lambda: any(store["heartbeat"]["capacity_bytes"] <= 64 * MIB
                           for store in cluster.query_json("node", "show", small_node)["stores"]),
               "the node has reported its small store")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    cluster.wait_until_healthy()

    operator.run_controller("backup")
    cluster.run_dev("pause", "agent")  # The moves wait for the holder.
    status, volume = ApiClient(cluster).call_api("post", "/v1/volume/update",
                                                 {"name": "data", "size_bytes": PENDING_BYTES})
    assert (status, volume["size_bytes"]) == (200, 8 * MIB)
    if is_in_backup:
        operator.run_controller("backup")
    operator.lose_database()
    assert 'resize is pending for 1 volumes, including "data"' in operator.run_restore().stderr
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")
    cluster.run_dev("resume", "agent")

    wait_until(lambda: operator.get_volumes()["data"]["size_bytes"] == PENDING_BYTES,
               "the resize is granted")
    assert small_node not in cluster.get_stripe_nodes("data")[:2]
    disk.verify_volume()

    def connect_resized_disk():
        resized_disk = CheckedDisk(cluster.attach_volume("data"))
        return resized_disk if len(resized_disk.expected_data) == PENDING_BYTES else None
    disk = wait_until(connect_resized_disk, "the export has the new size")
    disk.fill_volume()
    disk.verify_volume()
