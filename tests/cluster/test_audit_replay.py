"""A restore repeats the committed changes since its backup, and no other request."""

import json
import os
import re
import secrets
import shutil
import signal
import time

import nbd
import pytest

from api_client import ApiClient, create_tenant
from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import MIB, wait_until
from restore_operator import Operator
from test_rollback import create_history, list_snapshot_names, roll_back_and_write
from test_snapshots import verify_contents

with_both_logs = pytest.mark.parametrize("has_effect_log", [True, False],
                                         ids=["effects", "requests"])


@pytest.fixture
def operator(start_cluster, tmp_path):
    return Operator(start_cluster(media="ram"), tmp_path / "backup")


def restore_from_logs(operator, has_effect_log):
    if not has_effect_log:
        operator.remove_effect_log()
    operator.restore_and_finish()


@with_both_logs
def test_retry_with_another_body_changes_nothing(operator, has_effect_log):
    cluster = operator.cluster
    contents = create_history(cluster)
    volume_id = cluster.query_json("volume", "show", "data")["volume_id"]
    tenant, admin = create_tenant(cluster, "acme"), ApiClient(cluster)
    tenant.run_keel("volume", "create", "small", "--size=1MiB")
    operator.run_controller("backup")

    resize = {"name": "small", "size_bytes": 2 * MIB, "request_id": "resize"}
    for body in resize, resize | {"size_bytes": 1 << 40}:
        assert tenant.call_api("post", "/v1/volume/update", body)[0] == 200
    assignment = {"volume_id": volume_id, "host_name": "former", "request_id": "assignment"}
    assert admin.call_api("post", "/v1/volume/assign", assignment)[0] == 200
    cluster.run_keel("volume", "unassign", "data", "former")
    assert admin.call_api("post", "/v1/volume/assign", assignment)[0] == 200
    tenant.run_keel("volume", "create", "scratch", "--size=1MiB")
    snapshot = tenant.query_json("snapshot", "create", "scratch@first")
    cluster.wait_until_healthy()
    rollback = {"volume_id": snapshot["volume_id"], "snapshot_volume_id": snapshot["volume_id"],
                "snapshot_id": snapshot["snapshot_id"], "request_id": "rollback"}
    assert tenant.call_api("post", "/v1/volume/rollback", rollback)[0] == 200
    tenant.call_api("post", "/v1/volume/rollback", rollback | {"volume_id": volume_id})

    restore_from_logs(operator, has_effect_log)
    volume = cluster.query_json("volume", "show", "data")
    assert (volume["volume_id"], volume["host_names"]) == (volume_id, [])
    assert tenant.query_json("volume", "show", "small")["size_bytes"] == 2 * MIB
    verify_contents(cluster, contents)


@with_both_logs
def test_rollback_without_a_reply_is_kept_from_a_backup_with_a_later_time(operator, has_effect_log):
    cluster = operator.cluster
    contents = create_history(cluster)
    cluster.run_keel("volume", "assign", "data", "former")
    operator.run_controller("backup")
    cluster.run_keel("volume", "unassign", "data", "former")
    cluster.run_keel("volume", "rollback", "data@first")
    roll_back_and_write(cluster, contents, "data@first")
    cluster.detach_and_wait_until_clean("data")
    if not has_effect_log:
        operator.remove_effect_log()

    # The first rollback's reply is lost, and the backup comes from an old snapshot of etcd.
    cluster.run_dev("kill", "controller-0")
    path = cluster.directory / "controller-0/audit.log"
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    first_rollback = next(line for line in lines if line["path"] == "/v1/volume/rollback")
    first_rollback["status"] = 503
    del first_rollback["object"]
    path.write_text("".join(json.dumps(line | {"time": "2001" + line["time"][4:]}) + "\n"
                            for line in lines))

    operator.restore_and_finish()
    assert cluster.query_json("volume", "show", "data")["host_names"] == []
    verify_contents(cluster, contents)


