"""A restore of the control plane from a backup that is older than the cluster's state."""

import os
import signal

import pytest

from checked_disk import CheckedDisk, create_filled_volume
from harness import run_keel, wait_until
from restore_operator import Operator

# A restored database counts its revisions from the Unix time in microseconds.
RESTORED_REVISION_MIN = 10**15


@pytest.fixture
def operator(start_cluster, tmp_path):
    return Operator(start_cluster(media="ram"), tmp_path / "backup")


def test_old_backup_loses_no_write_and_interrupts_no_holder(operator, tmp_path):
    cluster, disks = operator.cluster, operator.disks
    for name in "attached", "detached", "deleted":
        operator.create_disk(name)
    token = cluster.query_json("token", "create", "leaked", "--role=admin")["token"]
    operator.run_controller("backup")

    # Every kind of change follows the backup.
    cluster.run_keel("token", "revoke", "leaked")
    cluster.run_dev("add-node")
    operator.create_disk("new")
    for name in "detached", "deleted":
        cluster.detach_volume(name)
    cluster.run_keel("volume", "delete", "deleted")
    disks["detached"].connect(cluster.attach_volume("detached"))
    cluster.run_keel("node", "drain", "node-0", "--wait=120")
    for name in "attached", "detached":
        cluster.run_keel("volume", "resize", name, "--size=16MiB")
        disks[name].write_random_blocks(100)
    cluster.detach_and_wait_until_clean("detached")
    before = operator.get_volumes()

    operator.restore_database()
    disks["attached"].write_random_blocks(100)
    operator.wait_for_restore_status(unreported_node_count=0, claimed_volume_count=2)
    wait_until(lambda: len(cluster.query_json("node", "list")) == 5, "the added node has joined")
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")

    after = operator.get_volumes()
    assert after["detached"]["size_bytes"] == before["detached"]["size_bytes"]
    for name in "attached", "new":
        for key in "volume_id", "lease_epoch", "holder", "size_bytes", "qos":
            assert after[name][key] == before[name][key]
        disks[name].write_random_blocks(100)
        disks[name].verify_volume()
        cluster.detach_volume(name)
    # Its members are not created again, so it does not read as zeros.
    assert after["deleted"]["health"] == "unavailable"
    cluster.run_keel("volume", "delete", "deleted")
    cluster.wait_until_healthy()
    cluster.run_dev("kill", "node-1")
    for name in "attached", "detached", "new":
        disks[name].connect(cluster.attach_volume(name))
        disks[name].verify_volume()
        assert operator.get_volumes()[name]["lease_epoch"] > before[name]["lease_epoch"] + 1000

    config_path = tmp_path / "leaked.toml"
    config_path.write_text("".join(
        f'token = "{token}"\n' if line.startswith("token") else line
        for line in cluster.config_path.read_text().splitlines(keepends=True)))
    result = run_keel("node", "list", config_path=config_path, expected_exit_code=1)
    assert "revoked" in result.stderr


def test_orphans_outlive_a_restore_until_they_are_discarded(operator, tmp_path):
    cluster = operator.cluster
    operator.run_controller("backup")
    operator.create_disk("new")
    cluster.detach_and_wait_until_clean("new")
    later_operator = Operator(cluster, tmp_path / "later-backup")
    later_operator.run_controller("backup")

    status = operator.restore_and_finish()
    assert status["restore"]["orphan_member_count"] == 12
    operator.wait_for_member_lists(RESTORED_REVISION_MIN)
    assert later_operator.restore_and_finish()["restore"]["orphan_member_count"] == 0
    operator.disks["new"].connect(cluster.attach_volume("new"))
    operator.disks["new"].verify_volume()
    cluster.detach_volume("new")

    operator.restore_and_finish()
    assert operator.count_replica_bytes() > 0
    cluster.run_keel("cluster", "discard-orphans")
    wait_until(lambda: operator.count_replica_bytes() == 0, "the nodes have deleted the orphans")


def test_restore_after_an_outage_that_also_destroyed_a_node(operator):
    cluster = operator.cluster
    operator.create_disk("data")
    operator.run_controller("backup")
    cluster.detach_volume("data")
    disk = operator.disks["data"]
    disk.connect(uri := cluster.attach_volume("data"))
    # The stripes that have both nodes keep the next writes on one surviving member only.
    cluster.run_dev("kill", "node-1")
    disk.write_random_blocks(200)

    for name in "agent", 0, 2, 3:
        cluster.run_dev("kill", name)

    operator.restore_database()
    for name in 1, 2, 3, "agent":
        cluster.run_dev("start", name)
    operator.wait_for_restore_status(unreported_node_count=1)
    assert "node-0" in cluster.run_keel("cluster", "finish-restore", expected_exit_code=1).stderr
    wait_until(lambda: '"node-0" is down' in cluster.run_keel("cluster", "status").stdout,
               "node-0 counts as down")
    cluster.run_keel("node", "remove", "node-0")
    cluster.run_keel("cluster", "finish-restore")

    disk.connect(uri)
    disk.verify_volume()
    cluster.wait_until_healthy()


