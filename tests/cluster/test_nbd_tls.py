"""NBD over TCP: the agent's TLS gateway against libnbd, QEMU and a raw client."""

import json
import shutil
import socket
import struct
import time
import tomllib
import urllib.parse
from pathlib import Path

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import KEEL_BINARY, MIB, TIMEOUT_SECONDS, run_command

OPTION_EXPORT_NAME, OPTION_ABORT, OPTION_LIST, OPTION_START_TLS, OPTION_GO = 1, 2, 3, 5, 7
REPLY_ACK, ERROR_INVALID, ERROR_TLS_REQUIRED = 1, (1 << 31) + 3, (1 << 31) + 5


class TcpExport:
    """A new volume that is attached with --tcp."""

    def __init__(self, cluster, name, size="4MiB"):
        cluster.create_volume(name, size)
        self.uri = cluster.attach_volume(name, "--tcp")
        self.read_only_uri = cluster.attach_volume(name, "--tcp", "--read-only-uri")
        parts = urllib.parse.urlsplit(self.uri)
        self.identity, self.address = parts.username, (parts.hostname, parts.port)
        self.key_path = Path(urllib.parse.parse_qs(parts.query)["tls-psk-file"][0])

    def read_key(self):
        return self.key_path.read_text().partition(":")[2]

    def connect_with_key(self, identity, key, directory):
        (directory / "keys.psk").write_text(f"{identity}:{key}")
        handle = nbd.NBD()
        handle.set_tls(nbd.TLS_REQUIRE)
        handle.set_tls_username(identity)
        handle.set_tls_psk_file(str(directory / "keys.psk"))
        handle.connect_tcp(*map(str, self.address))
        return handle


@pytest.fixture
def export(shared_cluster, request):
    return TcpExport(shared_cluster, request.node.name)


def connect_plaintext(address):
    connection = socket.create_connection(address, TIMEOUT_SECONDS)
    assert connection.recv(18, socket.MSG_WAITALL).startswith(b"NBDMAGIC")
    connection.sendall(struct.pack(">I", 3))
    return connection


def send_option(connection, option, data=b""):
    """Returns the reply's type, or None if the server closes the connection."""
    connection.sendall(b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data)
    reply = connection.recv(20, socket.MSG_WAITALL)
    return struct.unpack(">QIII", reply)[2] if reply else None


def test_libnbd_sees_the_same_data_as_the_unix_socket(shared_cluster):
    disk = CheckedDisk(TcpExport(shared_cluster, "both", "40MiB").uri)
    assert disk.handle.get_tls_negotiated() and disk.handle.get_structured_replies_negotiated()
    disk.write_range(MIB + 1, 32 * MIB)
    disk.write_random_blocks(100)
    assert disk.read_range(0, 32 * MIB) == disk.expected_data[:32 * MIB]
    disk.connect(shared_cluster.attach_volume("both"))
    disk.verify_volume()


@pytest.mark.parametrize("options", [[], ["--tcp"]], ids=["unix", "tcp"])
def test_backup_on_the_read_only_uri_does_not_disconnect_the_writer(
        shared_cluster, export, request, options, tmp_path):
    uri = shared_cluster.attach_volume(request.node.name, "--read-only-uri", *options)
    writer, reader = CheckedDisk(export.uri), CheckedDisk(uri)
    assert reader.handle.is_read_only() and reader.handle.can_multi_conn()
    reader.handle.set_strict_mode(0)
    for _ in range(2):
        writer.write_random_blocks(100)
        run_command("nbdcopy", uri, tmp_path / "backup")
        assert (tmp_path / "backup").read_bytes() == writer.expected_data
        with pytest.raises(nbd.Error, match="EPERM"):
            reader.handle.pwrite(b"x", 0)


def test_read_only_key_cannot_write_and_ends_with_the_detach(
        shared_cluster, export, request, tmp_path):
    key_path = Path(export.read_only_uri.rpartition("=")[2])
    identity, key = key_path.read_text().split(":")
    assert export.connect_with_key(identity, key, tmp_path).is_read_only()
    with pytest.raises(nbd.Error):
        export.connect_with_key(export.identity, key, tmp_path)
    shared_cluster.detach_volume(request.node.name, "--force")
    shared_cluster.attach_volume(request.node.name, "--tcp")
    with pytest.raises(nbd.Error):
        export.connect_with_key(identity, key, tmp_path)


def test_only_snapshots_offer_multi_conn(shared_cluster):
    assert not CheckedDisk(TcpExport(shared_cluster, "single").uri).handle.can_multi_conn()
    shared_cluster.run_keel("snapshot", "create", "single", "first")
    snapshot_uri = shared_cluster.attach_volume("single@first", "--tcp")
    assert CheckedDisk(snapshot_uri).handle.can_multi_conn()


