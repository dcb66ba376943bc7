"""Revocations at several controllers, whose caches may lag behind etcd."""

import contextlib
import hashlib
import socket
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

from api_client import ApiClient, create_token


class DelayingProxy:
    """Forwards TCP connections to a local port, and holds back the replies while it is paused."""

    def __init__(self, server_port):
        self.server_port = server_port
        self.is_resumed = threading.Event()
        self.is_resumed.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                server = socket.create_connection(("127.0.0.1", self.server_port))
                for arguments in (client, server, False), (server, client, True):
                    threading.Thread(target=self.forward_data, args=arguments, daemon=True).start()

    def forward_data(self, source, destination, is_reply):
        with contextlib.suppress(OSError), destination:
            while data := source.recv(65536):
                if is_reply:
                    self.is_resumed.wait()
                destination.sendall(data)


def route_through_proxy(cluster, exit_stack):
    """Restarts controller-1, and returns the proxy through which it reaches etcd."""
    config_path = cluster.get_config_path("controller-1")
    etcd_urls = tomllib.loads(config_path.read_text())["etcd_urls"]
    url_prefix, etcd_port = etcd_urls[0].rsplit(":", 1)
    proxy = DelayingProxy(int(etcd_port))
    exit_stack.enter_context(proxy.listener)
    cluster.run_dev("kill", "controller-1")
    config = config_path.read_text()
    for url in etcd_urls:
        config = config.replace(url, f"{url_prefix}:{proxy.listener.getsockname()[1]}")
    config_path.write_text(config)
    cluster.run_dev("start", "controller-1")
    return proxy


def test_controller_without_etcd_answers_no_revoked_token(start_cluster, exit_stack):
    cluster = start_cluster(media="ram", controllers=3)
    proxy = route_through_proxy(cluster, exit_stack)
    node, administrator = create_token(cluster, "former", role="node"), ApiClient(cluster)
    calls = [("get", "/v1/tiers", None), ("get", "/v1/routes", None), ("get", "/v1/openapi", None),
             ("post", "/v1/nodes/usage", {})]
    _, token = node.call_api("get", "/v1/token", controller_index=1)
    assert [node.call_api(*call, 1)[0] for call in calls] == [200] * len(calls)

    proxy.is_resumed.clear()
    status, _ = administrator.call_api("post", "/v1/tokens/revoke", {"sha256": token["sha256"]})
    assert status == 200
    with ThreadPoolExecutor(len(calls)) as executor:
        statuses = list(executor.map(lambda call: node.call_api(*call, 1)[0], calls))
    assert statuses == [503] * len(calls)
    proxy.is_resumed.set()


def test_revoked_token_commits_nothing_at_a_lagging_controller(start_cluster, exit_stack):
    cluster = start_cluster(media="ram", controllers=3)
    proxy = route_through_proxy(cluster, exit_stack)
    cluster.create_volume("data", "1MiB", host="former")
    host, administrator = create_token(cluster, "former", host="former"), ApiClient(cluster)
    _, token = host.call_api("get", "/v1/token", controller_index=1)

    proxy.is_resumed.clear()
    status, _ = administrator.call_api("post", "/v1/tokens/revoke", {"sha256": token["sha256"]})
    threading.Timer(0.3, proxy.is_resumed.set).start()
    assert status == 200
    status, _ = host.call_api(
        "post", "/v1/leases/attach", {"volume_name": "data", "holder": "former"}, 1)
    assert status != 200
    assert "holder" not in cluster.query_json("volume", "show", "data")


def test_one_of_two_admins_that_revoke_each_other_remains(start_cluster):
    cluster = start_cluster(controllers=2)
    pairs = [[create_token(cluster, f"admin-{pair_index}-{index}", role="admin")
              for index in range(2)] for pair_index in range(4)]

    def revoke_each_other(pair):
        barrier = threading.Barrier(2)

        def revoke_other(index):
            body = {"sha256": hashlib.sha256(pair[1 - index].token.encode()).hexdigest()}
            return pair[index].call_api("post", "/v1/tokens/revoke", body, index, barrier)[0]

        with ThreadPoolExecutor(2) as executor:
            return list(executor.map(revoke_other, range(2)))

    for pair in pairs:
        statuses = revoke_each_other(pair)
        is_valid = [client.call_api("get", "/v1/token")[0] == 200 for client in pair]
        assert any(is_valid), statuses
        assert not any(status == 200 and is_valid[1 - index]
                       for index, status in enumerate(statuses))
