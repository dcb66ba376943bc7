"""`keel cluster status --wait-healthy` passes only if the next restart is safe."""

import re
import socket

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


@pytest.mark.parametrize("is_agents_token", [True, False])
def test_agent_that_reaches_no_controller_fails_the_wait(cluster, exit_stack, is_agents_token):
    cluster.create_volume("data", "1MiB")
    cluster.attach_volume("data")
    # The agent needs a controller to verify any token but its own.
    token = (cluster.directory / "agent/host.token").read_text().strip()
    if is_agents_token:
        cluster.config_path.write_text(
            re.sub(r"token = .*", f'token = "{token}"', cluster.config_path.read_text()))
    closed_socket = exit_stack.enter_context(socket.socket())
    closed_socket.bind(("127.0.0.1", 0))
    path = cluster.get_config_path("agent")
    config = path.read_text()
    path.write_text(
        re.sub(r"(https://127.0.0.1):\d+", rf"\1:{closed_socket.getsockname()[1]}", config))
    cluster.reconfigure_process("agent")
    expected = '"data" waits on this host' if is_agents_token else "reaches no controller"
    wait_until(lambda: expected in get_wait_error(cluster), "the error names the problem")

    path.write_text(config)
    cluster.reconfigure_process("agent")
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
