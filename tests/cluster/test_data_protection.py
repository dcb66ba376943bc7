"""TLS, keys, capabilities, and what disks, etcd, logs and process arguments reveal."""

import base64
import http.client
import json
import os
import secrets
import shutil
import ssl
import stat
from pathlib import Path

import pytest

from api_client import ApiClient, create_tenant, send_request
from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import KEEL_BINARY, MIB, TIMEOUT_SECONDS, run_command, run_keel, wait_until

MACHINES = "control 127.0.0.1\n" + "".join(f"storage 127.0.0.{host}\n" for host in (1, 2, 3))


def get_etcd_url(cluster):
    return json.loads((cluster.directory / "etcd-0/config.json").read_text())["listen-client-urls"]


def read_etcd(cluster, certificate_directory):
    """Returns all keys and values, as a client with the directory's certificate, or with none."""
    context = ApiClient(cluster).context
    if certificate_directory:
        context.load_cert_chain(
            certificate_directory / "tls.pem", certificate_directory / "tls.key")
    _, reply = send_request(get_etcd_url(cluster), context, "POST", "/v3/kv/range",
                            {"key": "AA==", "range_end": "AA=="})
    return b"".join(base64.b64decode(entry[field])
                    for entry in reply["kvs"] for field in ("key", "value"))


def run_cluster_init(output_directory, *flags):
    """Returns the directory of the control machine 127.0.0.1."""
    output_directory.mkdir(exist_ok=True)
    (output_directory / "machines").write_text(MACHINES)
    run_keel("cluster", "init", "machines", ".", *flags, cwd=output_directory)
    return output_directory / "127.0.0.1"


def test_storage_machines_get_no_cluster_secret(tmp_path):
    control_directory = run_cluster_init(tmp_path)
    node_directories = {path.parent for path in tmp_path.glob("*/node.toml")} - {control_directory}
    assert node_directories
    assert not any((directory / "cluster.secret").exists() for directory in node_directories)


def test_shards_refuse_invalid_capabilities(shared_cluster):
    run_command(KEEL_BINARY.parents[1] / "test_bin/capabilities_test",
                env={**os.environ, "KEEL_CONFIG": str(shared_cluster.config_path)})


def test_new_volume_never_shows_the_data_of_a_deleted_one(start_cluster, media):
    cluster = start_cluster(media=media, nodes=3)

    def get_used_bytes():
        return cluster.query_json("cluster", "status")["used_bytes"]

    empty_bytes = get_used_bytes()
    deleted_disk = create_filled_volume(cluster, "16MiB", stripes=3)
    deleted_disk.verify_volume()
    wait_until(lambda: get_used_bytes() >= empty_bytes + 32 * MIB, "the nodes report the data")
    cluster.detach_volume("data")
    cluster.run_keel("volume", "delete", "data")

    # The first volume is created before the blocks are freed, and the second one reuses them.
    create_tenant(cluster, "other")
    for tenant in "default", "other":
        cluster.create_volume("data", "16MiB", stripes=3, tenant=tenant)
        disk = CheckedDisk(cluster.attach_volume("data", f"--tenant={tenant}"))
        disk.verify_volume()
        for offset in range(0, 16 * MIB, 16 * BLOCK_BYTES):
            disk.write_range(offset + 512, 512)
        disk.verify_volume()
        wait_until(lambda: get_used_bytes() < empty_bytes + 16 * MIB, "the blocks are freed")


def test_stores_hold_no_plaintext(cluster):
    marker = secrets.token_hex(16)
    cluster.create_volume("data", "1MiB", stripes=1)
    CheckedDisk(cluster.attach_volume("data")).handle.pwrite(marker.encode() * 1024, 0)
    store_paths = map(cluster.get_store_path, cluster.get_stripe_nodes("data"))
    run_command("grep", "--null-data", "--quiet", "--fixed-strings", marker, *store_paths,
                expected_exit_code=1)


def test_no_secret_is_in_etcd_logs_or_process_arguments(cluster):
    administrator, tenant = ApiClient(cluster), create_tenant(cluster, "tenant")
    for name in "leased", "exported":
        cluster.create_volume(name, "1MiB")
    _, lease = administrator.call_api(
        "post", "/v1/leases/attach", {"volume_name": "leased", "holder": "test"})
    CheckedDisk(cluster.attach_volume("exported", "--tcp")).fill_volume()
    secret_texts = [tenant.token, lease["volume_key"], lease["stripes"][0]["signature"]]
    for pattern in "*/*.token", "credentials/cluster.*", "agent/state/*.psk":
        secret_texts += [path.read_text() for path in cluster.directory.glob(pattern)]
    assert len(secret_texts) == 13

    errors = ApiClient(cluster, tenant.token + "0").get_error("volume", "list")
    errors += administrator.get_error("token", "revoke", tenant.token)
    tenant.config_path.write_text(f"token = {tenant.token}")
    errors += tenant.get_error("volume", "list")
    paths = [*cluster.directory.glob("*/*log"), cluster.directory / "credentials/tokens.toml"]
    paths += [Path(f"/proc/{each['pid']}/cmdline") for each in cluster.get_processes().values()]
    sources = {"etcd": read_etcd(cluster, cluster.directory / "credentials"),
               "errors": errors.encode(), **{path: path.read_bytes() for path in paths}}
    assert b"exported" in sources["etcd"]
    for digits in (text.strip()[-32:] for text in secret_texts):
        assert not [name for name, data in sources.items()
                    if digits.encode() in data or bytes.fromhex(digits) in data]