@pytest.mark.parametrize("version", ["1.2", "1.3"])
def test_qemu_writes_and_reads(export, tmp_path, version):
    shutil.copy(export.key_path, tmp_path / "keys.psk")
    credentials = {"qom-type": "tls-creds-psk", "id": "key", "endpoint": "client",
                   "dir": str(tmp_path), "username": export.identity,
                   "priority": f"NORMAL:-VERS-ALL:+VERS-TLS{version}"}
    run_command("qemu-io", "--object", json.dumps(credentials), "--image-opts",
                "driver=nbd,host={},port={},tls-creds=key".format(*export.address),
                "-c", "write -P 7 4k 1M", "-c", "read -P 7 4k 1M")
    assert CheckedDisk(export.uri).read_range(BLOCK_BYTES, MIB) == b"\x07" * MIB


def test_plaintext_client_learns_nothing(export):
    with connect_plaintext(export.address) as connection:
        assert send_option(connection, OPTION_LIST) == ERROR_TLS_REQUIRED
        assert send_option(connection, OPTION_GO, bytes(6)) == ERROR_TLS_REQUIRED
        assert send_option(connection, OPTION_START_TLS, b"x") == ERROR_INVALID
        assert send_option(connection, OPTION_EXPORT_NAME) is None
    with connect_plaintext(export.address) as connection:
        assert send_option(connection, OPTION_ABORT) == REPLY_ACK
    with pytest.raises(nbd.Error, match="TLS"):
        nbd.NBD().connect_tcp(*map(str, export.address))


def test_key_opens_only_its_own_export(shared_cluster, export, tmp_path):
    other = TcpExport(shared_cluster, "other", "8MiB")
    local_id = shared_cluster.create_volume("local", "8MiB")["volume_id"]
    shared_cluster.attach_volume("local")
    key = export.read_key()
    assert export.connect_with_key(export.identity, key, tmp_path).get_size() == 4 * MIB
    for identity in other.identity, local_id, f"../state/{export.identity}":
        with pytest.raises(nbd.Error):
            export.connect_with_key(identity, key, tmp_path)
    with pytest.raises(nbd.Error, match="no export"):
        CheckedDisk(export.uri.replace("/?", "/other?"))


def test_detach_ends_connections_and_revokes_the_key(shared_cluster, tmp_path):
    export = TcpExport(shared_cluster, "revoked")
    disk, key = CheckedDisk(export.uri), export.read_key()
    shared_cluster.detach_volume("revoked")
    with pytest.raises(nbd.Error):
        disk.read_range(0, BLOCK_BYTES)
    for flags in [], ["--tcp"]:
        uri = shared_cluster.attach_volume("revoked", *flags)
        with pytest.raises(nbd.Error):
            export.connect_with_key(export.identity, key, tmp_path)
        CheckedDisk(uri).verify_volume()


def test_key_survives_a_new_attach_of_a_fenced_volume_only_on_request(
        cluster, run_on_second_host, tmp_path):
    export = TcpExport(cluster, "data")
    key = export.read_key()
    run_on_second_host("volume", "attach", "data", "--force")
    cluster.attach_volume("data", "--force", "--allow-reconnect")
    export.connect_with_key(export.identity, key, tmp_path).pread(BLOCK_BYTES, 0)

    run_on_second_host("volume", "attach", "data", "--force")
    CheckedDisk(cluster.attach_volume("data", "--force", "--tcp")).verify_volume()
    with pytest.raises(nbd.Error):
        export.connect_with_key(export.identity, key, tmp_path)


def test_idle_handshakes_displace_only_each_other(export, exit_stack):
    disk = CheckedDisk(export.uri)
    idle = [exit_stack.enter_context(connect_plaintext(export.address)) for _ in range(200)]
    disk.fill_volume()
    disk.connect(export.uri)
    disk.verify_volume()
    idle[0].setblocking(False)
    assert idle[0].recv(1) == b""


def test_uri_and_key_survive_an_agent_crash(cluster):
    export = TcpExport(cluster, "data")
    disk, key = CheckedDisk(export.uri), export.read_key()
    disk.fill_volume()
    for command in "kill", "start":
        cluster.run_dev(command, "agent")
    disk.connect(export.uri)
    disk.verify_volume()
    assert (cluster.attach_volume("data", "--tcp"), export.read_key()) == (export.uri, key)


def test_restarted_agent_listens_on_tcp_before_its_control_socket(cluster, start_process):
    """`keel dev start`, and any script, takes an answer of the control socket for readiness."""
    export = TcpExport(cluster, "data")
    control_socket = tomllib.loads(cluster.config_path.read_text())["agent_socket"]
    cluster.run_dev("kill", "agent")
    launcher = start_process(KEEL_BINARY, "dev", "start", "agent", "--directory", cluster.directory)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with socket.socket(socket.AF_UNIX) as connection:
        while connection.connect_ex(control_socket) != 0:  # A sleep would hide the order.
            assert time.monotonic() < deadline
        socket.create_connection(export.address).close()
    assert launcher.wait(TIMEOUT_SECONDS) == 0
