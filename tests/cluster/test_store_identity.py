"""One process serves each store, and a missing store is never replaced without a command."""

import re
import shutil
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checked_disk import create_filled_volume
from harness import KEEL_BINARY, run_keel, wait_until


def copy_stopped_node(cluster, node_name):
    """Returns the directory of a copy that listens on other ports."""
    directory = shutil.copytree(cluster.directory / node_name, cluster.directory / "copy")
    config = re.sub("metrics_listen.*", "", (directory / "config.toml").read_text())
    (directory / "config.toml").write_text(re.sub(r"(listen = .127.0.0.1):\d+", r"\1:0", config))
    return directory


@pytest.fixture
def start_node(start_process):
    """A function that starts the node of a directory with an empty log."""
    def start(directory):
        with (directory / "log").open("w") as log:
            process = start_process(KEEL_BINARY, "node", "run", "--config", "config.toml",
                                    cwd=directory, stdout=log, stderr=subprocess.STDOUT)
        wait_for_log_text(directory, "opened the stores")
        return process
    return start


def wait_for_log_text(directory, pattern):
    return wait_until(lambda: re.search(pattern, (directory / "log").read_text()),
                      f"{directory.name} logs {pattern}")[0]


def list_offline_causes(cluster):
    return [shard["cause"] for node in cluster.query_json("node", "list")
            for shard in node["offline_shards"]]


def test_only_one_of_two_copies_of_a_store_ever_serves(start_cluster, start_node):
    cluster = start_cluster(nodes=3)
    disk = create_filled_volume(cluster)
    replica, other_replica, _ = cluster.get_stripe_nodes("data")
    cluster.run_dev("kill", replica)
    directories = [cluster.directory / replica, copy_stopped_node(cluster, replica)]
    cluster.run_dev("pause", "controller-0")
    processes = [start_node(directory) for directory in directories]
    time.sleep(0.5)  # Both first heartbeats then arrive together. Any order must pass.
    cluster.run_dev("resume", "controller-0")

    outcomes = [wait_for_log_text(directory, "serving a store|is quarantined")
                for directory in directories]
    assert sorted(outcomes) == ["is quarantined", "serving a store"]
    disk.write_random_blocks(200)
    disk.handle.shutdown()
    cluster.detach_and_wait_until_clean("data")
    cluster.run_dev("kill", other_replica)
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()
    assert [process.poll() for process in processes] == [None, None]


def test_refused_copy_does_not_displace_a_node_that_is_down(start_cluster, start_node):
    cluster = start_cluster(nodes=3)
    disk = create_filled_volume(cluster)
    members = cluster.query_json("volume", "show", "data")["stripes"][0]["members"]
    cluster.run_dev("kill", "node-0")
    copy_directory = copy_stopped_node(cluster, "node-0")
    cluster.run_dev("start", "node-0")
    wait_for_log_text(cluster.directory / "node-0", "(?s)serving a store.*serving a store")
    cluster.run_dev("kill", "node-0")

    start_node(copy_directory)
    assert wait_for_log_text(copy_directory, "no usable store|formatting") == "no usable store"
    cluster.run_dev("start", "node-0")
    cluster.wait_until_healthy()
    assert cluster.query_json("volume", "show", "data")["stripes"][0]["members"] == members
    disk.verify_volume()


def test_member_without_acknowledged_writes_is_recognized_after_a_detach(start_cluster, tmp_path):
    """No controller records a generation after the copy, so the store itself is accepted."""
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster)
    replica, other_replica, witness = cluster.get_stripe_nodes("data")
    cluster.run_dev("kill", "controller-0")
    cluster.run_dev("pause", replica)
    shutil.copyfile(cluster.get_store_path(replica), tmp_path / "old.store")
    cluster.run_dev("resume", replica)
    disk.fill_volume()
    for node in witness, replica, other_replica:  # A failover would tell the witness of the writes.
        cluster.run_dev("kill", node)
    cluster.run_dev("start", "controller-0")
    cluster.detach_volume("data")
    shutil.copyfile(tmp_path / "old.store", cluster.get_store_path(replica))
    for node in replica, witness:
        cluster.run_dev("start", node)

    assert list_offline_causes(cluster) == []
    with ThreadPoolExecutor() as executor:  # Until the start, only old data is available.
        executor.submit(lambda: (time.sleep(5), cluster.run_dev("start", other_replica)))
        disk.connect(cluster.attach_volume("data"))
        disk.verify_volume()
    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()


def test_nodes_that_start_without_their_disks_serve_when_the_disks_return(start_cluster):
    cluster = start_cluster(nodes=3)
    disk = create_filled_volume(cluster)
    mount_points = [cluster.get_store_path(f"node-{index}").parent for index in range(3)]
    for index, mount_point in enumerate(mount_points):
        cluster.run_dev("kill", index)
        mount_point.rename(f"{mount_point}.disk")
        cluster.run_dev("start", index)
        assert not list(mount_point.iterdir())
    assert list_offline_causes(cluster) == ["missing"] * 3
    status = cluster.run_keel("cluster", "status", "--wait-healthy=1", expected_exit_code=1)
    assert "keel node format" in status.stdout + status.stderr

    for mount_point in mount_points:
        Path(f"{mount_point}.disk").rename(mount_point)
    disk.verify_volume()
    cluster.wait_until_healthy()


def test_format_replaces_only_the_missing_store(start_cluster):
    cluster = start_cluster(nodes=3, cores_per_node=2)
    disk = create_filled_volume(cluster, stripes=4)
    format_command = "node", "format", "--config", cluster.get_config_path("node-0")
    assert "unchanged" in run_keel(*format_command, expected_exit_code=1).stderr
    assert "expected 0 to 1" in run_keel(*format_command, "--shard=2", expected_exit_code=1).stderr
    cluster.run_dev("kill", "node-0")
    cluster.get_store_path("node-0").unlink()
    cluster.run_dev("start", "node-0")
    assert list_offline_causes(cluster) == ["missing"]

    assert re.findall(r"shard \d", run_keel(*format_command).stdout) == ["shard 0"]
    cluster.wait_until_healthy()
    cluster.run_dev("kill", "node-1")
    disk.verify_volume()


@pytest.mark.parametrize("path, expected_error", [
    ("{memory_directory}/store", "in memory"),
    ("/dev/keel-test-missing-device", "does not exist"),
    ("dangling-link", "does not exist")])
def test_file_media_refuse_a_path_that_a_reboot_would_lose(tmp_path, path, expected_error):
    (tmp_path / "dangling-link").symlink_to(tmp_path / "missing")
    with (tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory,
          socket.create_server(("127.0.0.1", 0)) as controller):
        store_path = tmp_path / path.format(memory_directory=memory_directory)
        (tmp_path / "node.toml").write_text(f"""
            name = "node"
            controllers = ["http://127.0.0.1:{controller.getsockname()[1]}"]
            token = "{'t' * 32}"
            shard = [{{path = "{store_path}", listen = "127.0.0.1:0"}}]""")
        for command in "format", "run":
            result = run_keel("node", command, "--config", tmp_path / "node.toml",
                              expected_exit_code=1)
            assert expected_error in result.stderr
            assert not store_path.exists()
