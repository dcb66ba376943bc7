"""A client whose attachment has ended does not get the next one by reconnecting."""

import json
import os
import resource
import select
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from checked_disk import CheckedDisk, create_filled_volume
from harness import KEEL_BINARY, wait_until

CLIENT_SCRIPT = """
import signal, socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
print(flush=True)
signal.pause()
"""
# Kills the agent as soon as that has answered. The request is vhost-user's GET_FEATURES.
KILLING_CLIENT_SCRIPT = """
import os, signal, socket, struct, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
if sys.argv[1].endswith(".vblk"):
    connection.sendall(struct.pack("<III", 1, 1, 0))
assert connection.recv(1)
os.kill(int(sys.argv[2]), signal.SIGKILL)
print("killed", flush=True)
signal.pause()
"""
# Opens as many connections as an export keeps waiting for their record.
MANY_CONNECTIONS_SCRIPT = """
import signal, socket, sys
connections = [socket.socket(socket.AF_UNIX) for _ in range(128)]
for connection in connections:
    connection.connect(sys.argv[1])
print("connected", flush=True)
signal.pause()
"""
# Connects at one line of its input, and disconnects at the next.
RECONNECTING_CLIENT_SCRIPT = """
import socket, sys
while sys.stdin.readline():
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(sys.argv[1])
        assert connection.recv(1)
        print("connected", flush=True)
        sys.stdin.readline()
"""


@pytest.fixture
def start_client(cluster, start_process):
    def start(*flags):
        path = cluster.attach_volume("data", *flags).rpartition("=")[2]
        client = start_process(sys.executable, "-c", CLIENT_SCRIPT, path, stdout=subprocess.PIPE)
        client.stdout.readline()
        wait_until(lambda: cluster.list_attachments()[0]["connection_count"] == 1,
                   "the agent has accepted the connection")
        return client
    return start


def is_recorded(cluster, client):
    return any(cluster.directory.glob(f"agent/state/clients/*_{client.pid}_*"))


def check_record_ends_with_client(cluster, client):
    wait_until(lambda: is_recorded(cluster, client), "the agent has recorded the client")
    client.kill()
    wait_until(lambda: not is_recorded(cluster, client), "a scan has removed the client")


def check_attach_is_refused(cluster, client, *flags):
    result = cluster.run_keel("volume", "attach", "data", *flags, expected_exit_code=1)
    assert f"process {client.pid} " in result.stderr


@pytest.mark.parametrize("flags", [[], ["--vhost"]], ids=["nbd", "vhost"])
def test_attach_is_refused_until_a_disconnected_client_has_ended(cluster, start_client, flags):
    cluster.create_volume("data", "1MiB")
    client = start_client(*flags)
    cluster.detach_volume("data")
    cluster.reconfigure_process("agent")
    check_attach_is_refused(cluster, client, *flags)
    client.kill()
    client.wait()
    cluster.attach_volume("data", *flags)


