"""I/O continues through a node's failure, with two copies of every acknowledged write."""

import contextlib
from pathlib import Path

import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import MIB, TIMEOUT_SECONDS, run_command, wait_until


def test_fio_verifies_while_a_node_is_killed_and_stays_down(
        start_cluster, start_process, media, tmp_path):
    cluster = start_cluster(media=media)
    cluster.create_volume("data", "32MiB", stripes=4)
    victim = cluster.get_stripe_nodes("data")[0]
    fio_command = [
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={cluster.attach_volume('data')}",
        "--rw=randwrite", "--bs=4k", "--size=32m", "--iodepth=16", "--verify=crc32c",
        "--verify_fatal=1"]

    # The write rate makes the job last for several heartbeats, so the kill falls inside it.
    fio = start_process(*fio_command, "--rate_iops=,1200", "--verify_backlog=256", cwd=tmp_path)
    wait_until(lambda: cluster.get_node_counter(victim, "write_count"), "fio writes")
    cluster.run_dev("kill", victim)
    assert fio.poll() is None, "fio ended before the node was killed"
    assert fio.wait(TIMEOUT_SECONDS) == 0

    run_command(*fio_command, "--verify_only", cwd=tmp_path)
    assert cluster.query_json("volume", "show", "data")["health"] == "degraded"


def list_child_directories(pid):
    """Returns the directories in /proc of the children of `pid`."""
    directories = []
    for status in Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if f"\nPPid:\t{pid}\n" in status.read_text(errors="replace"):
                directories.append(status.parent)
    return directories


def test_teardown_process_holds_no_socket_and_exits_with_its_node(cluster):
    [child] = list_child_directories(cluster.get_processes()["node-0"]["pid"])
    assert (child / "comm").read_text() == "keel-teardown\n"
    [descriptor] = (child / "fd").iterdir()
    assert "pidfd" in str(descriptor.readlink())

    cluster.run_dev("kill", 0)
    # A zombie has no executable either.
    wait_until(lambda: not (child / "exe").exists(), "keel-teardown exits")


@pytest.mark.parametrize("lost_slot", [1, 2], ids=["other_replica", "witness"])
def test_writes_during_an_outage_survive_the_loss_of_either_copy(start_cluster, media, lost_slot):
    cluster = start_cluster(media=media)
    cluster.create_volume("data", "16MiB", stripes=1)
    nodes = cluster.get_stripe_nodes("data")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()

    cluster.run_dev("kill", nodes[0])
    disk.write_random_blocks(500)
    # The first replica returns only after the second loss, so it cannot have copied from there.
    cluster.run_dev("kill", nodes[lost_slot])
    cluster.run_dev("wipe", nodes[lost_slot])
    cluster.run_dev("start", nodes[0])

    disk.verify_volume()


def test_returning_node_copies_only_the_changed_blocks(start_cluster, media):
    cluster = start_cluster(media=media)
    cluster.create_volume("data", "64MiB", stripes=1)
    stale_replica, other_replica, _ = cluster.get_stripe_nodes("data")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    # The replica must miss only the writes that follow its kill.
    cluster.detach_and_wait_until_clean("data")
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()
    changed_bytes = 8 * MIB

    cluster.run_dev("kill", stale_replica)
    disk.write_random_blocks(changed_bytes // BLOCK_BYTES)
    cluster.run_dev("start", stale_replica)
    cluster.wait_until_healthy()

    def get_synced_bytes():
        return cluster.get_node_counter(stale_replica, "synced_bytes")

    wait_until(lambda: get_synced_bytes() >= changed_bytes, "a heartbeat reports the resync")
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()
    # A heartbeat that counts all of those reads also counts all of the resync.
    wait_until(lambda: cluster.get_node_counter(stale_replica, "read_count") >= 1024,
               "a heartbeat reports the reads")
    assert get_synced_bytes() <= 1.2 * changed_bytes


def test_paused_node_neither_blocks_io_nor_serves_old_data(cluster):
    cluster.create_volume("data", "8MiB", stripes=1)
    paused_replica, other_replica, _ = cluster.get_stripe_nodes("data")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()

    cluster.run_dev("pause", paused_replica)
    disk.write_random_blocks(200)
    cluster.run_dev("resume", paused_replica)
    disk.verify_volume()

    cluster.wait_until_healthy()
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()
