"""The stores, etcd data, backups, logs and agent state that each release wrote open whole."""

import json
import shutil
import tomllib
from pathlib import Path

import pytest

from checked_disk import BLOCK_BYTES
from harness import MIB, run_command, run_keel, wait_until
from release_state import (ARCHIVE_FILE_NAME, MANIFEST_FILE_NAME, VolumeWriter, compute_digest,
                           connect_export, list_records, run_on_export)
from volume_backups import BackupSetup, needs_minio

RELEASE_DIRECTORIES = sorted((Path(__file__).parent / "releases").iterdir())


def read_manifest(release_directory):
    return {"node_count": 4} | json.loads((release_directory / MANIFEST_FILE_NAME).read_text())


def list_releases_with(key):
    return [pytest.param(directory, id=directory.name)
            for directory in RELEASE_DIRECTORIES if key in read_manifest(directory)]


@pytest.fixture(params=RELEASE_DIRECTORIES, ids=lambda directory: directory.name)
def release_directory(request):
    return request.param


@pytest.fixture
def manifest(release_directory):
    return read_manifest(release_directory)


@pytest.fixture
def stopped_cluster(start_cluster, release_directory, manifest):
    """A cluster with its own ports, paths and certificates, and only the release's data."""
    cluster = start_cluster(nodes=manifest["node_count"])
    cluster.run_dev("down")
    for name in cluster.get_processes():
        for path in (cluster.directory / name).iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.stem != "config" and path.suffix != ".token":
                path.unlink()
    run_command("tar", "--extract", "--file", release_directory / ARCHIVE_FILE_NAME,
                cwd=cluster.directory)
    return cluster


def read_blocks(uri):
    """Returns a dict of the export's nonzero blocks by offset. It skips holes of over 4 MiB."""
    handle = connect_export(uri)
    blocks = {}
    for extent in json.loads(run_command("nbdinfo", "--map", "--json", uri).stdout):
        if "zero" not in extent["description"] or extent["length"] <= 4 * MIB:
            data = handle.pread(extent["length"], extent["offset"])
            blocks |= {extent["offset"] + offset: bytes(block)
                       for offset in range(0, len(data), BLOCK_BYTES)
                       if (block := data[offset:offset + BLOCK_BYTES]) != bytes(BLOCK_BYTES)}
    return blocks


def verify_exports(cluster, digests):
    assert digests == {name: compute_digest(read_blocks(run_on_export(cluster, "attach", name)))
                       for name in digests}


def verify_records(cluster, manifest):
    assert list_records(cluster) == manifest["records"]
    for name, host_names in manifest.get("host_names", {}).items():
        assert cluster.query_json("volume", "show", name)["host_names"] == host_names
    for name, labels in manifest.get("labels", {}).items():
        assert cluster.query_json("volume", "show", name)["labels"] == labels
    assert manifest.get("three_copies", []) == [
        volume["name"] for volume in cluster.query_json("volume", "list")
        if volume["copy_count"] == 3]
    assert manifest.get("groups", {}) == {
        group["name"]: sorted(snapshot["volume_name"] for snapshot in group["snapshots"])
        for group in cluster.query_json("snapshot", "list-groups")}
    assert [image["name"] for image in cluster.query_json("image", "list")] == list(
        manifest.get("images", {}))
    admin_token = tomllib.loads(cluster.config_path.read_text())["token"]
    config_path = cluster.directory.parent / "tenant.toml"
    for name, exit_code, expected_text in ("valid", 0, "sparse ü"), ("revoked", 1, "revoked"):
        config_path.write_text(
            cluster.config_path.read_text().replace(admin_token, manifest["tokens"][name]))
        result = run_keel("volume", "list", config_path=config_path, expected_exit_code=exit_code)
        assert expected_text in result.stdout + result.stderr


def test_state_opens_whole_and_stays_usable(stopped_cluster, manifest):
    cluster, digests = stopped_cluster, manifest["digests"]
    cluster.run_dev("up")
    verify_records(cluster, manifest)
    verify_exports(cluster, digests)
    cluster.wait_until_healthy()

    cluster.run_keel("volume", "clone", "orders@tuesday", "new-clone")
    digests["default/new-clone"] = digests["default/orders@tuesday"]
    for name, digest in manifest.get("images", {}).items():
        cluster.run_keel("volume", "clone", name, f"new-{name}")
        digests[f"default/new-{name}"] = digest
    for command in "detach", "delete":
        run_on_export(cluster, command, "default/orders@monday")
    del digests["default/orders@monday"]
    for name in "default/orders", "default/clone", "default/degraded", "acme/sparse ü":
        blocks = read_blocks(run_on_export(cluster, "attach", name))
        VolumeWriter(cluster, digests, name, blocks).take_snapshot("new")
    cluster.run_dev("down")
    cluster.run_dev("up")
    verify_exports(cluster, digests)


