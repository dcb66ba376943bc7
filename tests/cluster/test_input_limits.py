"""Oversized, incomplete and idle requests cost a daemon neither memory nor other clients' time."""

import contextlib
import http.client
import re
import resource
import select
import socket
import time
import tomllib
import urllib.request
from pathlib import Path

import pytest

from api_client import ApiClient
from checked_disk import create_filled_volume
from harness import KEEL_BINARY, KIB, MIB, TIMEOUT_SECONDS, run_keel, wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(media="ram", controllers=1)


def connect_tcp(address):
    return socket.create_connection(address.rsplit(":", 1), TIMEOUT_SECONDS)


def get_peak_bytes(process):
    status = Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * KIB


def is_open(connection):
    """A server that waits for a connection's timeout has closed it when it serves the next."""
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return not poller.poll(0)


def test_metrics_port_does_not_buffer_a_long_line(cluster):
    agent = cluster.get_processes()["agent"]
    peak_bytes = get_peak_bytes(agent)
    with connect_tcp(agent["metrics_address"]) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"GET /" + b"a" * (64 * MIB))
        assert b"limit of 32768 bytes" in connection.recv(KIB)
    with connect_tcp(agent["metrics_address"]) as connection, pytest.raises(ConnectionError):
        for _ in range(256):
            connection.sendall(b"a" * MIB)
    assert get_peak_bytes(agent) - peak_bytes < 32 * MIB


def test_idle_connections_do_not_block_the_metrics_port(cluster, exit_stack):
    address = cluster.get_processes()["node-0"]["metrics_address"]
    connections = [exit_stack.enter_context(connect_tcp(address)) for _ in range(8)]
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=TIMEOUT_SECONDS) as response:
        assert b"keel_build_info" in response.read()
    assert is_open(connections[0])


def test_idle_connections_do_not_block_the_agent(cluster, exit_stack):
    connections = [exit_stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(70)]
    for connection in connections:
        connection.connect(tomllib.loads(cluster.config_path.read_text())["agent_socket"])
    assert cluster.get_failover_count() == 0
    assert is_open(connections[0])
    cluster.create_volume("data", "1MiB")
    assert cluster.attach_volume("data")


def test_incomplete_requests_do_not_block_a_controller(cluster, exit_stack):
    descriptor_count_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count_max, descriptor_count_max))
    client = ApiClient(cluster)
    client.context.set_ecdh_curve("prime256v1")  # A system's default can be ten times slower.
    address = client.urls[0].removeprefix("https://")
    host = address.rsplit(":", 1)[0]
    connections = [
        exit_stack.enter_context(
            client.context.wrap_socket(connect_tcp(address), server_hostname=host))
        for _ in range(1100)]
    for connection in reversed(connections):
        with contextlib.suppress(OSError):  # On a slow machine, the oldest ones have timed out.
            connection.sendall(b"GET /v1/tiers HTTP/1.1\r\n")
    assert client.call_api("get", "/v1/tiers")[0] == 200
    assert is_open(connections[-1])
    controller = cluster.get_processes()["controller-0"]
    assert len(list(Path(f"/proc/{controller['pid']}/task").iterdir())) < 100


def test_controller_refuses_a_body_of_too_many_json_values(cluster):
    client = ApiClient(cluster)
    controller = cluster.get_processes()["controller-0"]
    peak_bytes = get_peak_bytes(controller)
    connection = http.client.HTTPSConnection(
        client.urls[0].removeprefix("https://"), context=client.context, timeout=TIMEOUT_SECONDS)
    for path, element, reason in [("/v1/leases/report", b"[", b"objects and arrays"),
                                  ("/v1/leases/report", b"{},", b"objects and arrays"),
                                  ("/v1/leases/report", b"0,", b"commas"),
                                  ("/v1/volumes", b" ", b"limit of 1048576 bytes")]:
        connection.request("POST", path, b"[" + element * (8 * MIB // len(element)) + b"0]",
                           {"Authorization": f"Bearer {client.token}"})
        response = connection.getresponse()
        assert response.status == 400 and reason in response.read()
    connection.request("POST", "/v1/leases/report", b"[" + b"{}," * 10_000_000 + b"0]",
                       {"Authorization": f"Bearer {client.token}"})
    assert connection.getresponse().status == 400
    assert get_peak_bytes(controller) - peak_bytes < 256 * MIB


def test_node_logs_its_descriptor_limit_once_and_recovers(cluster):
    if b"__ubsan" in KEEL_BINARY.read_bytes():
        pytest.skip("UndefinedBehaviorSanitizer opens a pipe to check an object's type")
    disk = create_filled_volume(cluster, "1MiB")
    node, = [node for node in cluster.query_json("node", "list") if node["name"] == "node-0"]
    process_id = cluster.get_processes()["node-0"]["pid"]
    log_path = cluster.directory / "node-0/log"
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    start_time = time.monotonic()
    with connect_tcp(node["stores"][0]["heartbeat"]["endpoint"]):
        wait_until(lambda: "Too many open files" in log_path.read_text(), "the node logs its limit")
        time.sleep(1)  # The node retries 50 times a second.
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    line_count = log_path.read_text().count("cannot accept")
    assert 1 <= line_count <= 1 + (time.monotonic() - start_time) / 60
    cluster.wait_until_healthy()
    disk.verify_volume()


def test_check_refuses_a_long_dotted_key(tmp_path):
    path = tmp_path / "node.toml"
    path.write_text("a." * 1_000_000 + "a = 1\n")
    result = run_keel("node", "run", "--check", "--config", path, expected_exit_code=1)
    assert "node.toml:1: a dotted key exceeds the limit of 16 parts" in result.stderr
