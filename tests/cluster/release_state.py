#!/usr/bin/python3
"""Writes the durable state of a small cluster, for test_released_state.py to open.

Usage: [KEEL_BINARY=BINARY] release_state.py releases/NAME

The output is state.tar.xz, and manifest.json with what the state must contain. Until its formats
are released, a change of them may replace it: delete the directory, and run this again. The keys
in the output protect only random data.
"""

import contextlib
import hashlib
import json
import random
import secrets
import struct
import sys
import tempfile
import time
from pathlib import Path

import nbd

from checked_disk import BLOCK_BYTES
from harness import MIB, DevCluster, run_command, wait_until
from volume_backups import BackupSetup

ARCHIVE_FILE_NAME = "state.tar.xz"
MANIFEST_FILE_NAME = "manifest.json"
ARCHIVED_PATTERNS = ("node-*/stores", "etcd-0/data", "agent/state", "controller-0/audit*.log",
                     "credentials/cluster.*", "backup", "bucket")
NODE_COUNT = 5
# A checkpoint defers updates to a backlog from 1,024 dirty leaves on. Each leaf maps 1 MiB.
SCATTERED_OFFSETS = range(0, 1040 * 16 * MIB, 16 * MIB)
# The fields of each listing that no restart, repair or restore changes.
STABLE_FIELDS = {
    "volume": ("name", "volume_id", "size_bytes", "stripe_count", "tier", "qos", "origin"),
    "snapshot": ("volume_id", "name", "snapshot_id", "size_bytes", "creation_time_ms"),
}
TENANTS = "default", "acme"


def compute_digest(blocks):
    """Returns the SHA-256 of an export, given a dict of its blocks by offset. A missing block is
    the same as a block of zeros.
    """
    return hashlib.sha256(b"".join(offset.to_bytes(8, "little") + block for offset, block
                                   in sorted(blocks.items()) if any(block))).hexdigest()


def connect_export(uri):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(uri)
    return handle


def run_on_export(cluster, command, export_name, *flags):
    """Runs a command on TENANT/VOLUME or TENANT/VOLUME@SNAPSHOT, and returns its output."""
    tenant, name = export_name.split("/")
    return cluster.run_keel("snapshot" if "@" in name else "volume", command, name,
                            f"--tenant={tenant}", *flags).stdout.strip()


def list_records(cluster):
    records = {f"{tenant} {kind}s": [{field: record.get(field) for field in fields} for record
                                     in cluster.query_json(kind, "list", f"--tenant={tenant}")]
               for tenant in TENANTS for kind, fields in STABLE_FIELDS.items()}
    return records | {"quota": cluster.query_json("tenant", "show", "acme")["quota"]}


