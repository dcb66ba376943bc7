"""A volume whose reservation exceeds an agent core, so that its stripes run on other cores."""

import os
import signal

import nbd
import pytest

from checked_disk import CheckedDisk
from harness import wait_until
from helper_cores import CORE_CAPACITY_IOPS, limit_agent_cores, wait_for_helpers
from test_vhost import SCENARIO, check_export


@pytest.fixture(autouse=True)
def configure_agent(cluster):
    limit_agent_cores(cluster)


@pytest.fixture
def disk(cluster):
    """The home core has only the NBD export."""
    cluster.create_volume("data", "4MiB", stripes=4, reservation_iops=300)
    disk = CheckedDisk(cluster.attach_volume("data"))
    wait_for_helpers(cluster, 1)
    disk.fill_volume()
    return disk


def test_guest_is_served_through_updates_a_restart_and_a_node_failure(cluster, tmp_path):
    cluster.create_volume("data", "4MiB", stripes=6, reservation_iops=3 * CORE_CAPACITY_IOPS)
    socket_path = cluster.attach_volume("data", "--vhost")
    for helper_count in 3, 0, 2:
        cluster.run_keel("volume", "update", "data",
                         f"--reservation-iops={helper_count * CORE_CAPACITY_IOPS}")
        check_export(tmp_path, socket_path, SCENARIO.replace("512KiB", "4KiB"))
        wait_for_helpers(cluster, helper_count)
    cluster.reconfigure_process("agent")
    wait_for_helpers(cluster, 2)
    cluster.run_dev("kill", cluster.get_stripe_nodes("data")[0])
    check_export(tmp_path, socket_path)
    cluster.detach_volume("data")


def test_reservation_that_the_stripes_cannot_spread_is_refused(cluster):
    cluster.create_volume("data", "4MiB", stripes=2, reservation_iops=801)
    message = cluster.run_keel("volume", "attach", "data", "--vhost", expected_exit_code=1).stderr
    assert "stripe_count=2 can reserve at most 800" in message


def test_snapshot_resize_and_fencing(cluster, disk, run_on_second_host):
    snapshot_data = bytearray(disk.expected_data)
    cluster.run_keel("snapshot", "create", "data", "first")
    disk.write_random_blocks(50)
    cluster.run_keel("volume", "resize", "data", "--size=8MiB")
    disk.connect(cluster.attach_volume("data"))
    disk.expected_data += bytes(4 << 20)
    disk.write_random_blocks(50)
    disk.verify_volume()

    snapshot = CheckedDisk(cluster.run_keel("snapshot", "attach", "data@first").stdout.strip())
    snapshot.expected_data = snapshot_data
    snapshot.verify_volume()

    successor = CheckedDisk(
        run_on_second_host("volume", "attach", "data", "--force").stdout.strip())
    successor.expected_data = disk.expected_data
    with pytest.raises(nbd.Error):
        disk.write_random_blocks(1)
    successor.verify_volume()


def test_agent_stops_while_a_helper_has_pieces_in_flight(cluster, disk, start_process):
    """The cluster's teardown fails if the agent's log shows a crash."""
    for _ in range(10):
        uri = cluster.attach_volume("data")
        wait_for_helpers(cluster, 1)
        load = start_process("fio", "--name=load", "--thread", "--ioengine=nbd", f"--uri={uri}",
                             "--rw=randread", "--iodepth=64", "--numjobs=2", "--time_based",
                             "--runtime=1h", "--output=/dev/null")
        wait_until(lambda: cluster.list_attachments()[0]["connection_count"] >= 2, "fio connects")
        disk.connect(uri)
        disk.verify_volume()
        disk.write_random_blocks(10)
        os.kill(cluster.get_processes()["agent"]["pid"], signal.SIGTERM)
        wait_until(lambda: not cluster.get_processes()["agent"].get("pid"), "the agent has exited")
        load.kill()
        cluster.run_dev("start", "agent")


def test_lease_moves_between_hosts(disk, run_on_second_host):
    destination = CheckedDisk(
        run_on_second_host("volume", "attach", "data", "--standby").stdout.strip())
    destination.expected_data, destination.generator = disk.expected_data, disk.generator
    for user in [disk, destination] * 3:
        user.verify_volume()
        user.write_random_blocks(10)
