"""A controller does not execute a request whose client has timed out."""

import contextlib
import http.client
import socket
import time
import urllib.parse

import pytest

from api_client import ApiClient
from harness import TIMEOUT_SECONDS
from test_revocation import route_through_proxy

REQUEST_TIMEOUT_MS = 200


@contextlib.contextmanager
def start_request(client, method, target, body, timeout_ms):
    """Yields the connection to controller-1, once that has answered the head with status 100."""
    url = urllib.parse.urlsplit(client.urls[1])
    with client.context.wrap_socket(
            socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS),
            server_hostname=url.hostname) as connection:
        connection.sendall(
            f"{method} {target} HTTP/1.1\r\nAuthorization: Bearer {client.token}\r\n"
            f"Expect: 100-continue\r\nKeel-Timeout-Ms: {timeout_ms}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n".encode())
        assert connection.recv(4096) == b"HTTP/1.1 100 Continue\r\n\r\n"
        yield connection


def read_status(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status


@pytest.mark.parametrize("delayed_stage", ["body", "etcd"])
def test_late_request_changes_nothing(start_cluster, exit_stack, delayed_stage):
    cluster = start_cluster(media="ram", controllers=3)
    proxy = route_through_proxy(cluster, exit_stack)
    cluster.create_volume("data", "1MiB")
    volume_id = cluster.query_json("volume", "show", "data")["volume_id"]
    client = ApiClient(cluster)

    for method, target, body in (
            ("DELETE", f"/v1/volume?volume_id={volume_id}", b"{}"),
            ("POST", "/v1/volumes", b'{"name": "late", "size_bytes": 1048576}')):
        with start_request(client, method, target, body, REQUEST_TIMEOUT_MS) as connection:
            if delayed_stage == "etcd":
                proxy.is_resumed.clear()
                connection.sendall(body)
            time.sleep(2 * REQUEST_TIMEOUT_MS / 1000)
            proxy.is_resumed.set()
            if delayed_stage == "body":
                connection.sendall(body)
            assert read_status(connection) == 503
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["data"]
