"""NVMe/TCP exports, with `keel bench` and nvme_host.py as the hosts.

installation/test_nvme_guest.py has Linux as the host.
"""

import contextlib
import ctypes
import ipaddress
import json
import os
import socket
import threading

import pytest

from harness import MIB, run_command, run_keel, wait_until
from helper_cores import limit_agent_cores, read_helper_count
from nvme_host import (
    INVALID_CONNECT_PARAMETER, OPERATION_DENIED, SUCCESS, WRITE_PROTECTED, ConnectError, Host,
    Queue)

FIRST_DATA, SECOND_DATA = b"1" * 512, b"2" * 512
SECOND_HOST = "nqn.2014-08.org.example:second"
CLONE_NEWNET = 0x40000000
# After limit_agent_cores, such a volume has its export on one core, and its stripes on another.
HELPER_OPTIONS = {"stripes": 4, "reservation_iops": 300}

SCENARIO = """
    [[group]]
    name = "mixed"
    role = "aggressor"
    working_set = "8MiB"
    request_size = "512"
    request_size_max = "1MiB"
    limit_iops = 1000000
    limit_bandwidth = "8GiB"
    depth = 200
    connections = 12
    [[group]]
    name = "reconnecting"
    role = "aggressor"
    working_set = "1MiB"
    depth = 4
    action = "reconnect"
    action_interval = "20ms"
    [[group]]
    name = "trimming"
    role = "aggressor"
    working_set = "1MiB"
    depth = 4
    action = "trim"
    action_interval = "20ms"
    [[group]]
    name = "stalling"
    role = "aggressor"
    working_set = "1MiB"
    depth = 4
    action = "stall"
    action_interval = "20ms"
    [[phase]]
    name = "short"
    duration = "300ms"
    """


with_and_without_helpers = pytest.mark.parametrize("has_helpers", [False, True],
                                                   ids=["one_core", "helpers"])


@pytest.fixture
def has_helpers():
    return False


@pytest.fixture
def cluster(start_cluster, has_helpers):
    cluster = start_cluster(media="ram")
    if has_helpers:
        limit_agent_cores(cluster)
    cluster.create_volume("disk", "4MiB", **HELPER_OPTIONS if has_helpers else {})
    return cluster


def attach_volume(cluster, *flags):
    return cluster.query_json("volume", "attach", "disk", "--nvme", *flags)["nvme"]


def wait_for_cores(cluster, has_helpers):
    wait_until(lambda: (read_helper_count(cluster) > 0) == has_helpers, f"{has_helpers=}")


def get_refusal_status(target, *arguments):
    with pytest.raises(ConnectError) as error:
        Host(target, *arguments)
    return error.value.args[0]


def restart_agent(cluster):
    cluster.run_dev("kill", "agent")
    cluster.run_dev("start", "agent")


@contextlib.contextmanager
def act_as_nobody():
    os.seteuid(65534)
    try:
        yield
    finally:
        os.seteuid(0)


