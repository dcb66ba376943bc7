"""Published images, and clones with another tenant, stripe count or stores than their origin."""

import contextlib

from api_client import ApiClient, create_tenant
from checked_disk import CheckedDisk, create_filled_volume
from harness import MIB, wait_until
from restore_operator import Operator


class Contents:
    """What each volume and snapshot must hold. Names are (tenant, name)."""

    def __init__(self, cluster, size="8MiB"):
        self.cluster = cluster
        self.data = {("default", "data@base"): create_filled_volume(cluster, size).expected_data}
        cluster.detach_and_wait_until_clean("data")
        cluster.run_keel("snapshot", "create", "data@base")

    def check_volume(self, key, origin_key=None, write_count=0):
        tenant, name = key
        disk = CheckedDisk(self.cluster.attach_volume(name, f"--tenant={tenant}"))
        if origin_key:
            self.data[key] = self.data[origin_key].ljust(len(disk.expected_data), b"\0")
        disk.expected_data = self.data[key]
        disk.generator.seed(f"{key} {len(self.data)}")
        disk.write_random_blocks(write_count)
        if write_count:
            disk.write_range(disk.generator.randrange(MIB), 700)
        disk.verify_volume()
        self.cluster.detach_volume(name, f"--tenant={tenant}")


BASE = ("default", "data@base")


def test_image_stays_intact_in_all_descendants_of_its_clones(start_cluster):
    cluster = start_cluster(nodes=6, media="ram")
    contents = Contents(cluster)
    acme, other = create_tenant(cluster, "acme"), create_tenant(cluster, "other")
    image = cluster.query_json("image", "publish", "data@base", "debian")
    assert (image["size_bytes"], image["is_pending"]) == (8 * MIB, False)
    cluster.run_keel("volume", "delete", "data", "--with-snapshots")
    assert [image["name"] for image in acme.query_json("image", "list")] == ["debian"]

    acme.run_keel("volume", "clone", "debian", "vm")
    wide = other.query_json("volume", "clone", "debian", "vm", "--stripes=3", "--size=9MiB")
    assert (wide["stripe_count"], wide["origin"]) == (3, "debian")
    for tenant in "acme", "other":
        contents.check_volume((tenant, "vm"), BASE, write_count=50)

    acme.run_keel("snapshot", "create", "vm@monday")
    monday = ("acme", "vm@monday")
    contents.data[monday] = contents.data["acme", "vm"].copy()
    contents.check_volume(("acme", "vm"), write_count=50)
    acme.run_keel("volume", "clone", "vm@monday", "child")
    cluster.run_keel("volume", "clone", "vm@monday", "gift", "--tenant=acme", "--to-tenant=other")
    acme.run_keel("volume", "rollback", "vm@monday")
    for key in ("acme", "child"), ("other", "gift"), ("acme", "vm"):
        contents.check_volume(key, monday, write_count=50)

    # The image's blocks keep their key through a conversion, a move and a rebuild.
    cluster.run_keel("volume", "update", "child", "--tenant=acme", "--copies=3", "--wait=150")
    stripe, = acme.query_json("volume", "show", "vm")["stripes"]  # The image has the same nodes.
    cluster.run_keel("node", "drain", stripe["members"][0]["node_name"], "--wait=150")
    cluster.wipe_node(stripe["members"][1]["node_name"])
    cluster.wait_until_healthy()
    other.run_keel("volume", "clone", "debian", "late")
    contents.data["other", "late"] = contents.data[BASE]
    cluster.run_keel("image", "delete", "debian")
    for key in contents.data.keys() - {BASE}:
        contents.check_volume(key)
    assert len(cluster.query_json("volume", "list", "--all-tenants")) == 5


