"""An unknown disk, record or wire version is refused, and the operator learns why."""

import base64
import json
import socket
import struct
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor

from checked_disk import BLOCK_BYTES, create_filled_volume
from harness import TIMEOUT_SECONDS

UNKNOWN_VERSION = 99
# See src/data_plane/rpc/packet.h.
HEADER_BYTES = 28
HELLO, REFUSAL, UNKNOWN_CONNECTION, PROBE = 1, 2, 3, 6


def compute_crc32c(data):
    checksum = 0xffffffff
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82f63b78 * (checksum & 1))
    return checksum ^ 0xffffffff


def test_store_of_an_unknown_version_stays_unchanged(cluster):
    cluster.run_dev("kill", "node-0")
    with cluster.get_store_path("node-0").open("r+b") as store:
        superblock = store.read(BLOCK_BYTES)
        contents = struct.pack("<I", UNKNOWN_VERSION) + superblock[16:]
        superblocks = 2 * (superblock[:8] + struct.pack("<I", compute_crc32c(contents)) + contents)
        store.seek(0)
        store.write(superblocks)

    error = cluster.run_dev("start", "node-0", expected_exit_code=1).stderr
    assert f"format version {UNKNOWN_VERSION}" in error and "Keel that wrote it" in error
    with cluster.get_store_path("node-0").open("rb") as store:
        assert store.read(len(superblocks)) == superblocks


def put_record(cluster, key, record):
    with tempfile.TemporaryFile() as file:
        file.write(record)
        file.seek(0)
        cluster.run_etcdctl("put", key.decode(), stdin=file)


def test_record_of_an_unknown_version_stops_the_controller_but_no_io(cluster):
    disk = create_filled_volume(cluster)
    entry, = json.loads(
        cluster.run_etcdctl("get", "--prefix", "/keel/volumes/", "--write-out=json"))["kvs"]
    key, record = (base64.b64decode(entry[field]) for field in ("key", "value"))

    # In CBOR, the array's first element is one byte if it is below 24, and otherwise follows a 24.
    put_record(cluster, key, record[:1] + bytes([24, UNKNOWN_VERSION]) + record[2:])
    cluster.reconfigure_process("controller-0")
    # The requests outnumber the threads that authenticate them.
    with ThreadPoolExecutor(16) as executor:
        errors = executor.map(
            lambda _: cluster.run_keel("volume", "list", expected_exit_code=1).stderr, range(16))
    for error in errors:
        assert f"format version {UNKNOWN_VERSION}" in error and "Keel that wrote it" in error
    disk.verify_volume()

    put_record(cluster, key, record)
    cluster.wait_until_healthy()


def make_packet(packet_type, connection_id, body):
    return struct.pack("<BxH4s20x", packet_type, HEADER_BYTES + len(body), connection_id) + body


def make_refusal(hello):
    """Every version keeps the layout of a hello's start and of a refusal."""
    nonce, connection_id = struct.unpack_from("16x16s32x4s", hello, HEADER_BYTES)
    offer = struct.pack("<4HQ", UNKNOWN_VERSION, UNKNOWN_VERSION, 1, 1, 0)
    return make_packet(REFUSAL, connection_id, offer + nonce + struct.pack("<Q", 10_000))


def make_unknown_connection(probe):
    return make_packet(UNKNOWN_CONNECTION, probe[-20:-16], probe[-16:])


def test_shard_of_an_unknown_version_is_logged_once_and_gets_no_request(cluster):
    disk = create_filled_volume(cluster)
    node = cluster.get_stripe_nodes("data")[0]
    shard, = tomllib.loads(cluster.get_config_path(node).read_text())["shard"]
    address = ("127.0.0.1", int(shard["listen"].rpartition(":")[2]))
    cluster.run_dev("kill", node)
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.bind(address)
        port.settimeout(TIMEOUT_SECONDS)
        disk.write_random_blocks(1)
        refused_clients = []
        while len(refused_clients) < 3:
            packet, client = port.recvfrom(1 << 16)
            assert packet[0] == HELLO or client not in refused_clients
            if packet[0] == HELLO:
                refused_clients.append(client)
                port.sendto(make_refusal(packet), client)
            elif packet[0] == PROBE:
                port.sendto(make_unknown_connection(packet), client)
        disk.verify_volume()
    log = (cluster.directory / "agent/log").read_text()
    assert log.count(f'endpoint="{shard["listen"]}" protocol_version={UNKNOWN_VERSION} ') == 1
