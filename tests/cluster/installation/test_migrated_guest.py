"""QEMU loses the source's agent during a live migration."""

import json
import os
import re
import signal
import time
from pathlib import Path

import nbd
import pytest

from harness import MIB, wait_until
from helper_cores import CORE_CAPACITY_IOPS, CORE_COUNT, limit_agent_cores, wait_for_helpers
from qtest_guest import BAR_ADDRESS, BLOCK_BYTES, BUFFER_ADDRESS, USED_ADDRESS, QtestGuest

# The agent checks a waiting request every 10 ms. A shorter time could only hide a failure.
REPLAY_WAIT_SECONDS = 0.5


class StaleBufferError(Exception):
    pass


@pytest.fixture(params=[False, True], ids=["one_core", "helpers"])
def has_helpers(request):
    """Whether both agents run the volume's stripes on helper cores."""
    return request.param


@pytest.fixture
def second_agent_settings(has_helpers):
    settings = f"core_count = {CORE_COUNT}\ncore_capacity_iops = {CORE_CAPACITY_IOPS}\n"
    return settings if has_helpers else ""


@pytest.fixture
def source(cluster, start_process, exit_stack, has_helpers):
    if has_helpers:
        limit_agent_cores(cluster)
    options = {"stripes": 4, "reservation_iops": 2 * CORE_CAPACITY_IOPS} if has_helpers else {}
    cluster.create_volume("disk", "4MiB", **options)
    socket_path = cluster.attach_volume("disk", "--vhost")
    wait_for_helpers(cluster, 2 if has_helpers else 0)
    return QtestGuest(socket_path, start_process, exit_stack)


@pytest.fixture
def destination(source, run_on_second_host, start_process, exit_stack):
    return start_destination(run_on_second_host, start_process, exit_stack)


def start_destination(run_on_second_host, start_process, exit_stack):
    path = run_on_second_host("volume", "attach", "disk", "--vhost", "--standby").stdout.strip()
    return QtestGuest(path, start_process, exit_stack, is_incoming=True)


def wait_for_attachment(cluster, key, value):
    wait_until(lambda: cluster.list_attachments()[0][key] == value, f"{key} is {value}")


def migrate_with_pending_write(cluster, source, destination, resets_device=False):
    """Leaves a write of ones in the ring of the source, which reconnects only after SIGCONT."""
    cluster.run_dev("kill", "agent")
    source.fill_buffer(1)
    if resets_device:
        source.call_qtest("writeb", BAR_ADDRESS + 0x14, 0)
        source.start_device()
    source.submit_request(is_write=True)
    source.start_migration(destination)
    source.finish_migration(destination)
    source.process.send_signal(signal.SIGSTOP)
    cluster.run_dev("start", "agent")
    destination.wait_for_request()


def reconnect_source(cluster, source):
    source.process.send_signal(signal.SIGCONT)
    wait_for_attachment(cluster, "connection_count", 1)
    source.call_qmp("query-status")  # QEMU answers after it has set up the device.


def detach_destination(cluster, run_on_second_host, destination):
    destination.kill_process()
    run_on_second_host("volume", "detach", "disk")
    wait_for_attachment(cluster, "state", "attached")


def check_no_replay(cluster, source):
    time.sleep(REPLAY_WAIT_SECONDS)
    source.kill_process()
    cluster.detach_volume("disk")
    # NBD books more of the agent than the volume's helpers leave.
    cluster.run_keel("volume", "update", "disk", "--reservation-iops=100")
    handle = nbd.NBD()
    handle.connect_uri(cluster.attach_volume("disk"))
    assert set(handle.pread(BLOCK_BYTES, 0)) == {2}


def is_handover_recorded(cluster):
    record_path, = cluster.directory.glob("agent/state/*.attachment")
    return json.loads(record_path.read_text())["has_handed_over"]


@pytest.mark.parametrize("reconnects_first", [True, False], ids=["before", "after"])
def test_source_repeats_no_write_after_the_destination_has_detached(
        cluster, run_on_second_host, source, destination, reconnects_first):
    migrate_with_pending_write(cluster, source, destination)
    destination.write_block(2)
    if reconnects_first:
        reconnect_source(cluster, source)
    detach_destination(cluster, run_on_second_host, destination)
    if not reconnects_first:
        wait_until(lambda: is_handover_recorded(cluster), "the agent has recorded the handover")
        cluster.reconfigure_process("agent")
        wait_for_attachment(cluster, "state", "attached")
        reconnect_source(cluster, source)
    check_no_replay(cluster, source)


def test_source_repeats_no_write_that_followed_a_reset(
        cluster, run_on_second_host, source, destination):
    migrate_with_pending_write(cluster, source, destination, resets_device=True)
    destination.write_block(2)
    reconnect_source(cluster, source)
    detach_destination(cluster, run_on_second_host, destination)
    check_no_replay(cluster, source)


