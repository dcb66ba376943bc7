"""Acknowledged data outlives the processes."""

import os
import signal
from pathlib import Path

from checked_disk import CheckedDisk
from harness import wait_until


def write_volume(cluster):
    cluster.create_volume("data", "16MiB", stripes=4)
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    disk.write_random_blocks(300)
    return disk


def kill_all_processes(cluster):
    for process in cluster.get_processes().values():
        if process["pid"]:
            os.kill(process["pid"], signal.SIGKILL)
    wait_until(lambda: not any(process["pid"] for process in cluster.get_processes().values()),
               "every process has exited")


def test_data_survives_sigkill_of_every_process(start_cluster, media):
    cluster = start_cluster(media=media)
    disk = write_volume(cluster)

    for _ in range(2):
        kill_all_processes(cluster)
        cluster.run_dev("up")
        disk.connect(cluster.attach_volume("data"))
        disk.verify_volume()
        disk.write_random_blocks(300)
    cluster.wait_until_healthy()


def test_degraded_writes_survive_sigkill_of_every_process(start_cluster, media):
    cluster = start_cluster(media=media)
    disk = write_volume(cluster)
    cluster.run_dev("kill", cluster.get_stripe_nodes("data")[0])
    disk.write_random_blocks(300)

    kill_all_processes(cluster)
    cluster.run_dev("up")

    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()
    cluster.wait_until_healthy()
    disk.verify_volume()


def test_down_frees_shared_memory_and_keeps_the_data(start_cluster, media):
    cluster = start_cluster(media=media)
    disk = write_volume(cluster)
    ram_directory = Path("/dev/shm") / f"keel-dev-{cluster.get_cluster_id()}"
    assert ram_directory.exists() == (media == "ram")

    cluster.run_dev("down")
    assert not ram_directory.exists()
    cluster.run_dev("up")

    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_io_and_failover_need_no_control_plane(cluster):
    disk = write_volume(cluster)
    victim = cluster.get_stripe_nodes("data")[0]

    for process in "controller-0", "etcd-0", victim:
        cluster.run_dev("kill", process)
    disk.write_random_blocks(300)
    disk.verify_volume()

    cluster.run_dev("up")
    cluster.wait_until_healthy()
    disk.verify_volume()