class VolumeWriter:
    """Writes to a volume, and keeps the digests of it and its snapshots in `digests`."""

    def __init__(self, cluster, digests, name, blocks=()):
        self.cluster, self.digests, self.name = cluster, digests, name
        self.blocks = dict(blocks)
        self.generator = random.Random(name)
        self.attach_volume()

    def attach_volume(self, *flags):
        self.handle = connect_export(run_on_export(self.cluster, "attach", self.name, *flags))

    def write_blocks(self, offsets):
        for offset in offsets:
            self.blocks[offset] = self.generator.randbytes(BLOCK_BYTES)
            self.handle.pwrite(self.blocks[offset], offset)
        self.digests[self.name] = compute_digest(self.blocks)

    def change_blocks(self, write_count=24):
        """Trims some written blocks, and writes `write_count` random ones."""
        for offset in self.generator.sample(sorted(self.blocks), len(self.blocks) // 16):
            self.handle.trim(BLOCK_BYTES, offset)
            del self.blocks[offset]
        self.write_blocks(
            self.generator.sample(range(0, self.handle.get_size(), BLOCK_BYTES), write_count))

    def take_snapshot(self, snapshot_name):
        """Returns the snapshot's blocks, after changing those of the volume."""
        name = f"{self.name}@{snapshot_name}"
        run_on_export(self.cluster, "create", name)
        blocks = dict(self.blocks)
        self.digests[name] = compute_digest(blocks)
        self.change_blocks()
        return blocks


def count_backlogs(store_path):
    """Reads JournalHeader::backlog_count of format.h from a root chain of one page."""
    with store_path.open("rb") as store_file:
        root_address, = struct.unpack_from("<I", store_file.read(BLOCK_BYTES), 56)
        store_file.seek(root_address * BLOCK_BYTES)
        page = store_file.read(BLOCK_BYTES)
    plane_page_count, _, bucket_count, garbage_count = struct.unpack_from("<4Q", page, 40)
    header_offset = 72 + 16 * plane_page_count + 8 * bucket_count + 32 * garbage_count
    return struct.unpack_from("<Q", page, header_offset + 16)[0]


def create_backups(cluster, writers):
    """Saves a full and an incremental backup of the writers' volumes in the directory `bucket`.

    Returns the digests of each backup's volumes, by its identifier.
    """
    backup_digests = {}
    with contextlib.ExitStack() as stack:
        setup = BackupSetup.start_server(cluster, stack)
        setup.start_daemon("backup-daemon")
        for _ in range(2):
            names = [writer.name.removeprefix("default/") for writer in writers]
            backup_digests[setup.run_backup("create", *names)["backup_id"]] = {
                name: compute_digest(writer.blocks) for name, writer in zip(names, writers)}
            for writer in writers:
                writer.change_blocks(8)
        for key in setup.server.list_objects():
            path = cluster.directory / "bucket" / key
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(setup.server.access_object("GET", key))
    wait_until(lambda: cluster.run_keel("backup", "remove-daemon", "backup-daemon",
                                        expected_exit_code=None).returncode == 0,
               "the backup daemon is removed")
    return backup_digests


def populate_cluster(cluster):
    """Returns the manifest, and leaves every process killed."""
    digests = {}

    def create_volume(name, *flags):
        run_on_export(cluster, "create", name, *flags)
        return VolumeWriter(cluster, digests, name)

    cluster.run_keel("tenant", "create", "acme", "--volumes=5", "--size=1TiB")
    tokens = {name: cluster.query_json("token", "create", name, "--tenant=acme")["token"]
              for name in ("valid", "revoked")}
    cluster.run_keel("token", "revoke", "revoked")

    sparse = create_volume("acme/sparse ü", "--size=64GiB", "--stripes=4", "--weight=7")
    sparse.change_blocks(64)
    cluster.run_keel("volume", "detach", "sparse ü", "--tenant=acme", "--force")

    orders = create_volume("default/orders", "--size=2MiB", "--stripes=4", "--tier=performance")
    orders.write_blocks(range(0, MIB // 2, BLOCK_BYTES))
    origin_blocks = orders.take_snapshot("monday")
    orders.take_snapshot("deleted")
    cluster.run_keel("volume", "resize", "orders", "--size=3MiB")
    cluster.run_keel("volume", "clone", "orders@monday", "clone", "--size=4MiB")
    clone = VolumeWriter(cluster, digests, "default/clone", origin_blocks)
    clone.change_blocks()
    clone.take_snapshot("first")

    rolled_back = create_volume("default/rolled-back", "--size=1MiB", "--host=agent")
    rolled_back.change_blocks()
    first_blocks = rolled_back.take_snapshot("first")
    rolled_back.take_snapshot("second")
    run_on_export(cluster, "detach", "default/rolled-back", "--force")
    cluster.run_keel("volume", "rollback", "rolled-back@first")
    VolumeWriter(cluster, digests, "default/rolled-back", first_blocks).change_blocks()
    run_on_export(cluster, "detach", "default/rolled-back", "--force")

    cluster.run_keel("image", "publish", "orders@monday", "base")
    cluster.run_keel("volume", "clone", "base", "guest", "--tenant=acme", "--stripes=3")
    VolumeWriter(cluster, digests, "acme/guest", origin_blocks).change_blocks()
    run_on_export(cluster, "detach", "acme/guest", "--force")
    cluster.run_keel("volume", "update", "orders", "--label=team=shop")
    cluster.run_keel("snapshot", "create-group", "nightly", "orders", "clone")
    for writer in orders, clone:
        digests[f"{writer.name}@nightly"] = compute_digest(writer.blocks)
        writer.change_blocks()

    ledger = create_volume("default/ledger", "--size=1MiB", "--stripes=2", "--copies=3")
    converted = create_volume("default/converted", "--size=1MiB", "--stripes=1")
    for writer in ledger, converted:
        writer.change_blocks()
        writer.take_snapshot("first")
    cluster.run_keel("volume", "update", "converted", "--copies=3", "--wait=60")
    backup_digests = create_backups(cluster, [ledger, converted])
    run_on_export(cluster, "detach", converted.name, "--force")

    # The restart loads a second cluster key.
    cluster.run_dev("down")
    with open(cluster.directory / "credentials/cluster.keys", "a") as keys_file:
        print(secrets.token_hex(32), file=keys_file)
    cluster.run_dev("up")
    cluster.run_keel("cluster", "rotate-key")
    orders.attach_volume("--tcp")
    clone.attach_volume()
    ledger.attach_volume()
    orders.change_blocks()
    orders.take_snapshot("tuesday")
    cluster.run_keel("snapshot", "delete", "orders@deleted")
    del digests["default/orders@deleted"]
    cluster.run_keel("snapshot", "attach", "orders@tuesday")
    degraded = create_volume("default/degraded", f"--size={SCATTERED_OFFSETS.stop}",
                             "--stripes=1", "--limit-iops=100000")
    degraded.change_blocks(64)
    cluster.wait_until_healthy()
    # An idle store writes a checkpoint after 1 s. The later writes are only in the logs.
    time.sleep(3)
    cluster.run_keel("controller", "backup", cluster.directory / "backup",
                     "--config", cluster.get_config_path("controller-0"))

    # The store's next checkpoint, a second later, would merge the backlog.
    stale_node = cluster.get_stripe_nodes("degraded")[0]
    degraded.write_blocks(SCATTERED_OFFSETS)
    wait_until(lambda: count_backlogs(cluster.get_store_path(stale_node)), "a store has a backlog")
    cluster.run_dev("kill", stale_node)
    assert count_backlogs(cluster.get_store_path(stale_node))
    for writer in orders, clone, ledger, degraded:
        writer.change_blocks()
    cluster.run_keel("volume", "detach", "degraded", "--force")
    assert cluster.query_json("volume", "show", "degraded")["health"] == "degraded"
    records = list_records(cluster)
    for name in reversed(cluster.get_processes()):
        cluster.run_dev("kill", name)
    return {"digests": digests, "records": records, "tokens": tokens,
            "node_count": NODE_COUNT, "backups": backup_digests,
            "three_copies": ["converted", "ledger"],
            "host_names": {"rolled-back": ["agent"]},
            "labels": {"orders": [{"key": "team", "value": "shop"}]},
            "groups": {"nightly": ["clone", "orders"],
                       f"backup-{list(backup_digests)[-1]}": ["converted", "ledger"]},
            "images": {"base": digests["default/orders@monday"]},
            "attached_over_tcp": "default/orders",
            "attached": ["default/orders", "default/orders@tuesday", "default/clone",
                         "default/ledger"]}


def write_archive(cluster_directory, archive_path):
    # etcd preallocates this file for its next log, and creates it again.
    (cluster_directory / "etcd-0/data/member/wal/0.tmp").unlink(missing_ok=True)
    paths = sorted(path.relative_to(cluster_directory)
                   for pattern in ARCHIVED_PATTERNS for path in cluster_directory.glob(pattern))
    run_command("find", *paths, "-type", "f", "-size", "+1M",
                "-exec", "fallocate", "--dig-holes", "{}", ";", cwd=cluster_directory)
    # The dictionary spans all stores, so that a block's copies take no space.
    run_command("tar", "--create", "--sparse", "--use-compress-program=xz --lzma2=dict=128MiB",
                "--owner=0", "--group=0", "--numeric-owner",
                "--file", archive_path, *paths, cwd=cluster_directory)


def main(output_directory):
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as directory:
        cluster = DevCluster(Path(directory, "cluster"))
        try:
            cluster.run_dev("up", "--polling=block", "--capacity-iops-min=40000",
                            f"--nodes={NODE_COUNT}")
            manifest = populate_cluster(cluster)
            write_archive(cluster.directory, output_directory / ARCHIVE_FILE_NAME)
        finally:
            cluster.run_dev("down", "--delete")
    (output_directory / MANIFEST_FILE_NAME).write_text(json.dumps(manifest, indent=1) + "\n")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]).resolve())