def test_source_repeats_no_write_after_a_forced_attach(cluster, source, destination):
    migrate_with_pending_write(cluster, source, destination)
    destination.write_block(2)
    reconnect_source(cluster, source)
    cluster.attach_volume("disk", "--vhost", "--force")
    reconnect_source(cluster, source)
    check_no_replay(cluster, source)


def test_orderly_stop_records_the_handover(cluster, source, destination):
    process_id = cluster.get_processes()["agent"]["pid"]
    source.start_migration(destination)
    source.finish_migration(destination)
    destination.write_block(2)
    os.kill(process_id, signal.SIGTERM)
    wait_until(lambda: not cluster.get_processes()["agent"]["pid"], "the agent has exited")
    assert is_handover_recorded(cluster)


def test_record_of_the_handover_precedes_the_first_write_of_the_destination(
        cluster, source, destination):
    process_id = cluster.get_processes()["agent"]["pid"]
    source.start_migration(destination)
    source.finish_migration(destination)
    destination.write_block(2)
    os.kill(process_id, signal.SIGKILL)
    assert is_handover_recorded(cluster)


def test_handover_waits_while_no_directory_records_it(cluster, source, destination):
    record_path, = cluster.directory.glob("agent/state/*.attachment")
    record_path.unlink()
    record_path.mkdir()
    socket_directory = Path(cluster.list_attachments()[0]["uri"]).parent
    (socket_directory / "state-fallback").touch()
    source.start_migration(destination)
    source.finish_migration(destination)
    destination.submit_request(is_write=True)
    log_path = cluster.directory / "agent/log"
    wait_until(lambda: "cannot update the record" in log_path.read_text(), "the save has failed")
    time.sleep(5)  # A shorter time could only hide a failure.
    assert destination.read_integer("w", USED_ADDRESS + 2) == 0
    record_path.rmdir()
    destination.wait_for_request()
    assert is_handover_recorded(cluster)


def test_handover_proceeds_if_its_record_cannot_be_saved(
        cluster, run_on_second_host, source, destination):
    record_path, = cluster.directory.glob("agent/state/*.attachment")
    record_text = record_path.read_text()
    record_path.unlink()
    record_path.mkdir()
    source.start_migration(destination)
    source.finish_migration(destination)
    destination.write_block(2)
    log_path = cluster.directory / "agent/log"
    wait_until(lambda: "cannot update the record" in log_path.read_text(), "the save has failed")
    cluster.run_dev("kill", "agent")
    record_path.rmdir()
    record_path.write_text(record_text)
    destination.kill_process()
    run_on_second_host("volume", "detach", "disk")
    cluster.run_dev("start", "agent")
    wait_until(lambda: is_handover_recorded(cluster), "the next agent has recorded the handover")


def test_resumed_source_continues_after_a_pause(cluster, run_on_second_host, source, destination):
    migrate_with_pending_write(cluster, source, destination)
    reconnect_source(cluster, source)
    detach_destination(cluster, run_on_second_host, destination)
    wait_until(lambda: is_handover_recorded(cluster), "the agent has recorded the handover")
    for command in "cont", "stop", "cont":
        source.call_qmp(command)
    source.wait_for_request()

    wait_until(lambda: not is_handover_recorded(cluster), "the agent has cleared the handover")
    cluster.run_dev("kill", "agent")
    source.submit_request(is_write=False)
    cluster.run_dev("start", "agent")
    source.wait_for_request()


def read_during_migration(source, destination):
    """Reads ones into a buffer that the destination has received with twos."""
    source.write_block(1)
    source.fill_buffer(2)
    # These pages keep the migration in its first pass, after the buffer's page.
    source.call_qtest("memset", 16 * MIB, 48 * MIB, 0x55)
    source.start_migration(destination, bytes_per_second=MIB)
    wait_until(lambda: source.call_qmp("query-migrate").get("ram", {}).get("transferred", 0) > MIB,
               "QEMU has sent the buffer's page")
    source.submit_request(is_write=False)
    source.wait_for_request()
    assert source.read_integer("b", BUFFER_ADDRESS) == 1


@pytest.mark.parametrize("reconnects", [False, True], ids=["connected", "reconnected"])
def test_destination_continues_with_the_data_of_a_read(cluster, source, destination, reconnects):
    read_during_migration(source, destination)
    if reconnects:
        cluster.reconfigure_process("agent")
        reconnect_source(cluster, source)
    source.finish_migration(destination)
    assert destination.read_integer("b", BUFFER_ADDRESS) == 1
    destination.write_block(3)


def attach_destination(run_on_second_host, *flags):
    return json.loads(run_on_second_host("volume", "attach", "disk", "--vhost", "--standby",
                                         "--json", *flags).stdout)


