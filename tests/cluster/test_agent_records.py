"""An agent's record of a volume may be out of date, or impossible to save."""

import json
import os
import signal
import time

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import KEEL_BINARY, MIB, run_command, wait_until


@pytest.fixture
def start_keel(cluster, start_process):
    environment = {**os.environ, "KEEL_CONFIG": str(cluster.config_path)}
    return lambda *arguments: start_process(KEEL_BINARY, *arguments, env=environment)


def get_record_path(cluster):
    record_path, = (cluster.directory / "agent/state").glob("*.attachment")
    return record_path


def test_handshake_reports_only_a_recorded_size(cluster, start_keel):
    cluster.create_volume("data", "4MiB")
    uri = cluster.attach_volume("data")
    for size_bytes in range(5 * MIB, 10 * MIB, MIB):
        resize = start_keel("volume", "resize", "data", f"--size={size_bytes}")
        wait_until(lambda: CheckedDisk(uri).handle.get_size() == size_bytes, "the export grows")
        assert json.loads(get_record_path(cluster).read_text())["size_bytes"] == size_bytes
        assert resize.wait() == 0


def test_request_beyond_the_recorded_size_waits_for_the_lease(cluster):
    disk = create_filled_volume(cluster)
    uri = cluster.attach_volume("data")
    for process in "agent", "controller-0":
        cluster.run_dev("kill", process)
    record = json.loads(get_record_path(cluster).read_text())
    get_record_path(cluster).write_text(json.dumps(record | {"size_bytes": MIB}))
    cluster.run_dev("start", "agent")

    disk.connect(uri)
    disk.handle.set_strict_mode(0)
    buffer = bytearray(BLOCK_BYTES)
    cookie = disk.handle.aio_pread(buffer, MIB)
    cluster.run_dev("start", "controller-0")
    disk.wait_for_request(cookie)
    assert buffer == disk.expected_data[MIB:MIB + BLOCK_BYTES]
    with pytest.raises(nbd.Error, match="Invalid argument"):
        disk.read_range(len(disk.expected_data), BLOCK_BYTES)


def test_export_accepts_each_of_its_names_after_a_restart(cluster):
    disk = create_filled_volume(cluster)
    for old_name, new_name in ("data", "second"), ("second", "third"):
        cluster.run_keel("volume", "rename", old_name, new_name)
        uri = cluster.attach_volume(new_name)
        disk.connect(uri.replace("///", f"///{new_name}"))
    cluster.reconfigure_process("agent")
    for name in "data", "second", "third":
        disk.connect(uri.replace("///", f"///{name}"))
        disk.verify_volume()
    with pytest.raises(nbd.Error):
        disk.connect(uri.replace("///", "///other"))


def test_recorded_name_selects_no_export_without_a_controller(cluster, start_keel):
    disk = create_filled_volume(cluster)
    cluster.run_keel("volume", "rename", "data", "old")
    cluster.create_volume("data", "1MiB")
    cluster.run_dev("kill", "controller-0")
    commands = [start_keel("volume", "attach", "data"),
                start_keel("volume", "detach", "data", "--force")]
    assert [command.wait() for command in commands] == [1, 1]
    disk.verify_volume()


def test_stop_during_attaches_does_not_wait_for_their_nodes(cluster, start_keel):
    names = [f"data-{index}" for index in range(8)]
    for name in names:
        cluster.create_volume(name, "1MiB")
    processes = cluster.get_processes()
    for name in processes:
        if name.startswith("node"):
            cluster.run_dev("kill", name)
    state_directory = cluster.directory / "agent/state"
    file_count = len(os.listdir(state_directory))
    commands = [start_keel("volume", "attach", name) for name in names]
    # The signal should arrive while a record is being saved, so this loop does not sleep.
    while len(os.listdir(state_directory)) == file_count:
        assert commands[0].poll() is None
    os.kill(processes["agent"]["pid"], signal.SIGTERM)
    start_time = time.monotonic()
    wait_until(lambda: not cluster.get_processes()["agent"]["pid"], "the agent has exited")
    # An attach waits for 60 s.
    assert time.monotonic() - start_time < 45


def test_agent_serves_although_it_cannot_save_the_new_lease(cluster):
    disk = create_filled_volume(cluster)
    uri = cluster.attach_volume("data")
    record_path = get_record_path(cluster)
    for command, process in ("kill", "agent"), ("kill", "controller-0"), ("start", "agent"):
        cluster.run_dev(command, process)
    record_path.unlink()
    record_path.mkdir()  # No file can replace it.
    cluster.run_dev("start", "controller-0")
    disk.connect(uri)
    disk.verify_volume()
    cluster.run_keel("volume", "resize", "data", "--size=16MiB")
    assert CheckedDisk(uri).handle.get_size() == 16 * MIB

    record_path.rmdir()
    wait_until(record_path.exists, "the agent saves the record")
    assert json.loads(record_path.read_text())["size_bytes"] == 16 * MIB


def test_snapshot_keeps_the_bitmap_of_a_deleted_snapshot_through_restarts(cluster):
    disk = create_filled_volume(cluster, stripes=2)
    cluster.run_keel("snapshot", "create", "data@monday")
    disk.write_random_blocks(10)
    cluster.run_keel("snapshot", "create", "data@tuesday")
    command = ["nbdinfo", "--map=qemu:dirty-bitmap:monday", cluster.attach_volume("data@tuesday")]
    changes = run_command(*command).stdout
    cluster.run_keel("snapshot", "delete", "data@monday")
    for _ in range(2):
        cluster.reconfigure_process("agent")
        cluster.attach_volume("data@tuesday")
        assert run_command(*command).stdout == changes


def test_attaches_that_wait_for_their_nodes_delay_no_detach(cluster, start_keel):
    names = [f"data-{index}" for index in range(33)]
    for name in names:
        cluster.create_volume(name, "1MiB", stripes=1, reservation_iops=0)
    for name in cluster.get_processes():
        if name.startswith("node"):
            cluster.run_dev("kill", name)
    commands = [start_keel("volume", "attach", name) for name in names]
    state_directory = cluster.directory / "agent/state"
    wait_until(lambda: len(list(state_directory.glob("*.attachment"))) == len(names),
               "every volume is attaching")
    assert [command.poll() for command in commands] == [None] * len(names)
    cluster.detach_volume(names[0])
    assert commands[0].wait() == 1
