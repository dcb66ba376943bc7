"""A name that passes to another volume never redirects an attachment or a change."""

import nbd
import pytest

from api_client import ApiClient, create_tenant
from checked_disk import CheckedDisk
from harness import MIB
from restore_operator import Operator


@pytest.fixture
def operator(start_cluster, tmp_path):
    return Operator(start_cluster(media="ram"), tmp_path / "backup")


@pytest.mark.parametrize("next_step", ["restart_agent", "reuse_name", "detach"])
def test_attachment_follows_a_volume_that_a_restore_renames(operator, next_step):
    cluster = operator.cluster
    cluster.create_volume("v", "8MiB")
    operator.run_controller("backup")
    cluster.run_keel("volume", "delete", "v")
    operator.create_disk("v")
    disk, uri = operator.disks["v"], cluster.attach_volume("v")
    operator.restore_and_finish(claimed_volume_count=1)
    restored_name, = operator.get_volumes().keys() - {"v"}

    if next_step == "restart_agent":
        cluster.reconfigure_process("agent")
        disk.connect(uri)
    if next_step == "reuse_name":
        cluster.run_keel("volume", "delete", "v")
        operator.create_disk("v")
        cluster.detach_volume("v")
    disk.write_random_blocks(100)
    disk.verify_volume()

    cluster.detach_volume(restored_name)
    with pytest.raises(nbd.Error):
        disk.handle.pread(512, 0)
    disk.connect(cluster.attach_volume(restored_name))
    disk.verify_volume()


@pytest.mark.parametrize("has_identifiers", [True, False])
def test_replayed_resize_applies_only_to_the_resized_volume(operator, has_identifiers):
    cluster = operator.cluster
    for name in "v", "grown":
        cluster.create_volume(name, "8MiB")
    cluster.run_keel("volume", "resize", "v", "--size=16MiB")
    cluster.run_keel("volume", "delete", "v")
    cluster.create_volume("v", "4MiB")
    operator.run_controller("backup")
    cluster.run_keel("volume", "resize", "grown", "--size=32MiB")

    def remove_identifiers(line):
        line.pop("object", None)
        line.get("body", {}).pop("volume_id", None)
    if not has_identifiers:  # As in version 0.1.0.
        operator.remove_effect_log(remove_identifiers)

    operator.restore_and_finish()
    sizes = {name: volume["size_bytes"] for name, volume in operator.get_volumes().items()}
    assert sizes == {"v": 4 * MIB, "grown": 32 * MIB}


def test_request_with_an_identifier_reaches_no_other_volume(shared_cluster):
    cluster = shared_cluster
    deleted_id = cluster.create_volume("v", "4MiB")["volume_id"]
    cluster.run_keel("volume", "delete", "v")
    current_id = cluster.create_volume("v", "4MiB")["volume_id"]
    for client, volume_id in [(ApiClient(cluster), deleted_id),
                              (create_tenant(cluster, "other"), current_id)]:
        assert client.call_api("get", "/v1/volume", name="v", volume_id=volume_id)[0] == 404
        for path, body in [("/v1/volume/update", {"name": "v", "size_bytes": 8 * MIB}),
                           ("/v1/snapshots", {"volume_name": "v", "name": "s"})]:
            assert client.call_api("post", path, body | {"volume_id": volume_id})[0] == 404
    volume = cluster.query_json("volume", "show", "v")
    assert (volume["size_bytes"], volume["snapshot_count"]) == (4 * MIB, 0)


def test_attached_volumes_swap_their_names(operator):
    cluster, disks = operator.cluster, operator.disks
    for name in "a", "b":
        operator.create_disk(name)
    uris = {name: cluster.attach_volume(name) for name in disks}
    cluster.run_keel("snapshot", "create", "a@first")
    snapshot_data = bytes(disks["a"].expected_data)
    for old_name, new_name in ("a", "temporary"), ("b", "a"), ("temporary", "b"):
        assert cluster.query_json("volume", "rename", old_name, new_name)["name"] == new_name

    for restarted_process in "controller-0", "agent", None:
        assert operator.get_volumes().keys() == {"a", "b"}
        assert (cluster.attach_volume("a"), cluster.attach_volume("b")) == (uris["b"], uris["a"])
        for name, disk in disks.items():
            disk.connect(uris[name])
            disk.write_random_blocks(20)
            disk.verify_volume()
        snapshot = CheckedDisk(cluster.attach_volume("b@first"))
        snapshot.expected_data = snapshot_data
        snapshot.verify_volume()
        if restarted_process:
            cluster.reconfigure_process(restarted_process)


def test_rename_refuses_a_name_that_is_in_use(shared_cluster):
    cluster, client = shared_cluster, ApiClient(shared_cluster)
    for name in "source", "taken", "prefix@first":
        cluster.create_volume(name, "1MiB")
    cluster.run_keel("snapshot", "create", "source@first")
    for new_name in "taken", "source@first", "prefix":
        assert "already exists" in client.get_error("volume", "rename", "source", new_name)
    assert "new_name" in client.get_error("volume", "rename", "source", "a\tb")
    cluster.attach_volume("source@first")
    assert "detach it first" in client.get_error("volume", "rename", "source", "free")
