"""A node whose disk is not mounted, and a controller that runs on an emptied etcd."""

import re
import shutil

import pytest

from harness import wait_until
from restore_operator import Operator


class FormattedStoreError(Exception):
    pass


def kill_nodes(cluster):
    # The stores of other nodes would show the controller that etcd was emptied.
    for name in cluster.get_processes():
        if name.startswith("node-"):
            cluster.run_dev("kill", name)


@pytest.mark.parametrize("state_directory", [".", None, "missing"])
def test_emptied_database_lets_a_node_format_only_on_request(start_cluster, tmp_path,
                                                             state_directory):
    cluster = start_cluster(media="ram")
    marker_path = cluster.directory / "node-0/node-node-0.marker"
    cluster.run_dev("kill", "node-0")
    marker_path.unlink(missing_ok=True)
    config_path = cluster.get_config_path("node-0")
    line = f'state_directory = "{state_directory}"' if state_directory else ""
    config_path.write_text(re.sub("state_directory.*", line, config_path.read_text()))
    cluster.run_dev("start", "node-0")
    if state_directory != "missing":
        wait_until(marker_path.exists, "the marker exists")
    kill_nodes(cluster)
    store_path = cluster.get_store_path("node-0")
    store_path.unlink()
    Operator(cluster, tmp_path / "backup").lose_database()
    cluster.run_dev("start", "controller-0")
    cluster.run_dev("start", "node-0")

    def get_node():
        return next((node for node in cluster.query_json("node", "list")
                     if node["name"] == "node-0"), None)

    node = wait_until(get_node, "the node reports")
    assert [shard["cause"] for shard in node["offline_shards"]] == ["missing"]
    assert not store_path.exists()

    cluster.run_keel("node", "format", "--config", cluster.get_config_path("node-0"))
    wait_until(lambda: get_node()["stores"], "the node reports its new store")


@pytest.mark.xfail(reason="a node without a marker cannot be distinguished from a new node",
                   raises=FormattedStoreError, strict=True)
def test_emptied_database_formats_no_store_of_a_node_without_a_marker(start_cluster, tmp_path):
    cluster = start_cluster(media="ram")
    cluster.create_volume("old", "1MiB")
    marker_path = cluster.directory / "node-0/node-node-0.marker"
    wait_until(marker_path.exists, "the marker exists")
    kill_nodes(cluster)
    marker_path.unlink()  # Earlier releases wrote none.
    cluster.get_store_path("node-0").unlink()
    Operator(cluster, tmp_path / "backup").lose_database()
    # A controller on a new machine has no backup that shows that etcd was emptied.
    shutil.rmtree(cluster.directory / "controller-0/backup")
    cluster.run_dev("start", "controller-0")
    cluster.run_dev("start", "node-0")

    def get_settled_node():
        return next((node for node in cluster.query_json("node", "list") if node["stores"]
                     or any(shard["cause"] == "missing" for shard in node["offline_shards"])), None)

    node = wait_until(get_settled_node, "the node reports a new or a missing store")
    if node["stores"]:
        raise FormattedStoreError("node-0 has created a store at the path of its missing store")
