"""A restore compares the copies of the logs with each controller's own."""

import shutil

import pytest

from restore_operator import Operator

NODE_NAMES = [f"node-{index}" for index in range(4)]


def copy_logs(cluster, controller_name, output_directory):
    output_directory.mkdir()
    return [shutil.copy(path, output_directory)
            for path in (cluster.directory / controller_name).glob("audit*.log")]


def get_refusal(operator):
    operator.wait_for_restore_status(unreported_node_count=0)
    return operator.cluster.run_keel("cluster", "finish-restore", expected_exit_code=1).stderr


@pytest.mark.parametrize("command", [("volume", "assign", "data", "host"),
                                     ("volume", "resize", "data", "--size=2MiB")],
                         ids=["assignment", "resize"])
def test_change_that_no_node_has_stored_is_reported(start_cluster, tmp_path, command):
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    cluster.create_volume("data", "1MiB")
    operator.run_controller("backup")
    old_logs = copy_logs(cluster, "controller-0", tmp_path / "logs")
    for name in NODE_NAMES:
        cluster.run_dev("pause", name)
    cluster.run_keel(*command)
    expected = operator.get_volumes()["data"]
    operator.lose_database()
    for name in NODE_NAMES:
        cluster.run_dev("resume", name)

    operator.run_controller("restore", "--audit-log", *old_logs)
    cluster.run_dev("start", "controller-0")
    assert 'controller "controller-0" knows of a change' in get_refusal(operator)
    cluster.run_dev("kill", "controller-0")
    operator.run_restore("--force")
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")
    volume = operator.get_volumes()["data"]
    for field in "size_bytes", "host_names":
        assert volume[field] == expected[field]


def test_every_controller_must_start_with_its_own_logs(start_cluster, tmp_path):
    cluster = start_cluster(media="ram", controllers=2)
    operator = Operator(cluster, tmp_path / "backup")
    cluster.wait_until_healthy()
    cluster.create_volume("data", "1MiB")
    # Unlike a backup from etcd, this one does not list the controllers.
    shutil.copy(cluster.directory / "controller-0/backup/latest.backup", operator.backup_path)
    for name in "controller-0", "controller-1":
        cluster.run_dev("kill", name)
    operator.run_restore("--force", "--audit-log", cluster.directory / "controller-1/audit.log")
    cluster.run_dev("start", "controller-0")
    expected_text = 'controller "controller-1" has not started with its own logs'
    assert expected_text in get_refusal(operator)

    originals = [path.rename(tmp_path / path.name)
                 for path in (cluster.directory / "controller-1").glob("audit*.log")]
    cluster.run_dev("start", "controller-1")
    assert expected_text in get_refusal(operator)

    cluster.run_dev("kill", "controller-1")
    for path in originals:
        shutil.copy(path, cluster.directory / "controller-1")
    cluster.run_dev("start", "controller-1")
    cluster.run_keel("cluster", "finish-restore")