def test_rollback_that_no_node_has_received_is_kept(operator):
    cluster = operator.cluster
    contents = create_history(cluster)
    operator.run_controller("backup")
    controller_pid = cluster.get_processes()["controller-0"]["pid"]
    cluster.run_keel("volume", "rollback", "data@first")
    os.kill(controller_pid, signal.SIGKILL)

    operator.restore_and_finish()
    cluster.wait_until_healthy()
    verify_contents(cluster, contents | {"data": contents["data@first"]})


@pytest.mark.parametrize("is_attached", [True, False])
def test_newer_volume_keeps_its_rollback_snapshots_and_socket(operator, is_attached):
    cluster = operator.cluster
    operator.run_controller("backup")
    contents = create_history(cluster)
    roll_back_and_write(cluster, contents, "data@first")
    uri = cluster.attach_volume("data")
    if not is_attached:
        cluster.detach_and_wait_until_clean("data")

    operator.restore_and_finish(claimed_volume_count=int(is_attached))
    cluster.wait_until_healthy()
    assert list_snapshot_names(cluster) == ["data@restored-1", "data@restored-2"]
    if is_attached:
        cluster.detach_volume("data", "--force")
    assert cluster.attach_volume("data") == uri
    verify_contents(cluster, {"data": contents["data"], "data@restored-1": contents["data@first"],
                              "data@restored-2": contents["data@second"]})


@with_both_logs
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_released_host_that_returns_gets_nothing_back(operator, has_effect_log, is_rolled_back):
    cluster = operator.cluster
    tokens_path = cluster.directory / "credentials/tokens.toml"
    create_history(cluster)
    cluster.run_keel("volume", "assign", "data", "agent")
    if is_rolled_back:  # The backup precedes the attachment, and the host's token is unlimited.
        operator.run_controller("backup")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    if not is_rolled_back:
        operator.run_controller("backup")
        tokens_path.write_text(re.sub(r"name = .host@agent.", r'\g<0>\nhost_name = "agent"',
                                      tokens_path.read_text()))
    cluster.run_dev("pause", "agent")
    cluster.run_keel("host", "release", "agent")
    cluster.run_keel("volume", "unassign", "data", "agent")
    if is_rolled_back:
        cluster.run_keel("volume", "rollback", "data@first")
    if not has_effect_log:
        operator.remove_effect_log()

    operator.restore_database()
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_dev("resume", "agent")
    time.sleep(3)  # An accepted claim would arrive meanwhile.
    assert cluster.query_json("cluster", "status")["restore"]["claimed_volume_count"] == 0
    cluster.run_keel("cluster", "finish-restore", *operator.finish_flags)
    wait_until(lambda: cluster.list_attachments()[0]["state"] == "fenced", "the host is fenced")
    assert cluster.query_json("volume", "show", "data")["host_names"] == []
    with pytest.raises(nbd.Error):
        disk.write_range(0, BLOCK_BYTES)


@with_both_logs
def test_only_the_volume_of_a_host_that_is_down_stays_attached(operator, has_effect_log):
    cluster = operator.cluster
    for name in "earlier", "later", "held":
        cluster.create_volume(name, "1MiB")
    CheckedDisk(cluster.attach_volume("earlier")).fill_volume()
    operator.run_controller("backup")
    for name in "later", "held":
        CheckedDisk(cluster.attach_volume(name)).fill_volume()
    for name in "earlier", "later":
        cluster.detach_volume(name, "--force")
    holder = operator.get_volumes()["held"]["holder"]
    cluster.run_dev("kill", "agent")

    restore_from_logs(operator, has_effect_log)
    for name in "earlier", "later":
        cluster.run_keel("volume", "delete", name)
    message = cluster.run_keel("volume", "delete", "held", expected_exit_code=1).stderr
    assert (holder if has_effect_log else "unknown-after-restore") in message
    cluster.run_keel("host", "release", "agent" if has_effect_log else "unknown-after-restore")
    cluster.run_keel("volume", "delete", "held")


