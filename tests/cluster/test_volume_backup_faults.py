"""`keel backup` while daemons and the S3 server fail."""

import signal

import pytest

from api_client import ApiClient
from checked_disk import BLOCK_BYTES, create_filled_volume
from harness import MIB, wait_until
from restore_operator import Operator
from volume_backups import needs_minio

pytestmark = needs_minio

# A pack of 8 MiB takes 4 s.
SLOW_DAEMON = {"bandwidth": "2MiB/s", "transfers_per_job": 1}


def wait_for_checkpoint(server):
    # The second pack is followed by a checkpoint, whose object is then longer than an empty one.
    wait_until(lambda: any("/checkpoints/" in key and size > 104
                           for key, size in server.list_objects().items()), "it has a checkpoint")


def test_other_daemon_resumes_a_backup_and_a_paused_one_changes_nothing(backups):
    cluster, server = backups.cluster, backups.server
    disk = create_filled_volume(cluster, "96MiB", stripes=2)
    expected_data = bytes(disk.expected_data)
    paused = backups.start_daemon("paused", **SLOW_DAEMON)
    backups.exit_stack.callback(paused.send_signal, signal.SIGCONT)
    job = backups.run_backup("create", "data", "--no-wait")
    wait_for_checkpoint(server)
    paused.send_signal(signal.SIGSTOP)
    early_keys = {key for key in server.list_objects() if "/packs/" in key}
    disk.write_random_blocks(10)
    assert backups.list_states() == {job["backup_id"]: "creating"}
    assert not server.list_objects("backups/")
    assert "state=creating" in backups.get_error("backup", "restore", job["backup_id"], "early")
    backups.wait_for_problem('daemon "paused" is down')

    backups.start_daemon("second")
    assert backups.wait_for_job(job)["daemon_name"] == "second"
    later_keys = {key for key in server.list_objects() if "/packs/" in key} - early_keys
    assert 0 < len(later_keys) < 12
    paused.send_signal(signal.SIGCONT)
    paused.terminate()
    assert paused.wait() == 0
    backups.run_backup("remove-daemon", "paused")
    backups.verify_restore(job, expected_data)
    backups.run_backup("delete", job["backup_id"])
    assert server.list_objects() == {}


def test_restored_volume_is_unusable_until_another_daemon_has_completed_it(backups):
    disk = create_filled_volume(backups.cluster, "96MiB")
    daemon = backups.start_daemon("first")
    backup = backups.run_backup("create", "data")
    daemon.terminate()
    daemon.wait()
    daemon = backups.start_daemon("slow", **SLOW_DAEMON)
    cancelled_job, job = (backups.run_backup("restore", backup["backup_id"], name, "--no-wait")
                          for name in ("cancelled", "restored"))
    assert backups.run_backup("cancel", cancelled_job["job_id"])["error"] == "it was cancelled"
    backups.wait_for_job(job, lambda job: job["done_bytes"] > 0)
    daemon.kill()
    for command in (["volume", "attach", "restored", "--force"], ["backup", "create", "restored"],
                    ["snapshot", "create", "restored", "s"],
                    ["volume", "salvage", "restored", "--accept-data-loss"]):
        assert "backup" in backups.get_error(*command)

    backups.start_daemon("second")
    backups.wait_for_job(job)
    backups.verify_volume("restored", disk.expected_data)
    assert "does not exist" in backups.get_error("volume", "show", "cancelled")


def test_restore_refuses_a_rename_and_fails_after_the_deletion_of_a_finished_volume(backups):
    cluster = backups.cluster
    cluster.create_volume("empty", "1MiB")
    create_filled_volume(cluster, "64MiB")
    daemon = backups.start_daemon("first")
    backup = backups.run_backup("create", "empty", "data")
    daemon.terminate()
    daemon.wait()
    backups.start_daemon("slow", **SLOW_DAEMON | {"bandwidth": "4MiB/s"})
    job = backups.run_backup("restore", backup["backup_id"], "--suffix=-2", "--no-wait")
    backups.wait_for_job(job, lambda job: job["done_bytes"] > 0)
    backups.server.process.send_signal(signal.SIGSTOP)
    # After a swap of two names, each volume would get the other's data.
    assert "is restoring" in backups.get_error("volume", "rename", "empty-2", "renamed")
    cluster.run_keel("volume", "delete", "empty-2")
    backups.server.process.send_signal(signal.SIGCONT)
    assert '"empty-2" has been deleted' in backups.get_error("backup", "wait", job["job_id"])
    assert "does not exist" in backups.get_error("volume", "show", "data-2")