def test_volume_grows_after_a_lost_disk_and_a_claim_that_names_an_unknown_store(operator):
    cluster = operator.cluster
    operator.create_disk("data")
    cluster.run_keel("volume", "resize", "data", "--size=8GiB")
    operator.run_controller("backup")
    cluster.run_dev("add-node")
    cluster.wipe_node("node-0")
    cluster.run_keel("node", "drain", "node-1", "--wait=170")
    cluster.wait_until_healthy()
    stripes = cluster.query_json("volume", "show", "data")["stripes"]
    assert "node-4" in [member["node_name"] for stripe in stripes for member in stripe["members"]]

    # The backup lacks the failure domain of node-4, which reports only after the holder's claim.
    cluster.run_dev("kill", "node-4")
    operator.restore_database()
    operator.wait_for_restore_status(unreported_node_count=0, claimed_volume_count=1)
    cluster.run_dev("start", "node-4")
    wait_until(lambda: len(cluster.query_json("node", "list")) == 5, "node-4 has reported")
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")
    cluster.wait_until_healthy()

    cluster.run_keel("volume", "resize", "data", "--size=16GiB", "--wait=170")
    operator.disks["data"].verify_volume()
    cluster.detach_volume("data")
    cluster.run_keel("volume", "delete", "data")
    assert {(store["replica_count"], store["booked_bytes"])
            for node in cluster.query_json("node", "list") for store in node["stores"]} == {(0, 0)}


def test_snapshots_and_clones_are_those_that_the_nodes_have(operator):
    cluster = operator.cluster
    operator.create_disk("data")
    disk = operator.disks["data"]
    contents = []

    def take_snapshot(name):
        cluster.run_keel("snapshot", "create", "data", name)
        contents.append(bytes(disk.expected_data))
        disk.write_random_blocks(100)

    take_snapshot("deleted")
    take_snapshot("kept")
    operator.run_controller("backup")
    cluster.run_keel("snapshot", "delete", "data@deleted")
    take_snapshot("newer")
    cluster.run_keel("volume", "clone", "data@newer", "clone")
    cluster.attach_volume("clone")
    revision = cluster.query_json("cluster", "status")["revision"]
    cluster.create_volume("unrelated", "8MiB", stripes=8)
    operator.wait_for_member_lists(revision)

    operator.restore_database()
    operator.wait_for_restore_status(unreported_node_count=0, claimed_volume_count=2)
    cluster.run_keel("cluster", "finish-restore")
    operator.wait_for_member_lists(RESTORED_REVISION_MIN)
    take_snapshot("last")

    names = [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list", "data")]
    assert names == ["kept", "restored-3", "last"]
    for name in names:
        cluster.run_keel("volume", "clone", f"data@{name}", name)
    cluster.detach_volume("clone")
    for name, expected_data in [*zip(names, contents[1:]), ("clone", contents[2])]:
        clone = CheckedDisk(cluster.attach_volume(name))
        clone.expected_data = expected_data
        clone.verify_volume()


@pytest.mark.parametrize("has_failover", [False, True])
def test_snapshot_whose_marker_is_still_in_a_tail_is_kept(operator, has_failover):
    cluster = operator.cluster
    disk = create_filled_volume(cluster)
    first, second, _ = cluster.get_stripe_nodes("data")
    pids = [cluster.get_processes()[name]["pid"] for name in (first, second, "agent")]
    cluster.run_keel("snapshot", "create", "data", "last")
    # The next heartbeat would commit the marker's settlement.
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
        if has_failover and pid == pids[0]:
            disk.verify_volume()
    operator.run_controller("backup")

    operator.restore_database()
    cluster.wipe_node(second)
    for name in first, "agent":
        cluster.run_dev("start", name)
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")
    cluster.run_keel("volume", "clone", "data@last", "clone")
    disk.connect(cluster.attach_volume("clone"))
    disk.verify_volume()


def test_refusals_name_their_cause(operator):
    cluster = operator.cluster
    cluster.create_volume("data", "8MiB")
    operator.run_controller("backup")
    assert operator.backup_path.stat().st_mode & 0o077 == 0
    assert "stop all controllers" in operator.run_restore("--force", expected_exit_code=1).stderr
    cluster.run_dev("kill", "controller-0")
    assert "use --force" in operator.run_restore(expected_exit_code=1).stderr

    backup = operator.backup_path.read_text()
    operator.lose_database()
    assert "no complete cluster" in operator.run_controller("backup", expected_exit_code=1).stderr
    for contents, cause in [
            (backup[:-10], "truncated or damaged"), ("text", "is not a file of"),
            (backup.replace('_version":1', '_version":99'), "has backup version 99")]:
        operator.backup_path.write_text(contents)
        assert cause in operator.run_restore(expected_exit_code=1).stderr
    operator.backup_path.write_text(backup)
    next(cluster.directory.rglob("cluster.keys")).write_text("0123456789abcdef" * 4)
    assert "cluster key" in operator.run_restore(expected_exit_code=1).stderr
