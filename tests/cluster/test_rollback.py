"""`keel volume rollback`, through the command line and NBD."""

import json
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from api_client import ApiClient, create_tenant
from checked_disk import BLOCK_BYTES, create_filled_volume
from harness import MIB, run_command, wait_until
from restore_operator import Operator
from test_snapshots import detach_all, open_disk, take_snapshot, verify_contents


def create_history(cluster):
    """Returns the contents, by name, of the detached volume "data" and its two snapshots."""
    disk = create_filled_volume(cluster, "4MiB", stripes=3)
    contents = {}
    for name in "data@first", "data@second":
        contents[name] = take_snapshot(cluster, name, disk)
        disk.write_random_blocks(100)
    cluster.detach_and_wait_until_clean("data")
    return contents | {"data": bytes(disk.expected_data)}


def roll_back_and_write(cluster, contents, snapshot_name):
    """Returns the volume's disk."""
    cluster.run_keel("volume", "rollback", snapshot_name)
    disk = open_disk(cluster, "data", contents[snapshot_name])
    disk.generator.seed(len(contents))
    disk.verify_volume()
    disk.write_random_blocks(50)
    contents["data"] = disk.expected_data
    return disk


def list_snapshot_names(cluster):
    return [f"{snapshot['volume_name']}@{snapshot['name']}"
            for snapshot in cluster.query_json("snapshot", "list")]


def test_volume_keeps_its_name_settings_socket_and_snapshots(start_cluster):
    cluster = start_cluster(media="ram")
    contents = create_history(cluster)
    cluster.run_keel("volume", "resize", "data", "--size=5MiB")
    previous = cluster.query_json("volume", "update", "data", "--tier=performance", "--weight=7")
    uri = cluster.attach_volume("data")
    cluster.detach_volume("data")

    for name, target in ("data@third", "data@first"), ("data@fourth", "data@second"):
        disk = roll_back_and_write(cluster, contents, target)
        contents[name] = take_snapshot(cluster, name, disk)
        verify_contents(cluster, contents)
        assert cluster.attach_volume("data") == uri
        cluster.detach_and_wait_until_clean("data")

    volume, = cluster.query_json("volume", "list")
    for key in "name", "size_bytes", "tier", "qos", "overrides":
        assert volume[key] == previous[key]
    assert list_snapshot_names(cluster) == [
        "data@first", "data@second", "data@third", "data@fourth"]
    cluster.run_keel("volume", "clone", "data@third", "clone")
    for command in "kill", "start":
        cluster.run_dev(command, "agent")
    disk = open_disk(cluster, "data", contents["data"])
    disk.connect(cluster.attach_volume("data", "--tcp"))
    disk.verify_volume()

    detach_all(cluster, contents)
    cluster.run_keel("volume", "rename", "data", "renamed")
    cluster.run_keel("snapshot", "delete", "renamed@third")
    verify_contents(cluster, {"clone": contents["data@third"],
                              "renamed@first": contents["data@first"]})
    detach_all(cluster, ["clone", "renamed@first"])
    for name in "renamed", "clone":
        cluster.run_keel("volume", "delete", name, "--with-snapshots")
    assert cluster.query_json("cluster", "status")["stripe_count"] == 0


def test_dirty_bitmap_continues_from_the_target_and_not_from_a_later_snapshot(start_cluster):
    cluster = start_cluster(media="ram")
    contents = create_history(cluster)
    cluster.run_keel("volume", "resize", "data", "--size=64MiB")
    cluster.run_keel("volume", "rollback", "data@first")
    disk = open_disk(cluster, "data", contents["data@first"])
    disk.write_range(MIB, BLOCK_BYTES)
    disk.handle.trim(32 * MIB, 32 * MIB)
    cluster.run_keel("snapshot", "create", "data@third")
    uri = cluster.attach_volume("data@third")
    extents = json.loads(
        run_command("nbdinfo", "--json", "--map=qemu:dirty-bitmap:first", uri).stdout)
    assert [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 1
            ] == [(MIB, BLOCK_BYTES)]
    run_command("nbdinfo", "--map=qemu:dirty-bitmap:second", uri, expected_exit_code=1)


def test_attached_volume_is_refused_and_a_released_holder_changes_nothing(start_cluster):
    cluster = start_cluster(media="ram")
    contents = create_history(cluster)
    disk = open_disk(cluster, "data", contents["data"])
    assert "is attached to" in cluster.run_keel(
        "volume", "rollback", "data@first", expected_exit_code=1).stderr
    disk.verify_volume()

    cluster.run_keel("host", "release", cluster.query_json("volume", "show", "data")["holder"])
    cluster.run_keel("volume", "rollback", "data@first")
    with pytest.raises(nbd.Error):
        while True:
            disk.write_random_blocks(10)
    verify_contents(cluster, {"data": contents["data@first"]})
    assert [attachment["volume_name"] for attachment in cluster.list_attachments()] == ["data"]


