"""The agent cannot see that a TCP client has died or stopped. Neither may harm other clients."""

import contextlib
import os
import select
import shutil
import socket
import subprocess
import threading

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import KIB, MIB, TIMEOUT_SECONDS, wait_until
from test_nbd_tls import TcpExport

VOLUME_CONNECTION_COUNT_MAX = 128


class PausingProxy:
    """Forwards one TCP connection while is_forwarding is set."""

    def __init__(self, target_address):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        threading.Thread(target=self.forward_bytes, args=(target_address,), daemon=True).start()

    def forward_bytes(self, target_address):
        with (self.listener, self.listener.accept()[0] as client,
              socket.create_connection(target_address) as server, contextlib.suppress(OSError)):
            while True:
                source = select.select([client, server], [], [])[0][0]
                self.is_forwarding.wait(TIMEOUT_SECONDS)
                if not (data := source.recv(MIB)):
                    return
                (server if source is client else client).sendall(data)


@pytest.mark.parametrize("successor_kind", ["new_tcp", "open_tcp", "unix"])
def test_delayed_write_does_not_replace_the_successors(shared_cluster, successor_kind):
    export = TcpExport(shared_cluster, successor_kind)
    uri = shared_cluster.attach_volume(successor_kind) if successor_kind == "unix" else export.uri
    successor = CheckedDisk(uri)
    proxy = PausingProxy(export.address)
    dead_client = CheckedDisk(export.uri.replace(f":{export.address[1]}/", f":{proxy.port}/"))
    proxy.is_forwarding.clear()
    cookie = dead_client.handle.aio_pwrite(bytearray(b"A" * BLOCK_BYTES), 0)
    if successor_kind == "open_tcp":
        with pytest.raises(nbd.Error):  # Only a handshake shows which of the two is alive.
            successor.handle.pwrite(bytes(BLOCK_BYTES), 0)
    if successor_kind != "unix":
        successor.connect(uri)
    successor.write_range(0, BLOCK_BYTES)
    proxy.is_forwarding.set()
    with pytest.raises(nbd.Error):
        dead_client.wait_for_request(cookie)
    successor.verify_volume()


@pytest.mark.parametrize("successor_kind", ["tcp", "unix"])
def test_delayed_write_does_not_follow_the_successors_read(shared_cluster, successor_kind):
    name = f"{successor_kind}-reader"
    export = TcpExport(shared_cluster, name)
    proxy = PausingProxy(export.address)
    dead_client = CheckedDisk(export.uri.replace(f":{export.address[1]}/", f":{proxy.port}/"))
    proxy.is_forwarding.clear()
    cookie = dead_client.handle.aio_pwrite(bytearray(b"A" * BLOCK_BYTES), 0)
    successor = CheckedDisk(
        export.uri if successor_kind == "tcp" else shared_cluster.attach_volume(name))
    successor.verify_volume()
    proxy.is_forwarding.set()
    with pytest.raises(nbd.Error):
        dead_client.wait_for_request(cookie)
    successor.verify_volume()


@pytest.mark.parametrize("connects_in_standby", [False, True], ids=["holder", "standby"])
def test_delayed_write_does_not_replace_that_of_another_host(cluster, run_on_second_host,
                                                             connects_in_standby):
    export = TcpExport(cluster, "data")
    successor = CheckedDisk(
        run_on_second_host("volume", "attach", "data", "--standby").stdout.strip())
    if connects_in_standby:
        successor.write_range(0, BLOCK_BYTES)
    proxy = PausingProxy(export.address)
    dead_client = CheckedDisk(export.uri.replace(f":{export.address[1]}/", f":{proxy.port}/"))
    proxy.is_forwarding.clear()
    cookie = dead_client.handle.aio_pwrite(bytearray(b"A" * BLOCK_BYTES), 0)
    successor.write_range(0, BLOCK_BYTES)
    proxy.is_forwarding.set()
    with pytest.raises(nbd.Error):
        dead_client.wait_for_request(cookie)

    # A live client reconnects, and finds the lease that its write has fetched.
    reconnected_client = CheckedDisk(export.uri)
    reconnected_client.expected_data = successor.expected_data
    reconnected_client.write_range(BLOCK_BYTES, BLOCK_BYTES)
    successor.verify_volume()


def test_qemu_takes_over_from_a_writer_that_changed_what_it_had_read(
        shared_cluster, start_process, tmp_path):
    """The destination of a live migration reads sector 0 long before its first write."""
    export = TcpExport(shared_cluster, "migrated")
    source = CheckedDisk(export.uri)
    source.write_range(0, BLOCK_BYTES)
    shutil.copy(export.key_path, tmp_path / "keys.psk")
    destination = start_process(
        "qemu-io", "--object",
        f"tls-creds-psk,id=key,endpoint=client,dir={tmp_path},username={export.identity}",
        "--image-opts",
        "driver=nbd,host={},port={},tls-creds=key,reconnect-delay=600".format(*export.address),
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("read 0 512", file=destination.stdin, flush=True)
    assert "read 512/512" in destination.stdout.readline()
    source.connect(export.uri)  # As the source's QEMU does, once the agent has closed it.
    source.write_range(0, BLOCK_BYTES)
    output, _ = destination.communicate("write -P 7 1M 4k\n", TIMEOUT_SECONDS)
    assert "wrote 4096/4096" in output
    assert source.expected_data[:512] == CheckedDisk(export.uri).read_range(0, 512)


def connect_with_small_window(export):
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * KIB)
    connection.connect(export.address)
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_username(export.identity)
    handle.set_tls_psk_file(str(export.key_path))
    handle.connect_socket(connection.detach())
    return handle


def test_clients_that_read_no_reply_are_limited_and_end_with_the_detach(cluster):
    export = TcpExport(cluster, "data")
    task_path = f"/proc/{cluster.get_processes()['agent']['pid']}/task"
    # A relay is one thread. The margin is for the agent's other threads.
    thread_count_max = len(os.listdir(task_path)) + 16
    handles = [connect_with_small_window(export) for _ in range(VOLUME_CONNECTION_COUNT_MAX)]
    for handle in handles:
        handle.aio_pread(nbd.Buffer(256 * KIB), 0)
    for handle in handles:
        assert select.select([handle.aio_get_fd()], [], [], TIMEOUT_SECONDS)[0]
    with pytest.raises(nbd.Error):
        connect_with_small_window(export)
    log_path = cluster.directory / "agent/log"
    wait_until(lambda: "already has 128 TCP connections" in log_path.read_text(), "the warning")
    cluster.detach_volume("data", "--force")
    wait_until(lambda: len(os.listdir(task_path)) <= thread_count_max, "the end of the relays")