def test_logs_that_end_before_a_change_are_refused_after_all_nodes_have_restarted(operator,
                                                                                  tmp_path):
    cluster = operator.cluster
    cluster.create_volume("data", "1MiB")
    operator.run_controller("backup")
    cluster.run_keel("volume", "resize", "data", "--size=2MiB")
    old_logs = [shutil.copy(path, tmp_path)
                for path in (cluster.directory / "controller-0").glob("audit*.log")]
    end_revision = cluster.query_json("cluster", "status")["revision"]
    cluster.run_keel("volume", "resize", "data", "--size=3MiB")
    wait_until(lambda: any(int(path.read_text()) > end_revision
                           for path in cluster.directory.glob("node-*/*.revision")),
               "a node has stored the revision of the second resize")
    operator.lose_database()
    for name in cluster.get_processes():
        if name.startswith("node-"):
            cluster.run_dev("kill", name)
            cluster.run_dev("start", name)

    operator.run_controller("restore", "--audit-log", *old_logs)
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0)
    assert "knows of a change" in cluster.run_keel("cluster", "finish-restore",
                                                   expected_exit_code=1).stderr
    cluster.run_dev("kill", "controller-0")
    operator.run_restore("--force")
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")
    assert operator.get_volumes()["data"]["size_bytes"] == 3 * MIB


def test_deleted_predecessor_stays_deleted(operator):
    cluster = operator.cluster
    contents = create_history(cluster)
    operator.run_controller("backup")
    roll_back_and_write(cluster, contents, "data@first")
    cluster.detach_and_wait_until_clean("data")
    for name in "data@first", "data@second":
        cluster.run_keel("snapshot", "delete", name)

    operator.restore_and_finish()
    cluster.wait_until_healthy()
    assert list_snapshot_names(cluster) == []
    verify_contents(cluster, {"data": contents["data"]})


@with_both_logs
def test_key_rotation_is_kept(operator, has_effect_log):
    cluster = operator.cluster
    operator.create_disk("data")
    cluster.detach_volume("data")
    operator.run_controller("backup")
    keys_path = cluster.directory / "credentials/cluster.keys"
    new_key = secrets.token_hex(32) + "\n"
    keys_path.write_text(keys_path.read_text() + new_key)
    cluster.run_keel("cluster", "rotate-key")

    restore_from_logs(operator, has_effect_log)
    keys_path.write_text(new_key)
    cluster.reconfigure_process("controller-0")
    operator.disks["data"].connect(cluster.attach_volume("data"))
    operator.disks["data"].verify_volume()
    operator.create_disk("later")


def test_one_controllers_log_has_the_changes_of_all(start_cluster, tmp_path):
    cluster = start_cluster(media="ram", controllers=2)
    operator, admin = Operator(cluster, tmp_path / "backup"), ApiClient(cluster)
    cluster.create_volume("data", "1MiB")
    operator.run_controller("backup")
    cluster.run_dev("kill", "controller-0")
    assert admin.call_api("post", "/v1/volume/update", {"name": "data", "size_bytes": 2 * MIB},
                          controller_index=1)[0] == 200
    cluster.run_dev("kill", "controller-1")
    cluster.run_dev("start", "controller-0")
    cluster.run_keel("tenant", "create", "later")
    cluster.run_dev("kill", "controller-0")

    operator.run_restore("--force")
    cluster.run_dev("start", "controller-0")
    assert operator.get_volumes()["data"]["size_bytes"] == 2 * MIB