def test_refusal_outlasts_a_rollback_and_leaves_the_volume_free(
        cluster, start_client, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    cluster.run_keel("snapshot", "create", "data@first")
    client = start_client()
    cluster.detach_volume("data")
    cluster.run_keel("volume", "rollback", "data@first")
    check_attach_is_refused(cluster, client)
    run_on_second_host("volume", "attach", "data")


def test_refusal_after_a_rollback_keeps_the_holder(cluster, start_client, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    cluster.run_keel("snapshot", "create", "data@first")
    client = start_client()
    cluster.detach_volume("data")
    cluster.run_keel("volume", "rollback", "data@first")
    run_on_second_host("volume", "attach", "data")
    check_attach_is_refused(cluster, client, "--force")
    assert "second-host" in cluster.query_json("volume", "show", "data").get("holder", "")


def test_fenced_client_continues_only_with_permission(cluster, start_client, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    client = start_client()
    run_on_second_host("volume", "attach", "data", "--force")
    check_attach_is_refused(cluster, client, "--force")
    assert "second-host" in cluster.query_json("volume", "show", "data")["holder"]
    cluster.attach_volume("data", "--force", "--allow-reconnect")


def test_permission_ends_with_its_attachment_although_the_client_has_not_reconnected(
        cluster, start_client, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    client = start_client()
    cluster.detach_volume("data")
    cluster.attach_volume("data", "--allow-reconnect")
    run_on_second_host("volume", "attach", "data", "--force")
    check_attach_is_refused(cluster, client, "--force")


def test_refusal_outlasts_an_attach_with_the_other_protocol(
        cluster, start_client, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    client = start_client()
    run_on_second_host("volume", "attach", "data", "--force")
    cluster.attach_volume("data", "--force", "--vhost")
    cluster.detach_volume("data")
    check_attach_is_refused(cluster, client)


@pytest.mark.parametrize("command", ["attach", "detach"])
def test_interrupted_attach_does_not_revive_a_fenced_export(cluster, run_on_second_host, command):
    cluster.create_volume("data", "1MiB")
    cluster.attach_volume("data", "--tcp")
    run_on_second_host("volume", "attach", "data", "--force")
    # A refused attach leaves the files as they are during the call to the controller.
    cluster.run_keel("volume", "attach", "data", expected_exit_code=1)
    state_directory = cluster.directory / "agent/state"
    record_path, = state_directory.glob("*.attachment")
    key_path = record_path.with_suffix(".psk")
    files = {path: path.read_text() for path in (record_path, key_path)}
    cluster.attach_volume("data", "--force")
    cluster.run_dev("kill", "agent")
    for path, text in files.items():
        path.write_text(text)
    cluster.run_dev("start", "agent")

    assert wait_until(lambda: {cluster.list_attachments()[0]["state"]} - {"attaching"},
                      "the agent has checked the lease") == {"fenced"}
    cluster.run_keel("volume", command, "data")
    assert not key_path.exists()
    assert ("holder" in cluster.query_json("volume", "show", "data")) == (command == "attach")


def test_agent_needs_no_access_to_the_callers_ancestors(cluster):
    """The packaged agent cannot see them, so the request's list alone must decide."""
    disk = create_filled_volume(cluster)
    cluster.detach_volume("data")
    for process_ids, is_accepted in ([], False), ([os.getpid()], True):
        body = json.dumps({"volume_name": "data", "caller_process_ids": process_ids})
        assert (cluster.call_agent("POST", "/v1/attach", body)[0] == 200) == is_accepted
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_disconnected_client_may_run_the_attach_itself(cluster):
    disk = create_filled_volume(cluster)
    cluster.detach_volume("data")
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_attach_is_refused_for_a_client_that_has_yet_to_reconnect(
        cluster, start_client, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    client = start_client()
    cluster.run_dev("kill", "agent")
    run_on_second_host("volume", "attach", "data", "--force")
    cluster.run_dev("start", "agent")
    cluster.reconfigure_process("agent")
    check_attach_is_refused(cluster, client, "--force")
    client.kill()
    client.wait()
    cluster.attach_volume("data", "--force")


@pytest.mark.parametrize("flags", [[], ["--vhost"]], ids=["nbd", "vhost"])
def test_attach_is_refused_for_a_client_that_connected_just_before_a_crash(
        cluster, start_process, run_on_second_host, flags):
    cluster.create_volume("data", "1MiB")
    path = cluster.attach_volume("data", *flags).rpartition("=")[2]
    client = start_process(sys.executable, "-c", KILLING_CLIENT_SCRIPT, path,
                           str(cluster.get_processes()["agent"]["pid"]), stdout=subprocess.PIPE)
    assert client.stdout.readline()
    cluster.run_dev("kill", "agent")
    run_on_second_host("volume", "attach", "data", "--force")
    cluster.run_dev("start", "agent")
    check_attach_is_refused(cluster, client, "--force", *flags)


def test_awaited_client_outlasts_the_descriptor_limit(cluster, start_client, run_on_second_host):
    if b"__ubsan" in KEEL_BINARY.read_bytes():
        pytest.skip("UndefinedBehaviorSanitizer opens a pipe to check an object's type")
    cluster.create_volume("data", "1MiB")
    client = start_client()
    cluster.reconfigure_process("agent")
    wait_until(lambda: cluster.list_attachments()[0]["state"] == "attached",
               "the agent has resumed the volume")
    process_id = cluster.get_processes()["agent"]["pid"]
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    time.sleep(1)  # Several scans. A shorter time could only hide a failure.
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    run_on_second_host("volume", "attach", "data", "--force")
    check_attach_is_refused(cluster, client, "--force")


def test_failed_attach_gives_no_permission(cluster, start_client):
    cluster.create_volume("data", "1MiB")
    client = start_client()
    record_path, = cluster.directory.glob("agent/state/*.attachment")
    cluster.detach_volume("data")
    record_path.mkdir()
    cluster.run_keel("volume", "attach", "data", "--allow-reconnect", expected_exit_code=1)
    record_path.rmdir()
    check_attach_is_refused(cluster, client)


def test_failed_record_of_a_connected_client_is_repeated(cluster, start_client):
    cluster.create_volume("data", "1MiB")
    obstacle_path = cluster.directory / "agent/state/clients"
    obstacle_path.touch()
    client = start_client()
    obstacle_path.unlink()
    wait_until(lambda: is_recorded(cluster, client), "the agent has recorded the client")


def test_failed_record_of_a_disconnected_client_is_repeated(cluster, start_client):
    cluster.create_volume("data", "1MiB")
    client = start_client()
    list_path = cluster.directory / "agent/state/disconnected-clients"
    list_path.mkdir()
    cluster.detach_volume("data")
    list_path.rmdir()
    wait_until(list_path.exists, "the agent has saved the list")
    cluster.reconfigure_process("agent")
    check_attach_is_refused(cluster, client)


@pytest.mark.parametrize("is_detached", [False, True], ids=["connected", "disconnected"])
def test_client_is_known_after_a_crash_although_the_state_directory_refused_its_record(
        cluster, start_client, run_on_second_host, is_detached):
    cluster.create_volume("data", "1MiB")
    (cluster.directory / "agent/state/clients").touch()
    (cluster.directory / "agent/state/disconnected-clients").mkdir()
    client = start_client()
    socket_directory = Path(cluster.attach_volume("data").rpartition("=")[2]).parent
    if is_detached:
        cluster.detach_volume("data")
        wait_until(lambda: not any(socket_directory.glob("state-fallback/clients/*")),
                   "only the list of disconnected clients has the client")
    cluster.run_dev("kill", "agent")
    run_on_second_host("volume", "attach", "data", "--force")
    cluster.run_dev("start", "agent")
    check_attach_is_refused(cluster, client, "--force")
    cluster.attach_volume("data", "--force", "--allow-reconnect")


def test_new_client_waits_while_no_directory_records_it(cluster, start_process):
    cluster.create_volume("data", "1MiB")
    path = cluster.attach_volume("data").rpartition("=")[2]
    fallback_path = Path(path).parent / "state-fallback"
    for obstacle_path in cluster.directory / "agent/state/clients", fallback_path:
        obstacle_path.touch()
    client = start_process(sys.executable, "-c", RECONNECTING_CLIENT_SCRIPT, path,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("connect", file=client.stdin, flush=True)
    assert not select.select([client.stdout], [], [], 5)[0]
    assert CheckedDisk(cluster.attach_volume("data", "--read-only-uri")).read_range(0, 1) == b"\0"
    fallback_path.unlink()
    assert client.stdout.readline()


def test_recorded_client_overtakes_many_unrecorded_connections(cluster, start_process):
    cluster.create_volume("data", "1MiB")
    uri = cluster.attach_volume("data")
    path = uri.rpartition("=")[2]
    recorded_client = CheckedDisk(uri)
    client_directory = cluster.directory / "agent/state/clients"
    client_directory.rename(client_directory.with_name("former-clients"))
    for obstacle_path in client_directory, Path(path).parent / "state-fallback":
        obstacle_path.touch()
    client = start_process(sys.executable, "-c", MANY_CONNECTIONS_SCRIPT, path,
                           stdout=subprocess.PIPE)
    assert client.stdout.readline()
    recorded_client.verify_volume()
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(path)
        connection.settimeout(5)
        assert connection.recv(1)


def test_forced_detach_is_refused_while_no_directory_records_its_clients(cluster, start_client):
    cluster.create_volume("data", "1MiB")
    client = start_client()
    socket_directory = Path(cluster.attach_volume("data").rpartition("=")[2]).parent
    obstacle_paths = [directory / "disconnected-clients" for directory in (
        cluster.directory / "agent/state", socket_directory / "state-fallback")]
    for path in obstacle_paths:
        path.mkdir(parents=True)
    result = cluster.run_keel("volume", "detach", "data", "--force", expected_exit_code=None)
    assert result.returncode != 0 and "cannot record" in result.stderr
    obstacle_paths[1].rmdir()
    cluster.detach_volume("data", "--force")
    check_attach_is_refused(cluster, client)


def test_client_is_known_after_a_crash_although_the_state_directory_hung(
        cluster, start_process, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    path = cluster.attach_volume("data").rpartition("=")[2]
    client = start_process(sys.executable, "-c", RECONNECTING_CLIENT_SCRIPT, path,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("connect", file=client.stdin, flush=True)
    assert client.stdout.readline()
    record_path, = wait_until(lambda: list(cluster.directory.glob("agent/state/clients/*")),
                              "the agent has recorded the client")
    print("disconnect", file=client.stdin, flush=True)
    wait_until(lambda: not record_path.exists(), "a scan has removed the client")
    os.mkfifo(record_path)  # Its open blocks.
    print("connect", file=client.stdin, flush=True)
    is_served = select.select([client.stdout], [], [], 5)[0]
    cluster.run_dev("kill", "agent")
    record_path.unlink()
    run_on_second_host("volume", "attach", "data", "--force")
    cluster.run_dev("start", "agent")
    body = json.dumps({"volume_name": "data", "force": True})
    status, reply = cluster.call_agent("POST", "/v1/attach", body)
    # A client that has not even got the greeting has nothing to repeat.
    assert not is_served or (status != 200 and f"process {client.pid} " in str(reply))


def test_clients_are_recorded_while_a_standby_waits_for_a_controller(
        cluster, start_process, run_on_second_host):
    for name in "data", "migrating":
        cluster.create_volume(name, "1MiB")
    path = cluster.attach_volume("data").rpartition("=")[2]
    run_on_second_host("volume", "attach", "migrating")
    cluster.attach_volume("migrating", "--standby")
    cluster.run_dev("pause", "controller-0")
    start_time = time.monotonic()
    for _ in range(8):
        client = start_process(sys.executable, "-c", CLIENT_SCRIPT, path)
        check_record_ends_with_client(cluster, client)
    duration_seconds = time.monotonic() - start_time
    cluster.run_dev("resume", "controller-0")
    assert duration_seconds < 45  # A call to the paused controller takes over 6 s.
