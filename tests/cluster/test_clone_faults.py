"""A clone that is created while two of its nodes have failed, and no controller has noticed."""

import itertools

import pytest

from checked_disk import create_filled_volume
from harness import wait_until
from test_snapshots import open_disk, take_snapshot


def clone_without_nodes(cluster, slots):
    """Kills the nodes of the parent's members in `slots`. Returns them and the clone's data."""
    data = take_snapshot(cluster, "data@first", create_filled_volume(cluster, "2MiB"))
    cluster.detach_and_wait_until_clean("data")
    nodes = [cluster.get_stripe_nodes("data")[slot] for slot in slots]
    for node in nodes:
        cluster.run_dev("kill", node)
    cluster.run_keel("volume", "clone", "data@first", "clone")
    return nodes, data


def check_clone_recovers(cluster, data):
    disk = open_disk(cluster, "clone", data)
    disk.verify_volume()
    disk.write_random_blocks(50)
    cluster.wait_until_healthy()
    cluster.run_dev("kill", cluster.get_stripe_nodes("clone")[0])
    disk.verify_volume()


@pytest.mark.parametrize("slots", itertools.permutations(range(3), 2), ids=str)
def test_clone_becomes_available_if_one_of_the_disks_returns(start_cluster, slots):
    cluster = start_cluster(media="ram", nodes=3)
    nodes, data = clone_without_nodes(cluster, slots)
    cluster.run_dev("wipe", nodes[0])
    for node in nodes:
        cluster.run_dev("start", node)
    check_clone_recovers(cluster, data)


def test_clone_is_salvaged_if_neither_disk_returns(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)
    nodes, data = clone_without_nodes(cluster, slots=(0, 2))
    for command, node in itertools.product(["wipe", "start"], nodes):
        cluster.run_dev(command, node)
    for name in "clone", "data":
        wait_until(lambda: cluster.run_keel("volume", "salvage", name, expected_exit_code=1).stdout,
                   f"the stripe of {name} is lost")
        cluster.run_keel("volume", "salvage", name, "--accept-data-loss")
    check_clone_recovers(cluster, data)
