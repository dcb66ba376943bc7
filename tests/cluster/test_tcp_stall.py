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


def count_consumed_bytes(disk):
    """Returns what the agent has taken from the connection's receive buffer, or less."""
    with socket.fromfd(disk.handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as connection:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128)
        ports = [f"{port:04X}" for _, port in (connection.getpeername(), connection.getsockname())]
    acknowledged_bytes, = struct.unpack_from("Q", info, 120)  # tcpi_bytes_acked
    unread_bytes = 0
    for fields in map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:]):
        if [address[-4:] for address in fields[1:3]] == ports:
            unread_bytes = int(fields[4].partition(":")[2], 16)
    return acknowledged_bytes - unread_bytes


def test_connections_outlast_the_handshake_timeout(cluster):
    export, writer = start_stalled_writer(cluster)
    reads = []
    for _ in range(2):
        reader = CheckedDisk(export.read_only_uri)
        reads.append((reader, reader.handle.aio_pread(bytearray(BLOCK_BYTES), WRITE_COUNT * MIB)))
        send_requests(writer, 1)
    send_requests(writer, HANDSHAKE_TIMEOUT_SECONDS + 1)
    cluster.run_dev("resume", "controller-0")
    while writer.handle.aio_in_flight():
        writer.handle.poll(10)
    writer.write_range(0, BLOCK_BYTES)
    for reader, cookie in reads:
        reader.wait_for_request(cookie)


def test_agent_does_not_read_ahead_for_a_new_connection(cluster):
    """The agent takes one request of 1 MiB. A read-ahead would be outside its memory limits."""
    export, writer = start_stalled_writer(cluster)
    reader = CheckedDisk(export.read_only_uri)
    reader.handle.aio_pread(bytearray(BLOCK_BYTES), WRITE_COUNT * MIB)
    send_requests(writer, 3)
    # A listing of /proc/net/tcp can miss a socket while others close.
    consumed_bytes = min(count_consumed_bytes(writer) for _ in range(5))
    cluster.run_dev("resume", "controller-0")
    assert consumed_bytes < 4 * MIB
