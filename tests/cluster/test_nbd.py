"""The agent's NBD exports, with the standard tools and with malformed input."""

import json
import random
import socket
import struct
import time
import urllib.parse

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import KIB, MIB, TIMEOUT_SECONDS, run_command

REQUEST_MAGIC = 0x25609513


@pytest.fixture
def create_export(shared_cluster, request):
    """A function that creates and attaches the test's volume, and returns its URI."""
    def create(size, **options):
        shared_cluster.create_volume(request.node.name, size, **{"stripes": 4, **options})
        return shared_cluster.attach_volume(request.node.name)
    return create


def connect_raw_socket(uri):
    """Returns a socket in the transmission phase, with simple replies."""
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(urllib.parse.unquote(uri.partition("socket=")[2]))
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    assert connection.recv(28, socket.MSG_WAITALL).startswith(b"NBDMAGIC")
    connection.settimeout(TIMEOUT_SECONDS)
    return connection


def list_allocated_ranges(uri):
    extents = json.loads(run_command("nbdinfo", "--json", "--map", uri).stdout)
    return [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]


def test_nbdinfo_lists_only_the_sockets_own_volume(create_export, shared_cluster, request):
    shared_cluster.create_volume("neighbor", "1MiB")
    shared_cluster.attach_volume("neighbor")
    uri = create_export("3MiB")

    export, = json.loads(run_command("nbdinfo", "--json", "--list", uri).stdout)["exports"]

    assert export["export-name"] == request.node.name
    assert export["export-size"] == 3 * MIB
    assert export["contexts"] == ["base:allocation"]
    assert export["can_multi_conn"] and export["can_fast_zero"] and not export["is_read_only"]


def test_fio_verifies_mixed_sizes_on_four_connections(create_export, tmp_path):
    run_command("fio", "--name=verify", "--ioengine=nbd", f"--uri={create_export('32MiB')}",
                "--rw=randwrite", "--bsrange=512-256k", "--iodepth=32", "--numjobs=4", "--size=8M",
                "--offset_increment=8M", "--verify=crc32c", "--verify_fatal=1", cwd=tmp_path)


def test_requests_take_any_alignment_and_up_to_32_mib(create_export):
    disk = CheckedDisk(create_export("34MiB"))
    disk.write_range(1, 32 * MIB)
    generator = random.Random(1)
    for _ in range(50):
        disk.write_range(generator.randrange(33 * MIB), generator.randrange(1, 200 * KIB))

    assert disk.read_range(MIB - 1, 32 * MIB) == disk.expected_data[MIB - 1:33 * MIB - 1]
    disk.verify_volume()


def test_zeroing_frees_blocks_unless_the_client_forbids_holes(create_export):
    uri = create_export("8MiB")
    commands = ["write -P 1 0 6M", "discard 1M 1M", "write -z -u 3M 1M", "write -z 4M 3M", "flush",
                "read -P 1 0 1M", "read -P 0 1M 1M", "read -P 1 2M 1M", "read -P 0 3M 5M"]

    run_command("qemu-io", "-f", "raw", *(f"--cmd={command}" for command in commands), uri)

    assert list_allocated_ranges(uri) == [(0, MIB), (2 * MIB, MIB), (4 * MIB, 3 * MIB)]


def test_nbdcopy_keeps_an_image_sparse(create_export, tmp_path):
    image, copy = tmp_path / "image", tmp_path / "copy"
    data_ranges = [(0, BLOCK_BYTES), (5 * MIB, 3 * MIB), (255 * MIB, MIB)]
    with image.open("wb") as file:
        for offset, byte_count in data_ranges:
            file.seek(offset)
            file.write(random.Random(offset).randbytes(byte_count))
    uri = create_export("256MiB")

    run_command("nbdcopy", "--flush", image, uri)
    run_command("nbdcopy", uri, copy)

    run_command("cmp", image, copy)
    assert list_allocated_ranges(uri) == data_ranges


def test_malformed_input_closes_only_its_own_connection(create_export):
    uri = create_export("1MiB")
    disk = CheckedDisk(uri)
    disk.fill_volume()

    with connect_raw_socket(uri) as connection:
        connection.sendall(random.Random(1).randbytes(28))
        assert connection.recv(1) == b""
    with connect_raw_socket(uri) as connection:
        truncated_write = struct.pack(">IHHQQI", REQUEST_MAGIC, 0, 1, 0, 0, MIB) + bytes(100_000)
        connection.sendall(truncated_write)

    disk.verify_volume()


def test_client_that_reads_no_replies_does_not_block_the_volume(create_export):
    uri = create_export("32MiB")
    with connect_raw_socket(uri) as connection:
        connection.sendall(struct.pack(">IHHQQI", REQUEST_MAGIC, 0, 0, 0, 0, 32 * MIB) * 1000)
        disk = CheckedDisk(uri)
        disk.fill_volume()
        disk.verify_volume()


def test_requests_above_the_cap_wait_instead_of_failing(create_export):
    limit_iops, request_count = 500, 1500
    handle = nbd.NBD()
    handle.connect_uri(create_export("1MiB", limit_iops=limit_iops))
    buffer = nbd.Buffer(BLOCK_BYTES)

    start_time = time.monotonic()
    cookies = [handle.aio_pread(buffer, 0) for _ in range(request_count)]
    while handle.aio_in_flight() > 0:
        handle.poll(-1)

    assert time.monotonic() - start_time >= request_count / limit_iops / 1.05
    assert all(handle.aio_command_completed(cookie) for cookie in cookies)


def test_client_cannot_send_a_descriptor(shared_cluster):
    """The agent's core would close it, which can block."""
    pass_rights_option = 83
    shared_cluster.create_volume("descriptors", "1MiB")
    with socket.socket(socket.AF_UNIX) as connection:
        try:
            connection.getsockopt(socket.SOL_SOCKET, pass_rights_option)
        except OSError:
            pytest.xfail("Linux has SO_PASSRIGHTS since 6.16")
        connection.connect(shared_cluster.attach_volume("descriptors").rpartition("=")[2])
        with pytest.raises(PermissionError):
            socket.send_fds(connection, [b"\0"], [connection.fileno()])
