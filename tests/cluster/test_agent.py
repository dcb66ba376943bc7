"""Attachments across restarts of the agent."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import TIMEOUT_SECONDS, wait_until


@pytest.fixture
def uri(cluster):
    cluster.create_volume("data", "4MiB", stripes=4)
    return cluster.attach_volume("data")


def stop_agent(cluster, signal_number=signal.SIGKILL):
    os.kill(cluster.get_processes()["agent"]["pid"], signal_number)
    wait_until(lambda: not cluster.get_processes()["agent"]["pid"], "the agent has exited")


def get_volume(cluster):
    return cluster.query_json("volume", "show", "data")


def test_concurrent_attaches_share_one_lease(cluster, uri):
    disk = CheckedDisk(uri)
    lease_epoch = get_volume(cluster)["lease_epoch"]

    with ThreadPoolExecutor(16) as executor:
        assert set(executor.map(cluster.attach_volume, ["data"] * 16)) == {uri}

    assert get_volume(cluster)["lease_epoch"] == lease_epoch
    disk.write_random_blocks(10)


def test_detach_closes_connections_and_outlives_a_restart(cluster, uri):
    disk = CheckedDisk(uri)
    disk.fill_volume()

    cluster.detach_volume("data")
    with pytest.raises(nbd.Error):
        disk.read_range(0, BLOCK_BYTES)
    stop_agent(cluster)
    cluster.run_dev("start", "agent")

    with pytest.raises(nbd.Error):
        disk.connect(uri)
    assert not get_volume(cluster).get("holder")
    assert cluster.attach_volume("data") == uri
    disk.connect(uri)
    disk.verify_volume()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["term", "kill"])
def test_reconnecting_qemu_sees_no_error(cluster, uri, start_process, tmp_path, signal_number):
    image = (f"driver=nbd,server.type=unix,server.path={uri.partition('socket=')[2]},"
             f"reconnect-delay={TIMEOUT_SECONDS}")
    output_path = tmp_path / "qemu-io.log"
    with output_path.open("w") as output:
        qemu = start_process("qemu-io", "--image-opts", image, stdin=subprocess.PIPE,
                             stdout=output, stderr=subprocess.STDOUT, text=True, bufsize=1)
    qemu.stdin.write("write -P 1 0 2M\n")
    wait_until(lambda: "wrote" in output_path.read_text(), "qemu has written")

    # With the nodes paused, this write is in flight when the agent stops.
    nodes = [name for name in cluster.get_processes() if name.startswith("node")]
    for node in nodes:
        cluster.run_dev("pause", node)
    qemu.stdin.write("write -P 2 1M 2M\n")
    stop_agent(cluster, signal_number)
    for node in nodes:
        cluster.run_dev("resume", node)
    cluster.run_dev("start", "agent")

    qemu.communicate("read -P 1 0 1M\nread -P 2 1M 2M\n", timeout=TIMEOUT_SECONDS)
    assert qemu.returncode == 0, output_path.read_text()
    assert output_path.read_text().count("bytes at offset") == 4


def test_requests_wait_until_a_controller_returns(cluster, uri):
    disk = CheckedDisk(uri)
    disk.fill_volume()
    cluster.run_dev("kill", "controller-0")
    stop_agent(cluster)
    cluster.run_dev("start", "agent")

    disk.connect(uri)
    buffer = nbd.Buffer(BLOCK_BYTES)
    cookie = disk.handle.aio_pread(buffer, 0)
    assert disk.handle.poll(1000) == 0
    cluster.run_dev("start", "controller-0")

    disk.wait_for_request(cookie)
    assert buffer.to_bytearray() == disk.expected_data[:BLOCK_BYTES]


def test_crash_before_the_new_lease_is_recorded_loses_no_attachment(cluster, uri):
    disk = CheckedDisk(uri)
    disk.fill_volume()
    record_path, = (cluster.directory / "agent/state").glob("*.attachment")
    first_record = record_path.read_bytes()

    for _ in range(2):
        stop_agent(cluster)
        record_path.write_bytes(first_record)
        cluster.run_dev("start", "agent")
        disk.connect(uri)
        disk.verify_volume()


@pytest.mark.parametrize("has_detached", [False, True], ids=["held", "released"])
def test_restart_does_not_take_back_a_volume_that_has_moved(
        cluster, uri, run_on_second_host, has_detached):
    stop_agent(cluster)
    disk = CheckedDisk(run_on_second_host("volume", "attach", "data", "--force").stdout.strip())
    disk.fill_volume()
    if has_detached:
        cluster.detach_and_wait_until_clean("data", run_on_second_host)
    moved_volume = get_volume(cluster)

    cluster.run_dev("start", "agent")
    fenced_disk = CheckedDisk(uri)
    for send_request in fenced_disk.read_range, fenced_disk.write_range:
        with pytest.raises(nbd.Error, match="Input/output error"):
            send_request(0, BLOCK_BYTES)
    cluster.detach_volume("data")

    assert get_volume(cluster).get("holder") == moved_volume.get("holder")
    assert get_volume(cluster)["lease_epoch"] == moved_volume["lease_epoch"]
    disk.connect(cluster.attach_volume("data", "--force"))
    disk.verify_volume()


def test_forced_attach_takes_back_a_fenced_volume(cluster, uri, run_on_second_host):
    disk = CheckedDisk(run_on_second_host("volume", "attach", "data", "--force").stdout.strip())
    disk.fill_volume()

    cluster.run_keel("volume", "attach", "data", expected_exit_code=1)
    assert cluster.attach_volume("data", "--force") == uri

    disk.connect(uri)
    disk.verify_volume()
    disk.write_random_blocks(10)
