"""Clones keep sharing their blocks when their replicas move to other nodes."""

import pytest

from checked_disk import CheckedDisk, create_filled_volume
from harness import MIB, wait_until

SIZE_BYTES = 8 * MIB
CLONE_COUNT = 20


class Family:
    """The volume "data" and its descendants, which are detached between uses."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.contents = {"data": create_filled_volume(cluster, SIZE_BYTES).expected_data}
        cluster.detach_volume("data")

    def open_disk(self, name):
        disk = CheckedDisk(self.cluster.attach_volume(name))
        disk.expected_data = self.contents[name]
        disk.generator.seed(f"{name} {len(self.contents)}")
        return disk

    def modify_volume(self, name):
        self.open_disk(name).write_random_blocks(20)
        self.cluster.detach_volume(name)

    def create_clone(self, origin, name):
        self.cluster.run_keel("volume", "clone", origin, name)
        self.contents[name] = self.contents[origin.partition("@")[0]].copy()
        self.modify_volume(name)

    def delete_volume(self, name):
        self.cluster.run_keel("volume", "delete", name, "--with-snapshots")
        del self.contents[name]


def clone_one_snapshot(family):
    family.cluster.run_keel("snapshot", "create", "data@base")
    for index in range(CLONE_COUNT):
        family.create_clone("data@base", f"clone-{index}")


def clone_deleted_snapshots(family):
    for index in range(CLONE_COUNT):
        family.cluster.run_keel("snapshot", "create", "data@base")
        family.create_clone("data@base", f"clone-{index}")
        family.cluster.run_keel("snapshot", "delete", "data@base")
        family.modify_volume("data")


def clone_deleted_clones(family):
    family.cluster.run_keel("snapshot", "create", "data@base")
    for index in range(CLONE_COUNT // 2):
        family.create_clone("data@base", "parent")
        family.cluster.run_keel("snapshot", "create", "parent@base")
        family.create_clone("parent@base", f"clone-{index}")
        family.delete_volume("parent")
    family.delete_volume("data")


def get_used_bytes(cluster):
    return cluster.query_json("cluster", "status")["used_bytes"]


@pytest.mark.parametrize(
    "create_clones", [clone_one_snapshot, clone_deleted_snapshots, clone_deleted_clones])
def test_clones_stay_thin_through_a_drain_and_a_rebuild(start_cluster, create_clones):
    cluster = start_cluster(nodes=5, media="ram")
    if create_clones is clone_one_snapshot:  # The others cause no caches.
        cluster.reconfigure_process("controller-0", "spread_clones = false")
        cluster.wait_until_healthy()
    family = Family(cluster)
    create_clones(family)
    # Each of the two replicas has the image, and less than that in changes and map pages.
    family_bytes_max = 2 * SIZE_BYTES
    wait_until(lambda: 2 * SIZE_BYTES < get_used_bytes(cluster) < 2 * family_bytes_max,
               "the clones are thin")
    moved_bytes_max = min(1.5 * get_used_bytes(cluster), 2 * family_bytes_max)

    drained_node, wiped_node, _ = cluster.get_stripe_nodes("clone-0")
    cluster.run_keel("node", "drain", drained_node, "--wait=150")
    assert cluster.get_node_counter(wiped_node, "sync_sent_bytes") < family_bytes_max
    cluster.wipe_node(wiped_node)
    cluster.wait_until_healthy()
    for name in family.contents:
        family.open_disk(name).verify_volume()
    wait_until(lambda: 2 * SIZE_BYTES < get_used_bytes(cluster) < moved_bytes_max,
               "the moved clones are thin")


def test_clones_of_caches_stay_thin_through_a_drain_and_a_rebuild(start_cluster):
    cluster = start_cluster(nodes=5, media="ram")
    family = Family(cluster)
    clone_one_snapshot(family)

    def get_replica_nodes():
        return {name: cluster.get_stripe_nodes(name)[:2] for name in family.contents}
    assert len(set().union(*get_replica_nodes().values())) > 2
    drained_node, wiped_node = get_replica_nodes()[f"clone-{CLONE_COUNT - 1}"]
    cluster.run_keel("node", "drain", drained_node, "--wait=150")
    cluster.wipe_node(wiped_node)
    cluster.wait_until_healthy()
    for name in family.contents:
        family.open_disk(name).verify_volume()
    # The snapshot and up to three caches have two replicas each. Without sharing, there are 42.
    wait_until(lambda: 4 * SIZE_BYTES < get_used_bytes(cluster) < 10 * SIZE_BYTES,
               "the moved clones are thin")


def test_rebalancer_spreads_a_family_to_only_one_more_store(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    cluster.reconfigure_process("controller-0", 'rebalance_delay = "1s"\nspread_clones = false')
    for number in range(3):
        cluster.reconfigure_process(f"node-{number}", "capacity_iops = 10_000")
    cluster.wait_until_healthy()
    family = Family(cluster)
    clone_one_snapshot(family)
    for _ in range(3):
        cluster.run_dev("add-node")

    def count_replica_nodes():
        return len({node for name in family.contents
                    for node in cluster.get_stripe_nodes(name)[:2]})
    wait_until(lambda: count_replica_nodes() > 2, "replicas have moved to a new node")
    wait_until(lambda: cluster.query_json("cluster", "status")["moving_member_count"] == 0,
               "the moves have ended")
    for name in family.contents:
        family.open_disk(name).verify_volume()
    assert count_replica_nodes() == 3
    wait_until(lambda: 3 * SIZE_BYTES < get_used_bytes(cluster) < 4 * SIZE_BYTES,
               "the moved clones are thin")