def list_problems(cluster):
    return cluster.query_json("cluster", "status")["problems"]


@pytest.mark.parametrize("release_directory, missing_node", [
    pytest.param(directory, f"node-{index}", id=f"{directory.name}-node-{index}")
    for directory in RELEASE_DIRECTORIES
    for index in range(read_manifest(directory)["node_count"])])
def test_all_stores_but_one_have_all_data(stopped_cluster, manifest, missing_node):
    """No rebuild can hide a store that did not open. Without the current replica of a degraded
    stripe, its last writes are only on the witness.
    """
    for name in stopped_cluster.get_processes():
        if name != missing_node:
            stopped_cluster.run_dev("start", name)
    # All members have restarted, so the takeover of an attached volume waits for the missing one.
    wait_until(lambda: f'node "{missing_node}" is down' in list_problems(stopped_cluster),
               "the node counts as down")
    stopped_cluster.run_keel("node", "remove", missing_node)
    verify_exports(stopped_cluster, manifest["digests"])


@pytest.mark.parametrize("release_directory", list_releases_with("three_copies"))
def test_three_copies_serve_without_two_replicas(stopped_cluster, manifest):
    cluster = stopped_cluster
    cluster.run_dev("up")
    for name in manifest["three_copies"]:
        cluster.wait_until_healthy()
        nodes = cluster.get_stripe_nodes(name)[:2]
        for node in nodes:
            cluster.run_dev("kill", node)
        verify_exports(cluster, {export: manifest["digests"][export]
                                 for export in (f"default/{name}", f"default/{name}@first")})
        for node in nodes:
            cluster.run_dev("start", node)


@needs_minio
@pytest.mark.parametrize("release_directory", list_releases_with("backups"))
@pytest.mark.parametrize("is_new_cluster", [False, True])
def test_backups_in_the_bucket_restore(stopped_cluster, manifest, is_new_cluster, start_cluster,
                                       exit_stack, tmp_path):
    bucket_directory = stopped_cluster.directory / "bucket"
    cluster = start_cluster(tmp_path / "new", nodes=manifest["node_count"]) if is_new_cluster \
        else stopped_cluster
    cluster.run_dev("up")
    setup = BackupSetup.start_server(cluster, exit_stack)
    for path in filter(Path.is_file, bucket_directory.rglob("*")):
        setup.server.access_object("PUT", path.relative_to(bucket_directory), path.read_bytes())
    setup.start_daemon("backup-daemon")
    wait_until(lambda: setup.list_states() == dict.fromkeys(manifest["backups"], "complete"),
               "the catalog has the bucket's backups")
    for backup_id, digests in manifest["backups"].items():
        setup.run_backup("restore", backup_id, f"--suffix=-{backup_id}")
        verify_exports(cluster, {f"default/{name}-{backup_id}": digest
                                 for name, digest in digests.items()})


def test_agent_resumes_its_exports_and_keeps_their_keys(stopped_cluster, manifest, tmp_path):
    cluster, digests = stopped_cluster, manifest["digests"]
    # Later releases also have a key for the read-only URI.
    key_paths = [Path(shutil.copy(path, tmp_path))
                 for path in (cluster.directory / "agent/state").glob("*.psk")]
    assert key_paths
    cluster.run_dev("up")

    assert sorted(compute_digest(read_blocks(attachment["uri"]))
                  for attachment in cluster.list_attachments()) == sorted(
                      digests[name] for name in manifest["attached"])
    address = tomllib.loads(cluster.get_config_path("agent").read_text())["nbd_listen"]
    for key_path in key_paths:
        uri = f"nbds://{key_path.stem}@{address}/?tls-psk-file={key_path}"
        assert compute_digest(read_blocks(uri)) == digests[manifest["attached_over_tcp"]]


def test_backup_restores_every_volume(stopped_cluster, manifest):
    cluster = stopped_cluster
    shutil.rmtree(cluster.directory / "etcd-0/data")
    shutil.rmtree(cluster.directory / "agent/state")
    cluster.run_dev("start", "etcd-0")
    cluster.run_etcdctl("endpoint", "health")
    cluster.run_keel("controller", "restore", cluster.directory / "backup",
                     "--config", cluster.get_config_path("controller-0"),
                     "--audit-log", cluster.directory / "controller-0/audit.log")
    cluster.run_dev("up")
    wait_until(
        lambda: cluster.query_json("cluster", "status")["restore"]["unreported_node_count"] == 0,
        "every node has reported its members")
    cluster.run_keel("cluster", "finish-restore")

    verify_records(cluster, manifest)
    # The agent has lost its state, so the volumes' holder is as silent as a host that is down.
    assert cluster.query_json("volume", "show", "orders")["holder"].startswith("agent@agent/")
    cluster.run_keel("host", "release", "agent")
    verify_exports(cluster, manifest["digests"])
    cluster.wait_until_healthy()