def test_only_the_owner_rolls_back_and_its_quota_need_not_grow(shared_cluster):
    owner = create_tenant(shared_cluster, "owner", volumes=1, size="1MiB", reservation_iops=250)
    owner.run_keel("volume", "create", "data", "--size=1MiB")
    snapshot = owner.query_json("snapshot", "create", "data@first")
    request = {"volume_id": snapshot["volume_id"], "snapshot_volume_id": snapshot["volume_id"],
               "snapshot_id": snapshot["snapshot_id"]}
    observer = create_tenant(shared_cluster, "observer")
    assert observer.call_api("post", "/v1/volume/rollback", request)[0] == 404
    assert "VOLUME@SNAPSHOT" in owner.get_error("volume", "rollback", "data")
    assert "does not exist" in owner.get_error("volume", "rollback", "data@absent")
    owner.run_keel("volume", "rollback", "data@first")


def test_request_that_is_repeated_across_a_controller_crash_applies_once(start_cluster):
    cluster = start_cluster(media="ram", controllers=3)
    contents = create_history(cluster)
    snapshot = cluster.query_json("snapshot", "show", "data@first")
    request = {"volume_id": snapshot["volume_id"], "snapshot_volume_id": snapshot["volume_id"],
               "snapshot_id": snapshot["snapshot_id"], "request_id": "repeated"}
    client = ApiClient(cluster)

    def send_request(index):
        return wait_until(
            lambda: client.call_api("post", "/v1/volume/rollback", request, index)[1].get(
                "volume_id"), f"controller-{index} has answered")
    with ThreadPoolExecutor() as executor:
        volume_id, = set(executor.map(send_request, range(3)))
    cluster.run_dev("kill", "controller-0")
    disk = open_disk(cluster, "data", contents["data@first"])
    disk.write_random_blocks(50)
    cluster.run_dev("start", "controller-0")
    assert send_request(0) == volume_id
    disk.verify_volume()


def test_snapshots_of_a_predecessor_survive_the_rebuild_of_every_node(start_cluster):
    cluster = start_cluster(media="ram", nodes=3)
    contents = create_history(cluster)
    roll_back_and_write(cluster, contents, "data@first")
    cluster.detach_volume("data")
    for index in range(3):
        cluster.wait_until_healthy()
        cluster.wipe_node(f"node-{index}")
    cluster.wait_until_healthy()
    verify_contents(cluster, contents)


def list_origins(cluster, name):
    """A rebuild shares the snapshot's blocks only if the grants name its sequences."""
    request = {"volume_name": name, "holder": "test", "is_forced": True}
    _, lease = ApiClient(cluster).call_api("post", "/v1/leases/attach", request)
    return [grant["capability"]["origin"] for grant in lease["stripes"]]


@pytest.mark.parametrize("final_state", ["attached", "detached", "never attached"])
def test_restore_of_an_earlier_backup_keeps_the_rollbacks(start_cluster, tmp_path, final_state):
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    contents = create_history(cluster)
    operator.run_controller("backup")
    cluster.run_keel("volume", "resize", "data", "--size=5MiB")
    disk = roll_back_and_write(cluster, contents, "data@first")
    data = take_snapshot(cluster, "data@third", disk)
    # The backup lacks its name.
    contents["data@restored-3"] = contents["data"] = data
    cluster.detach_and_wait_until_clean("data")
    revision = cluster.query_json("cluster", "status")["revision"]
    volume = cluster.query_json("volume", "rollback", "data@third")
    if final_state != "never attached":
        disk = open_disk(cluster, "data", data)
        disk.write_random_blocks(50)
        contents["data"] = disk.expected_data
    if final_state == "detached":
        cluster.detach_volume("data")
    operator.wait_for_member_lists(revision)

    operator.restore_and_finish(claimed_volume_count=int(final_state == "attached"))
    restored, = operator.get_volumes().values()
    assert (restored["volume_id"], restored["size_bytes"]) == (volume["volume_id"], 5 * MIB)
    cluster.wait_until_healthy()
    verify_contents(cluster, contents)
    disk = open_disk(cluster, "data", contents["data"])
    disk.fill_volume()
    disk.verify_volume()
    assert list_origins(cluster, "data") == list_origins(cluster, "data@restored-3")


def test_rollback_that_only_the_audit_log_names_gets_its_origin(start_cluster, tmp_path):
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    contents = create_history(cluster)
    operator.run_controller("backup")
    roll_back_and_write(cluster, contents, "data@first")
    cluster.detach_and_wait_until_clean("data")

    operator.remove_effect_log()
    operator.restore_and_finish()
    cluster.wait_until_healthy()
    verify_contents(cluster, contents)
    assert list_origins(cluster, "data") == list_origins(cluster, "data@first")


def test_volume_detached_after_the_backup_is_rolled_back(start_cluster, tmp_path):
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    contents = create_history(cluster)
    cluster.attach_volume("data")
    operator.run_controller("backup")
    cluster.detach_volume("data")
    operator.restore_and_finish()
    cluster.wait_until_healthy()
    roll_back_and_write(cluster, contents, "data@first")