@pytest.mark.parametrize("is_finished", [True, False], ids=["finished", "unfinished"])
def test_restore_of_the_control_plane_unlocks_only_a_complete_volume(backups, tmp_path,
                                                                     is_finished):
    cluster, server = backups.cluster, backups.server.process
    operator = Operator(cluster, tmp_path / "control-plane.backup")
    disk = create_filled_volume(cluster)
    backups.start_daemon()
    backup_id = backups.run_backup("create", "data")["backup_id"]
    server.send_signal(signal.SIGSTOP)
    backups.exit_stack.callback(server.send_signal, signal.SIGCONT)
    job = backups.run_backup("restore", backup_id, "restored", "--no-wait")
    operator.run_controller("backup")
    if is_finished:
        server.send_signal(signal.SIGCONT)
        backups.wait_for_job(job)
    operator.restore_and_finish()

    if is_finished:
        backups.verify_volume("restored", disk.expected_data)
        return
    for command in ["volume", "attach", "restored"], ["snapshot", "create", "restored", "s"]:
        assert "may be incomplete" in backups.get_error(*command)
    cluster.attach_volume("restored", "--force")
    cluster.run_keel("snapshot", "create", "restored", "s")


def test_restore_of_the_control_plane_leaves_no_objects_of_an_unfinished_backup(backups, tmp_path):
    operator = Operator(backups.cluster, tmp_path / "control-plane.backup")
    create_filled_volume(backups.cluster, "96MiB")
    operator.run_controller("backup")
    daemon = backups.start_daemon("slow", **SLOW_DAEMON)
    job = backups.run_backup("create", "data", "--no-wait")
    backups.wait_for_job(job, lambda job: job["done_bytes"] > 0)
    daemon.kill()
    operator.restore_and_finish()
    backups.start_daemon("second")
    backups.run_backup("delete", backups.run_backup("create", "data")["backup_id"])
    assert backups.server.list_objects() == {}


def test_request_repeated_after_a_restore_of_the_control_plane_backs_up_one_snapshot(
        backups, tmp_path):
    def request_backup():
        status, job = ApiClient(backups.cluster).call_api(
            "post", "/v1/backups", {"volume_names": ["data"], "request_id": "nightly"})
        assert status == 200, job
        return job

    operator = Operator(backups.cluster, tmp_path / "control-plane.backup")
    disk = create_filled_volume(backups.cluster, "96MiB")
    operator.run_controller("backup")
    daemon = backups.start_daemon("slow", **SLOW_DAEMON)
    request_backup()
    wait_for_checkpoint(backups.server)
    daemon.kill()
    for offset in 0, 96 * MIB - BLOCK_BYTES:
        disk.write_range(offset, BLOCK_BYTES)
    operator.restore_and_finish()
    backups.start_daemon("second")
    job = backups.wait_for_job(request_backup())
    backups.verify_restore(job, disk.expected_data)
    backups.run_backup("delete", job["backup_id"])
    assert backups.server.list_objects() == {}


def test_full_slow_and_unreachable_bucket_show_in_the_status_and_only_delay_jobs(backups):
    cluster, server = backups.cluster, backups.server
    disk = create_filled_volume(cluster)
    backups.start_daemon(scan_interval="1s",
                         bucket_settings={"retry_timeout": "0s", "slow_timeout": "1s"})
    server.set_quota(MIB)
    assert "Quota" in backups.get_error("backup", "create", "data")
    backups.wait_for_problem("the bucket is full")
    job, = backups.run_backup("jobs")
    server.kill_server()
    backups.wait_for_problem("the bucket is unreachable")
    assert backups.list_states() == {job["backup_id"]: "creating"}
    cancelled_job = backups.run_backup("create", "data", "--no-wait")
    backups.run_backup("cancel", cancelled_job["job_id"])
    cluster.detach_volume("data")
    assert "is unfinished" in backups.get_error("volume", "delete", "data")

    server.start_server()
    server.set_quota(0)
    wait_until(lambda: backups.list_states() == {job["backup_id"]: "complete"}, "jobs have ended")
    server.process.send_signal(signal.SIGSTOP)
    verification = backups.run_backup("verify", job["backup_id"], "--no-wait")
    backups.wait_for_problem("the bucket is slow")
    server.process.send_signal(signal.SIGCONT)
    backups.wait_for_job(verification)
    cluster.run_keel("volume", "delete", "data")
    backups.verify_restore(job, disk.expected_data)


def test_backup_and_restore_continue_without_a_node_and_across_a_controller_restart(backups):
    cluster = backups.cluster
    disk = create_filled_volume(cluster, "32MiB", stripes=4)
    backups.start_daemon(bandwidth="16MiB/s", transfers_per_job=1)
    for command in "create", "restore":
        job = backups.run_backup(*(["create", "data"] if command == "create" else
                                   ["restore", *backups.list_states(), "restored"]), "--no-wait")
        backups.wait_for_job(job, lambda job: job["done_bytes"] > 0)
        node_name = cluster.get_stripe_nodes("data" if command == "create" else "restored")[0]
        for process_name in node_name, "controller-0":
            cluster.run_dev("kill", process_name)
        cluster.run_dev("start", "controller-0")
        backups.wait_for_job(job)
        cluster.run_dev("start", node_name)
        cluster.wait_until_healthy()
    backups.verify_volume("restored", disk.expected_data)