def test_other_users_can_open_no_file_or_socket(start_cluster, exit_stack):
    exit_stack.callback(os.umask, os.umask(0))
    cluster = start_cluster()
    cluster.create_volume("data", "1MiB")
    cluster.attach_volume("data", "--tcp")
    for path in cluster.directory.rglob("*"):
        forbidden_bits = stat.S_IWOTH if path.is_dir() else stat.S_IRWXO
        assert path.stat().st_mode & forbidden_bits == 0, path


def test_etcd_needs_a_certificate_of_the_cluster(shared_cluster, tmp_path):
    assert read_etcd(shared_cluster, shared_cluster.directory / "credentials")
    for certificate_directory in None, run_cluster_init(tmp_path):
        with pytest.raises(OSError):
            read_etcd(shared_cluster, certificate_directory)
    assert "common name" not in (shared_cluster.directory / "etcd-0/log").read_text()


def test_client_refuses_an_untrusted_controller(shared_cluster, tmp_path):
    client = ApiClient(shared_cluster)
    config = client.config_path.read_text()
    for old, new in [(shared_cluster.directory / "credentials", run_cluster_init(tmp_path)),
                     ("127.0.0.1", "localhost")]:
        client.config_path.write_text(config.replace(str(old), str(new)))
        assert "certificate is refused" in client.get_error("cluster", "status", "--wait-healthy=0")


def test_controller_refuses_plaintext(shared_cluster):
    address = ApiClient(shared_cluster).urls[0].removeprefix("https://")
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    with pytest.raises((OSError, http.client.BadStatusLine)):
        connection.request("GET", "/v1/tiers")
        connection.getresponse()


def test_request_without_a_token_cannot_fill_the_controllers_memory(shared_cluster):
    client = ApiClient(shared_cluster)
    connection = http.client.HTTPSConnection(
        client.urls[0].removeprefix("https://"), context=client.context, timeout=TIMEOUT_SECONDS)
    with pytest.raises(OSError):
        connection.send(b"GET /" + b"a" * (16 * MIB))
    assert client.call_api("get", "/v1/tiers")[0] == 200


def test_renewed_certificate_is_served_without_a_restart(cluster, tmp_path):
    credentials = cluster.directory / "credentials"
    shutil.copytree(credentials, tmp_path / "output")
    previous_certificate = (run_cluster_init(tmp_path / "output") / "tls.pem").read_text()
    directory = run_cluster_init(tmp_path / "output", "--renew-certificates")
    for file_name in "tls.pem", "tls.key":
        shutil.copy(directory / file_name, credentials)
        assert ApiClient(cluster).call_api("get", "/v1/tiers")[0] == 200

    context = ApiClient(cluster).context
    context.load_cert_chain(directory / "tls.pem", directory / "tls.key")
    for url in ApiClient(cluster).urls[0], get_etcd_url(cluster):
        connection = http.client.HTTPSConnection(url.removeprefix("https://"), context=context)
        connection.connect()
        certificate = ssl.DER_cert_to_PEM_cert(connection.sock.getpeercert(binary_form=True))
        assert certificate == (directory / "tls.pem").read_text() != previous_certificate
    cluster.wait_until_healthy()


def test_data_survives_a_rotation_of_the_cluster_key(cluster, tmp_path):
    disk = create_filled_volume(cluster)
    keys_path = cluster.directory / "credentials/cluster.keys"
    shutil.copytree(keys_path.parent, tmp_path / "output")
    directory = run_cluster_init(tmp_path / "output", "--add-cluster-key")
    shutil.copy(directory / "cluster.keys", keys_path)
    old_key, new_key = keys_path.read_text().split()
    assert cluster.query_json("cluster", "rotate-key")["remaining_volume_count"] == 0
    cluster.detach_volume("data")

    keys_path.write_text(old_key)
    cluster.reconfigure_process("controller-0")
    status, error = ApiClient(cluster).call_api(
        "post", "/v1/leases/attach", {"volume_name": "data", "holder": "test"})
    assert status == 503 and "lacks the cluster key" in error["message"]
    keys_path.write_text(f"\ufeff{new_key}\r\n")
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()
