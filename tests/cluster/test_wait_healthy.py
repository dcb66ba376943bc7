"""`keel cluster status --wait-healthy` passes only if the next restart is safe."""

import nbd
import pytest

from checked_disk import CheckedDisk
from harness import wait_until


def get_wait_error(cluster):
    return cluster.run_keel("cluster", "status", "--wait-healthy=1", expected_exit_code=1).stderr


def wait_for_problem(cluster, text):
    wait_until(lambda: text in cluster.run_keel("cluster", "status").stdout, f"status has {text}")
    assert text in get_wait_error(cluster)


def test_process_that_has_just_died_fails_the_wait(start_cluster):
    cluster = start_cluster(media="ram", controllers=3)
    wait_until(lambda: cluster.run_etcdctl("get", "/keel/controllers/controller-2"),
               "controller-2 has sent a heartbeat")
    for process in "controller-2", "node-2", "etcd-2":
        cluster.run_dev("kill", process)
        # Every attempt must fail. During an election of etcd, the error names no process.
        wait_until(lambda: f'"{process}" is down' in get_wait_error(cluster), "the error names it")
        cluster.run_dev("start", process)
        cluster.wait_until_healthy()


def test_client_of_a_fenced_export_fails_the_wait(cluster, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    disk = CheckedDisk(cluster.attach_volume("data"))
    run_on_second_host("volume", "attach", "data", "--force")
    with pytest.raises(nbd.Error):
        disk.fill_volume()
    assert '"data" is fenced' in get_wait_error(cluster)
    disk.handle.shutdown()
    cluster.wait_until_healthy()


def test_controller_without_its_keys_or_its_backup_fails_the_wait(cluster):
    cluster.create_volume("data", "1MiB")
    keys_path = cluster.directory / "credentials/cluster.keys"
    keys = keys_path.read_text()
    keys_path.write_text("0123456789abcdef" * 4)
    wait_for_problem(cluster, "lacks the cluster key")
    keys_path.write_text(keys)

    obstacle_path = cluster.directory / "controller-0/regular-file"
    obstacle_path.touch()
    cluster.reconfigure_process("controller-0", "backup_directory = 'regular-file/backup'")
    wait_for_problem(cluster, "backup_directory is out of date")
    obstacle_path.unlink()
    cluster.wait_until_healthy()
    assert "data" in (obstacle_path / "backup/latest.backup").read_text()