def check_request_waits(run_on_second_host, destination):
    """Submits a write of the guest's buffer."""
    used_index = destination.read_integer("w", USED_ADDRESS + 2)
    destination.submit_request(is_write=True)
    time.sleep(2 * REPLAY_WAIT_SECONDS)
    assert destination.read_integer("w", USED_ADDRESS + 2) == used_index
    wait_until(lambda: attach_destination(run_on_second_host)["has_stale_memory"],
               "the destination reports stale memory")


def test_destination_does_not_write_a_stale_buffer(
        cluster, run_on_second_host, source, destination):
    read_during_migration(source, destination)
    cluster.run_dev("kill", "agent")
    source.finish_migration(destination)
    source.process.send_signal(signal.SIGSTOP)
    cluster.run_dev("start", "agent")
    wait_for_attachment(cluster, "state", "attached")
    check_request_waits(run_on_second_host, destination)

    def get_health_error():
        return run_on_second_host("cluster", "status", "--wait-healthy=0",
                                  expected_exit_code=1).stderr
    wait_until(lambda: re.search('"disk" serves no request.*resume.*--allow-stale-memory',
                                 get_health_error()), "the wait for health names both remedies")
    destination.kill_process()

    reconnect_source(cluster, source)
    source.call_qmp("cont")
    source.fill_buffer(0)
    source.submit_request(is_write=False)
    source.wait_for_request()
    assert source.read_integer("b", BUFFER_ADDRESS) == 1


def cancel_migration_without_an_agent(cluster, source, destination):
    read_during_migration(source, destination)
    cluster.run_dev("kill", "agent")
    source.call_qmp("migrate_cancel")
    wait_until(lambda: source.call_qmp("query-migrate")["status"] == "cancelled",
               "the migration has ended")
    destination.kill_process()


def migrate_and_restart_agent(cluster, source, destination):
    source.start_migration(destination)
    source.finish_migration(destination)
    source.kill_process()
    cluster.run_dev("start", "agent")
    assert destination.read_integer("b", BUFFER_ADDRESS) == 1


def test_migration_without_an_agent_may_follow_a_cancelled_one(
        cluster, source, destination, run_on_second_host, start_process, exit_stack):
    cancel_migration_without_an_agent(cluster, source, destination)
    # This permission ends with its attachment.
    attach_destination(run_on_second_host, "--allow-stale-memory")
    run_on_second_host("volume", "detach", "disk")
    second_destination = start_destination(run_on_second_host, start_process, exit_stack)
    migrate_and_restart_agent(cluster, source, second_destination)
    check_request_waits(run_on_second_host, second_destination)

    assert not attach_destination(run_on_second_host, "--allow-stale-memory")["has_stale_memory"]
    second_destination.wait_for_request()
    second_destination.write_block(3)


def test_stale_memory_may_be_allowed_before_the_migration(
        cluster, source, destination, run_on_second_host, start_process, exit_stack):
    cancel_migration_without_an_agent(cluster, source, destination)
    attach_destination(run_on_second_host, "--allow-stale-memory")
    second_destination = start_destination(run_on_second_host, start_process, exit_stack)
    migrate_and_restart_agent(cluster, source, second_destination)
    second_destination.write_block(3)


def test_permission_for_stale_memory_lasts_through_a_restart_until_the_detach(cluster):
    def is_permission_recorded():
        record_path, = cluster.directory.glob("agent/state/*.attachment")
        return json.loads(record_path.read_text())["allows_stale_memory"]

    cluster.create_volume("disk", "4MiB")
    cluster.run_keel("volume", "attach", "disk", "--allow-stale-memory", expected_exit_code=2)
    cluster.attach_volume("disk", "--vhost", "--allow-stale-memory")
    cluster.reconfigure_process("agent")
    wait_for_attachment(cluster, "state", "attached")
    cluster.attach_volume("disk", "--vhost")
    assert is_permission_recorded()
    cluster.detach_volume("disk")
    cluster.attach_volume("disk", "--vhost")
    assert not is_permission_recorded()


def test_permission_for_stale_memory_outlasts_a_forced_attach_of_the_standby(
        cluster, run_on_second_host):
    cluster.create_volume("disk", "4MiB")
    run_on_second_host("volume", "attach", "disk", "--vhost")
    cluster.attach_volume("disk", "--vhost", "--standby", "--allow-stale-memory")
    cluster.attach_volume("disk", "--vhost", "--force")
    record_path, = cluster.directory.glob("agent/state/*.attachment")
    assert json.loads(record_path.read_text())["allows_stale_memory"]


@pytest.mark.xfail(reason="QEMU discards the dirty log of a connection that ends",
                   raises=StaleBufferError, strict=False)
def test_read_reaches_the_destination_without_a_reconnection(cluster, source, destination):
    read_during_migration(source, destination)
    cluster.run_dev("kill", "agent")
    source.finish_migration(destination)
    if destination.read_integer("b", BUFFER_ADDRESS) != 1:
        raise StaleBufferError
