"""The procedures of docs/guide/disks.md work with the commands that it prints."""

import re
import shlex
from pathlib import Path

import pytest

from checked_disk import create_filled_volume
from harness import wait_until

DOCUMENT = (Path(__file__).parents[2] / "docs/guide/disks.md").read_text()


@pytest.fixture
def cluster(start_cluster):
    """With three nodes, each stripe needs a member on node-0."""
    return start_cluster(media="ram", nodes=3, cores_per_node=2)


@pytest.fixture
def disk(cluster):
    """A volume with members on both shards of node-0. It must stay readable without node-1."""
    disk = create_filled_volume(cluster, stripes=6)
    assert all(count_members(cluster).values())
    yield disk
    run_documented_command(cluster, "cluster status")
    cluster.run_dev("kill", "node-1")
    disk.verify_volume()


def run_documented_command(cluster, command_name):
    arguments, = set(re.findall(f"^keel ({command_name} .*?)(?: +#.*)?$", DOCUMENT, re.M))
    return cluster.run_keel(*(cluster.get_config_path("node-0") if word.endswith(".toml") else word
                              for word in shlex.split(arguments)))


def count_members(cluster):
    """Returns the member count of each online shard of node-0, by index."""
    return {store["shard_index"]: store["member_count"]
            for store in cluster.query_json("node", "show", "node-0")["stores"]}


def test_drained_disk_stays_empty_until_it_is_activated(cluster, disk):
    run_documented_command(cluster, "node drain")
    assert count_members(cluster) == {0: 6, 1: 0}
    assert re.search(r"(?m)^1 .* draining$", cluster.run_keel("node", "show", "node-0").stdout)
    for shards, expected_error in ("0,1", "add a node"), ("2", "no online shard 2"):
        assert expected_error in cluster.run_keel(
            "node", "drain", "node-0", "--shard", shards, expected_exit_code=1).stderr

    cluster.maintain_node("node-0", "--wait=1h")
    cluster.reconfigure_process("node-0")
    cluster.run_keel("node", "activate", "node-0")
    disk.write_random_blocks(50)
    cluster.create_volume("second", "8MiB", stripes=6)
    assert count_members(cluster) == {0: 12, 1: 0}

    run_documented_command(cluster, "node activate")
    cluster.create_volume("third", "8MiB", stripes=6)
    assert count_members(cluster)[1] > 0


def test_dead_disk_is_rebuilt_on_the_other_disk_and_replaced_without_a_restart(cluster, disk):
    store_path = cluster.get_store_path("node-0").with_name("shard-1.store")
    cluster.run_dev("kill", "node-0")
    store_path.unlink()
    store_path.mkdir()  # Every read fails.
    cluster.run_dev("start", "node-0")
    assert re.search(r"(?m)^1 .* offline: .*shard-1.store",
                     cluster.run_keel("node", "show", "node-0").stdout)
    disk.write_random_blocks(50)
    wait_until(lambda: cluster.query_json("volume", "show", "data")["health"] == "clean",
               "the members are rebuilt")
    assert count_members(cluster) == {0: 6}
    assert not cluster.query_json("cluster", "status")["is_healthy"]

    store_path.rmdir()
    run_documented_command(cluster, "node format")
    cluster.wait_until_healthy()
    assert list(count_members(cluster)) == [0, 1]


def test_added_disk_takes_the_data_of_disks_that_are_then_removed(cluster, disk):
    table, = re.findall(r"(?s)```toml\n(.*?)```", DOCUMENT)
    table = table.replace("/mnt/disk2", str(cluster.get_store_path("node-0").parent))
    table = table.replace("10.0.0.7:7502", "127.0.0.1:0")
    cluster.reconfigure_process("node-0", last_lines=table)
    cluster.run_keel("node", "drain", "node-0", "--shard=0,1", "--wait=1h")
    assert count_members(cluster) == {0: 0, 1: 0, 2: 6}

    config_path = cluster.get_config_path("node-0")
    config_path.write_text(config_path.read_text().partition("[[shard]]")[0] + table)
    cluster.reconfigure_process("node-0")
    disk.write_random_blocks(50)
    assert count_members(cluster) == {0: 6}