def test_disk_image_from_after_the_backup_is_refused(operator, tmp_path):
    cluster = operator.cluster
    operator.create_disk("data")
    operator.run_controller("backup")

    def get_generation():
        node = cluster.query_json("node", "show", "node-0")
        return node["stores"][0]["heartbeat"]["generation"]
    cluster.run_dev("kill", "node-0")
    shutil.copy(cluster.get_store_path("node-0"), tmp_path / "old.store")
    generation = get_generation()
    cluster.run_dev("start", "node-0")
    wait_until(lambda: get_generation() > generation + 2, "the store has a later generation")
    cluster.reconfigure_process("controller-0")  # Otherwise it logs generations once a minute.
    cluster.run_keel("tenant", "create", "later")
    cluster.run_dev("kill", "node-0")
    shutil.move(tmp_path / "old.store", cluster.get_store_path("node-0"))

    operator.restore_database()
    cluster.run_dev("start", "node-0")
    wait_until(lambda: "rolled back" in cluster.run_keel("node", "show", "node-0").stdout,
               "the store is refused")


def test_incomplete_logs_are_refused(operator):
    cluster = operator.cluster
    cluster.create_volume("data", "1MiB")
    operator.run_controller("backup")
    for size in "2MiB", "3MiB":
        cluster.run_keel("volume", "resize", "data", "--size", size)
    operator.lose_database()
    path = cluster.directory / "controller-0/audit.effects.log"
    lines = path.read_text().splitlines(keepends=True)

    for size_bytes, cause in (2 * MIB, "no effect log covers"), (3 * MIB, "end at revision"):
        index, = [index for index, line in enumerate(lines) if f":{size_bytes}," in line]
        later_lines = lines[index + 1:] if size_bytes < 3 * MIB else []
        path.write_text("".join(lines[:index] + later_lines))
        assert cause in operator.run_restore(expected_exit_code=1).stderr
    path.unlink()
    assert "are missing" in operator.run_restore(expected_exit_code=1).stderr
    assert "are incomplete" in operator.run_restore("--allow-incomplete-logs").stderr
    cluster.run_dev("start", "controller-0")
    assert operator.get_volumes()["data"]["size_bytes"] == 3 * MIB


def test_unwritable_logs_are_reported_and_then_completed(operator):
    cluster = operator.cluster
    cluster.run_keel("token", "create", "leaked", "--role=admin")
    directory = cluster.directory / "controller-0/logs"
    directory.mkdir()
    cluster.run_dev("kill", "controller-0")
    config_path = cluster.get_config_path("controller-0")
    config_path.write_text(config_path.read_text().replace("audit.log", "logs/audit.log"))
    # The first line rotates this sparse file, and then finds no directory.
    (directory / "audit.log").touch()
    os.truncate(directory / "audit.log", 100 * MIB)
    cluster.run_dev("start", "controller-0")
    cluster.wait_until_healthy()
    directory.rename(directory.with_name("old-logs"))
    directory.touch()
    cluster.run_keel("token", "revoke", "leaked")

    for problem in "its audit_log is out of date", "its effect log is out of date":
        wait_until(lambda: problem in cluster.run_keel("cluster", "status").stdout, problem)
    directory.unlink()
    cluster.wait_until_healthy()
    assert "/revoke" in (directory / "audit.log").read_text()
    assert '"revoked_tokens":["' in (directory / "audit.effects.log").read_text()


def test_creation_is_confirmed_only_when_the_backup_has_its_key(operator):
    cluster, admin = operator.cluster, ApiClient(operator.cluster)
    backup_path = cluster.directory / "controller-0/backup/latest.backup"
    for index in range(20):
        name = f"volume-{index}."
        assert admin.call_api("post", "/v1/volumes", {"name": name, "size_bytes": MIB})[0] == 200
        assert name in backup_path.read_text()

    (cluster.directory / "controller-0/regular-file").touch()
    cluster.reconfigure_process("controller-0", "backup_directory = 'regular-file/backup'")
    wait_until(lambda: "backup_directory is out of date"
               in cluster.run_keel("cluster", "status").stdout, "the backup has failed")
    status, reply = admin.call_api("post", "/v1/volumes", {"name": "last", "size_bytes": MIB})
    assert (status, "last" in operator.get_volumes()) == (503, False)
    assert "backup_directory" in reply["message"]
