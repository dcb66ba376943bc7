"""A revocation holds at a controller whose cache lags behind etcd."""

import contextlib
import socket
import threading
import tomllib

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


def test_revoked_token_commits_nothing_at_a_lagging_controller(start_cluster, exit_stack):
    cluster = start_cluster(media="ram", controllers=3)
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
