"""While a volume is stalled, its TCP connections wait in their sockets."""

import socket
import struct
import time
from pathlib import Path

from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import MIB
from test_nbd_tls import TcpExport

WRITE_COUNT = 48
HANDSHAKE_TIMEOUT_SECONDS = 30


def start_stalled_writer(cluster):
    """A restarted agent accepts connections, and serves them when a controller has answered."""
    export = TcpExport(cluster, "data", f"{WRITE_COUNT + 1}MiB")
    cluster.run_dev("pause", "controller-0")
    for command in "kill", "start":
        cluster.run_dev(command, "agent")
    return export, add_writer(export)


def add_writer(export):
    writer, data = CheckedDisk(export.uri), bytearray(MIB)
    for index in range(WRITE_COUNT):
        writer.handle.aio_pwrite(data, index * MIB)
    send_requests(writer, 0.2)
    return writer


def send_requests(disk, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        disk.handle.poll(10)


def get_acknowledged_bytes(disk):
    """Returns tcpi_bytes_acked of struct tcp_info."""
    with socket.fromfd(disk.handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as connection:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128)
    return struct.unpack_from("Q", info, 120)[0]


def test_connections_outlast_the_handshake_timeout(cluster):
    export, writer = start_stalled_writer(cluster)
    reads = []
    for _ in range(2):
        reader = CheckedDisk(export.uri)
        reads.append((reader, reader.handle.aio_pread(bytearray(BLOCK_BYTES), WRITE_COUNT * MIB)))
        send_requests(writer, 1)
    send_requests(writer, HANDSHAKE_TIMEOUT_SECONDS + 1)
    cluster.run_dev("resume", "controller-0")
    for reader, cookie in reads:
        reader.wait_for_request(cookie)


def test_agent_does_not_read_ahead_for_a_new_connection(cluster):
    """The agent takes one request of 1 MiB. A read-ahead would be outside its memory limits."""
    export, writer = start_stalled_writer(cluster)
    reader = CheckedDisk(export.uri)
    reader.handle.aio_pread(bytearray(BLOCK_BYTES), WRITE_COUNT * MIB)
    send_requests(writer, 3)
    sent_bytes = get_acknowledged_bytes(writer)
    cluster.run_dev("resume", "controller-0")
    receive_buffer_bytes = int(Path("/proc/sys/net/ipv4/tcp_rmem").read_text().split()[2])
    assert sent_bytes < receive_buffer_bytes + 4 * MIB