def test_clones_of_a_snapshot_spread_over_the_nodes_and_stay_thin(start_cluster):
    cluster = start_cluster(nodes=4, media="ram")
    contents = Contents(cluster)
    names = [f"clone-{index}" for index in range(12)]
    for name in names:
        cluster.run_keel("volume", "clone", "data@base", name)
    assert len({node for name in names for node in cluster.get_stripe_nodes(name)[:2]}) == 4
    cluster.run_keel("volume", "delete", "data", "--with-snapshots")
    for name in names:
        contents.check_volume(("default", name), BASE, write_count=5)

    def get_used_bytes():
        return cluster.query_json("cluster", "status")["used_bytes"]
    wait_until(lambda: 4 * 8 * MIB < get_used_bytes() < 5 * 8 * MIB, "each node has one copy")
    for name in names:
        cluster.run_keel("volume", "delete", name)
    wait_until(lambda: get_used_bytes() < 4 * MIB, "the cache is deleted with its snapshot")


def test_only_an_administrator_passes_data_to_another_tenant(start_cluster):
    cluster = start_cluster(media="ram")
    Contents(cluster, "1MiB")
    acme = create_tenant(cluster, "acme")
    request = {"name": "stolen", "origin": "data@base", "origin_tenant": "default"}
    assert acme.call_api("post", "/v1/volumes", request)[0] == 403
    image = cluster.query_json("image", "publish", "data@base", "debian")
    assert acme.call_api("delete", "/v1/volume", volume_id=image["volume_id"])[0] == 200
    assert cluster.query_json("image", "list") == [image]
    for command in [("volume", "attach", "debian", "--tenant=@images"),
                    ("tenant", "create", "@images"),
                    ("image", "publish", "data@base", "debian"),
                    ("image", "publish", "data@base", "a@b"),
                    ("volume", "clone", "missing", "vm")]:
        cluster.run_keel(*command, expected_exit_code=1)


def test_deleted_clones_of_many_stripe_counts_leave_four_caches(start_cluster):
    cluster = start_cluster(media="ram")
    Contents(cluster, "1MiB")
    cluster.run_keel("image", "publish", "data@base", "debian", "--stripes=1")
    acme = create_tenant(cluster, "acme", volumes=1)
    for stripe_count in range(2, 8):
        acme.run_keel("volume", "clone", "debian", "vm", f"--stripes={stripe_count}")
        acme.run_keel("volume", "delete", "vm")
    assert cluster.query_json("image", "list")[0]["cache_count"] == 4


@contextlib.contextmanager
def pause_nodes(cluster):
    for node_index in range(3):
        cluster.run_dev("pause", node_index)
    yield
    for node_index in range(3):
        cluster.run_dev("resume", node_index)


def request_publication(cluster):
    request = {"name": "debian", "origin": "data@base", "request_id": "first"}
    status, image = ApiClient(cluster).call_api("post", "/v1/images", request)
    assert (status, image["is_pending"]) == (200, True), image


def wait_until_published(cluster):
    wait_until(lambda: not cluster.query_json("image", "list")[0]["is_pending"], "it is complete")


def test_restarted_controller_finishes_an_interrupted_publication(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    contents = Contents(cluster)
    with pause_nodes(cluster):
        request_publication(cluster)
        cluster.run_dev("kill", "controller-0")
    cluster.run_dev("start", "controller-0")
    wait_until_published(cluster)
    cluster.wait_until_healthy()
    cluster.run_keel("volume", "clone", "debian", "vm")
    contents.check_volume(("default", "vm"), BASE, write_count=5)


def test_restore_keeps_a_pending_image_and_both_keys_of_a_later_clone(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, media="ram")
    operator, contents = Operator(cluster, tmp_path / "backup"), Contents(cluster)
    with pause_nodes(cluster):
        request_publication(cluster)
        operator.run_controller("backup")
    wait_until_published(cluster)
    cluster.run_keel("volume", "clone", "debian", "claimed")
    disk = CheckedDisk(cluster.attach_volume("claimed"))
    disk.expected_data = contents.data["default", "claimed"] = contents.data[BASE].copy()
    disk.write_random_blocks(50)

    operator.restore_and_finish(claimed_volume_count=1)
    wait_until_published(cluster)
    cluster.wait_until_healthy()
    cluster.detach_volume("claimed")
    contents.check_volume(("default", "claimed"))
    cluster.run_keel("volume", "clone", "debian", "later")
    contents.check_volume(("default", "later"), BASE, write_count=5)