@contextlib.contextmanager
def enter_new_network_namespace():
    """Moves this thread and its new processes. Yields a path of the previous namespace."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as previous:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            run_command("ip", "link", "set", "lo", "up")
            yield f"/proc/{os.getpid()}/fd/{previous.fileno()}"
        finally:
            assert libc.setns(previous.fileno(), CLONE_NEWNET) == 0


@with_and_without_helpers
def test_bench_checks_all_data(cluster, tmp_path, has_helpers):
    settings = "".join(f"{key} = {value}\n" for key, value in HELPER_OPTIONS.items())
    # The agent's cores have room for two such volumes.
    (tmp_path / "scenario.toml").write_text(
        SCENARIO.replace('name = "', settings + 'name = "', 2 if has_helpers else 0))
    report = cluster.query_json("bench", tmp_path / "scenario.toml", "--interface", "nvme")
    assert report["error_count"] == 0
    assert report["checked_block_count"] >= 2048


@with_and_without_helpers
def test_export_keeps_its_address_and_size_through_a_restart_and_nbd_reads_its_data(
        cluster, has_helpers):
    target = attach_volume(cluster)
    wait_for_cores(cluster, has_helpers)
    assert ipaddress.ip_address(target["traddr"]).is_loopback
    assert cluster.attach_volume("disk", "--nvme").split()[:4] == [
        f"--{key}={target[key]}" for key in ("transport", "traddr", "trsvcid", "nqn")]
    with Host(target) as host:
        host.admin_queue.execute(0x09, dwords=[0x0b, 1 << 8])
        host.admin_queue.send_command(0x0c)
        cluster.run_keel("volume", "resize", "disk", "--size=8MiB")
        assert host.admin_queue.receive_response()[:2] == (SUCCESS, 0x040002)
        assert host.write(7 * MIB // 512, FIRST_DATA) == SUCCESS
        assert "is in use" in cluster.run_keel("volume", "detach", "disk",
                                               expected_exit_code=1).stderr
    cluster.run_dev("pause", "controller-0")
    restart_agent(cluster)
    with Host(target) as host:
        assert host.get_size() == 8 * MIB
        cluster.run_dev("resume", "controller-0")
        assert host.read(7 * MIB // 512) == (SUCCESS, FIRST_DATA)
    cluster.run_keel("volume", "detach", "disk")
    run_command("qemu-io", "-f", "raw", "-c", "read -P 0x31 7M 512", cluster.attach_volume("disk"))


def test_only_the_secret_of_the_current_attachment_connects(cluster):
    target = attach_volume(cluster)
    with Host(target) as host:
        for nqn in target["public_nqn"], "nqn.2014-08.org.nvmexpress.discovery", "":
            assert get_refusal_status(target | {"nqn": nqn}) == INVALID_CONNECT_PARAMETER
        with socket.create_connection((target["traddr"], target["trsvcid"])) as connection:
            connection.sendall(b"GET / HT")
            assert connection.recv(1) == b"\x03"  # A termination request.
        assert host.write(0, FIRST_DATA) == SUCCESS
        assert target["nqn"] not in json.dumps(cluster.list_attachments())
        assert target["nqn"] not in (cluster.directory / "agent/log").read_text()
        cluster.detach_volume("disk")
        with pytest.raises(ConnectionError):
            host.read(0)
    assert attach_volume(cluster)["nqn"] != target["nqn"]
    assert get_refusal_status(target) == INVALID_CONNECT_PARAMETER


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_another_local_user_can_neither_use_the_secret_nor_take_the_port(cluster):
    target = attach_volume(cluster)
    with act_as_nobody(), pytest.raises(ConnectionError):
        Host(target)
    assert "it belongs to the local user 65534" in wait_until(
        lambda: (log := (cluster.directory / "agent/log").read_text()).count("refused") and log,
        "the agent logs the refusal")
    assert int(target["trsvcid"]) < 1024


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a network namespace")
def test_public_address_serves_other_machines_but_no_other_local_user(exit_stack, start_cluster):
    def connect_through_device(address, timeout):
        connection = exit_stack.enter_context(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"host")
        connection.settimeout(timeout)
        connection.connect(address)
        return connection

    exit_stack.enter_context(enter_new_network_namespace())
    run_command("ip", "link", "add", "host", "up", "type", "veth", "peer", "name", "remote")
    run_command("ip", "address", "add", "192.0.2.1/24", "dev", "host")
    cluster = start_cluster(media="ram")
    cluster.reconfigure_process("agent", 'nvme_address = "192.0.2.1"')
    cluster.create_volume("disk", "4MiB")
    target = attach_volume(cluster)
    with Host(target) as host:
        for connect in socket.create_connection, connect_through_device:
            with act_as_nobody(), pytest.raises(ConnectionError):
                Queue(("192.0.2.1", int(target["trsvcid"])), target["nqn"], SECOND_HOST,
                      connect=connect)
        assert host.write(0, FIRST_DATA) == SUCCESS

    with enter_new_network_namespace() as host_namespace:
        run_command("nsenter", f"--net={host_namespace}", "ip", "link", "set", "remote", "netns",
                    threading.get_native_id())
        run_command("ip", "address", "add", "192.0.2.2/24", "dev", "remote")
        run_command("ip", "link", "set", "remote", "up")
        with Host(target, SECOND_HOST) as host:
            assert host.read(0) == (SUCCESS, FIRST_DATA)


def test_replaced_host_gets_errors_even_after_a_restart(cluster):
    def check_fencing(current_host):
        with Host(target) as replaced_host:
            assert replaced_host.write(0, FIRST_DATA) == OPERATION_DENIED
            assert replaced_host.read(0) == (OPERATION_DENIED, b"")
            assert current_host.read(0) == (SUCCESS, SECOND_DATA)

    target = attach_volume(cluster)
    with Host(target) as first_host, Host(target, SECOND_HOST) as second_host:
        assert second_host.write(0, SECOND_DATA) == SUCCESS
        with pytest.raises(ConnectionError):
            first_host.write(0, FIRST_DATA)
        check_fencing(second_host)
    restart_agent(cluster)
    with Host(target) as replaced_host:
        assert replaced_host.write(0, FIRST_DATA) == OPERATION_DENIED
    with Host(target, SECOND_HOST) as second_host:
        check_fencing(second_host)
    cluster.detach_volume("disk")
    with Host(attach_volume(cluster)) as first_host:
        assert first_host.read(0) == (SUCCESS, SECOND_DATA)


@with_and_without_helpers
def test_fenced_host_gets_errors(cluster, run_on_second_host):
    target = attach_volume(cluster)
    with Host(target) as host:
        assert host.write(0, FIRST_DATA) == SUCCESS
        other_target = json.loads(run_on_second_host(
            "volume", "attach", "disk", "--nvme", "--force", "--json").stdout)["nvme"]
        with Host(other_target) as other_host:
            assert other_host.write(0, SECOND_DATA) == SUCCESS
            assert host.read(0) == (OPERATION_DENIED, b"")
            assert host.write(0, FIRST_DATA) == OPERATION_DENIED
    restart_agent(cluster)
    with Host(target) as host:
        assert host.read(0) == (OPERATION_DENIED, b"")

    new_target = attach_volume(cluster, "--force")
    assert get_refusal_status(target) == INVALID_CONNECT_PARAMETER
    with Host(new_target) as host:
        assert host.read(0) == (SUCCESS, SECOND_DATA)


def test_snapshot_is_read_only(cluster):
    with Host(attach_volume(cluster)) as host:
        host.write(0, FIRST_DATA)
        cluster.run_keel("snapshot", "create", "disk@first")
        host.write(0, SECOND_DATA)
    with Host(cluster.query_json("snapshot", "attach", "disk@first", "--nvme")["nvme"]) as host:
        assert host.write(0, SECOND_DATA) == WRITE_PROTECTED
        assert host.read(0) == (SUCCESS, FIRST_DATA)


def test_other_protocols_are_refused(cluster):
    def get_error(*arguments, expected_exit_code=1):
        return cluster.run_keel("volume", *arguments, expected_exit_code=expected_exit_code).stderr

    attach_volume(cluster)
    for flags in [], ["--vhost"], ["--tcp"]:
        assert "is attached with --nvme" in get_error("attach", "disk", *flags)
    for flag in "--vhost", "--tcp", "--standby", "--allow-reconnect":
        assert "excludes" in get_error("attach", "disk", "--nvme", flag, expected_exit_code=2)
    cluster.run_keel("volume", "rename", "disk", "renamed")
    assert "is not attached" in get_error("unmap", "disk")
    cluster.run_keel("volume", "unmap", "renamed")
    cluster.attach_volume("renamed")
    assert "is attached without --nvme" in get_error("attach", "renamed", "--nvme")
    assert "not mapped" in get_error("unmap", "renamed")


def test_agent_serves_its_other_volumes_while_its_port_is_taken(cluster):
    target = attach_volume(cluster)
    cluster.create_volume("other", "1MiB")
    cluster.run_dev("kill", "agent")
    with socket.create_server((target["traddr"], int(target["trsvcid"]))):
        cluster.run_dev("start", "agent")
        run_command("qemu-io", "-f", "raw", "-c", "read 0 4k", cluster.attach_volume("other"))
        assert "nvme_port" in cluster.run_keel("volume", "attach", "disk", "--nvme",
                                               expected_exit_code=1).stderr

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex((target["traddr"], int(target["trsvcid"]))) == 0
    wait_until(is_listening, "the agent listens")
    Host(target).__exit__()


@pytest.mark.parametrize("address", ["0.0.0.0", "::", "127.0.0.1:4420", "localhost"])
def test_nvme_address_is_one_ip_address(shared_cluster, address):
    path = shared_cluster.get_config_path("agent")
    path.with_suffix(".copy").write_text(f'nvme_address = "{address}"\n{path.read_text()}')
    result = run_keel("agent", "run", "--check", "--config", path.with_suffix(".copy"),
                      expected_exit_code=1)
    assert "expected one IP address" in result.stderr
