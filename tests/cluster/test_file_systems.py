"""Stores on small file systems of their own: full, shared and copy-on-write ones."""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from checked_disk import CheckedDisk, create_filled_volume
from harness import MIB, run_command, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/loop-control").exists(),
                                reason="mounting a loop device needs root")


@pytest.fixture
def mount_file_system(tmp_path):
    directory = tmp_path / "disk"

    def mount(file_system):
        image_path = tmp_path / "disk.img"
        image_path.touch()
        os.truncate(image_path, 300 * MIB)
        directory.mkdir()
        run_command(f"mkfs.{file_system}", "-q", image_path)
        run_command("mount", "-o", "loop", image_path, directory)
        return directory
    yield mount
    if directory.is_mount():
        run_command("umount", "--lazy", directory)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(media="file", nodes=3)


def add_shard(cluster, path):
    """Restarts node-0 with a further shard, and returns once that has a store."""
    store_count = len(list_capacities(cluster)) + 1
    cluster.reconfigure_process(
        "node-0", last_lines=f"[[shard]]\npath = '{path}'\nlisten = '127.0.0.1:0'\n")
    wait_until(lambda: len(list_capacities(cluster)) == store_count, "the new shard has a store")


def list_capacities(cluster):
    return [store["heartbeat"]["capacity_bytes"]
            for store in cluster.query_json("node", "show", "node-0")["stores"]]


def fill_file_system(directory):
    subprocess.run(["fallocate", "--length", "1GiB", directory / "filler"], capture_output=True)
    assert shutil.disk_usage(directory).free < MIB


def test_appended_shard_gets_only_what_a_large_sibling_leaves(mount_file_system, cluster):
    directory = mount_file_system("ext4")
    run_command("fallocate", "--length", "190MiB", directory / "first")
    add_shard(cluster, directory / "first")
    add_shard(cluster, directory / "second")
    assert sum(list_capacities(cluster)[1:]) < shutil.disk_usage(directory).total - 32 * MIB


def test_capacity_returns_after_a_start_on_a_full_file_system(mount_file_system, cluster):
    directory = mount_file_system("ext4")
    for name in "first", "second":
        add_shard(cluster, directory / name)
    initial_bytes = sum(list_capacities(cluster)[1:])

    fill_file_system(directory)
    cluster.reconfigure_process("node-0")
    wait_until(lambda: 0 < sum(list_capacities(cluster)[1:]) < initial_bytes * 0.6,
               "the capacity has fallen")
    (directory / "filler").unlink()
    wait_until(lambda: sum(list_capacities(cluster)[1:]) > initial_bytes * 0.9,
               "the capacity has returned")


def test_store_opens_on_a_full_file_system_without_a_calibration(mount_file_system, cluster):
    directory = mount_file_system("ext4")
    add_shard(cluster, directory / "store")
    disk = create_filled_volume(cluster, stripes=6)
    cluster.run_dev("kill", "node-0")
    fill_file_system(directory)
    config_path = cluster.get_config_path("node-0")
    config_path.write_text(re.sub(r"calibration_file = .*\n", "", config_path.read_text()))
    log_path = config_path.with_name("log")
    serving_count = log_path.read_text().count("serving a store")
    cluster.run_dev("start", "node-0")

    wait_until(lambda: log_path.read_text().count("serving a store") == serving_count + 2,
               "both stores serve")
    cluster.wait_until_healthy()
    cluster.run_dev("kill", "node-1")
    disk.verify_volume()


def test_stale_replica_that_cannot_catch_up_is_moved(mount_file_system, start_cluster):
    cluster = start_cluster(media="file", nodes=4)
    cluster.create_volume("data", "64MiB", stripes=1)
    disk = CheckedDisk(cluster.attach_volume("data"))
    cluster.wait_until_healthy()
    full_replica, other_replica, _ = cluster.get_stripe_nodes("data")
    directory = mount_file_system("ext4")
    cluster.run_dev("kill", full_replica)
    shutil.move(cluster.get_store_path(full_replica), directory)
    config_path = cluster.get_config_path(full_replica)
    config_path.write_text(config_path.read_text().replace("'stores/", f"'{directory}/"))
    fill_file_system(directory)
    disk.fill_volume()

    cluster.run_dev("start", full_replica)
    wait_until(lambda: full_replica not in cluster.get_stripe_nodes("data"), "the replica moves")
    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()


needs_btrfs = pytest.mark.skipif(
    not shutil.which("mkfs.btrfs") or "btrfs" not in Path("/proc/filesystems").read_text(),
    reason="it needs btrfs-progs and a kernel with Btrfs")


@needs_btrfs
def test_shared_file_waits_for_space_and_stays_online(mount_file_system, cluster):
    directory = mount_file_system("btrfs")
    add_shard(cluster, directory / "store")
    disk = create_filled_volume(cluster, stripes=6)
    # The copy shares the store's extents, like a snapshot of the file system.
    run_command("touch", directory / "copy")
    run_command("chattr", "+C", directory / "copy")
    run_command("cp", "--reflink=always", directory / "store", directory / "copy")

    def is_waiting_for_space():
        with (directory / "filler").open("ab", buffering=0) as filler:
            for chunk_bytes in MIB, 4096:
                with contextlib.suppress(OSError):
                    while filler.write(bytes(chunk_bytes)):
                        pass
        status = cluster.run_keel("cluster", "status", expected_exit_code=None)
        return "its file system is full" in status.stdout
    wait_until(is_waiting_for_space, "the status names the full file system")
    disk.fill_volume()

    (directory / "filler").unlink()
    cluster.wait_until_healthy()
    disk.verify_volume()
    log = cluster.get_config_path("node-0").with_name("log").read_text()
    assert "the shard has failed" not in log


@needs_btrfs
def test_store_on_btrfs_is_overwritten_in_place(mount_file_system, cluster):
    directory = mount_file_system("btrfs")
    add_shard(cluster, directory / "store")
    assert "No_COW" in run_command("lsattr", "-l", directory / "store").stdout
