"""`keel backup` with a real S3 server."""

import functools
import hashlib

from api_client import create_tenant
from bucket_reader import BucketReader
from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import GIB, KIB, MIB, run_command, wait_until
from volume_backups import BackupSetup, needs_minio

pytestmark = needs_minio


def get_uploaded_bytes(backup):
    return sum(member["uploaded_bytes"] for member in backup["members"])


def test_backups_are_incremental_and_survive_the_deletion_of_any_other(backups):
    cluster, server = backups.cluster, backups.server
    disk = create_filled_volume(cluster, "20MiB", stripes=3)
    assert "no backup daemon is running" in backups.get_error("backup", "create", "data")
    backups.start_daemon(helper_threads=0)
    history = []

    def take_backup(*flags):
        history.append((backups.run_backup("create", "data", *flags), bytes(disk.expected_data)))
        return get_uploaded_bytes(history[-1][0])

    assert 20 * MIB < take_backup() < 21 * MIB
    disk.write_random_blocks(100)
    disk.handle.trim(MIB, 4 * MIB)
    disk.expected_data[4 * MIB:5 * MIB] = bytes(MIB)
    assert 80 * BLOCK_BYTES < take_backup() < 110 * BLOCK_BYTES
    assert take_backup() == 0
    cluster.run_keel("volume", "resize", "data", "--size=24MiB", "--wait=120")
    disk.connect(cluster.attach_volume("data"))
    disk.expected_data += bytes(4 * MIB)
    disk.write_range(22 * MIB + 1, 10)
    assert BLOCK_BYTES < take_backup() < 2 * BLOCK_BYTES
    assert take_backup("--full") > 19 * MIB
    assert [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list", "data")
            ] == [history[-1][0]["snapshot_name"]]

    get_object = functools.partial(server.access_object, "GET")
    stored_data = b"".join(map(get_object, server.list_objects()))
    assert history[0][1][:16] not in stored_data and b"volume_name" not in stored_data
    for backup, data in history:
        assert BucketReader(get_object, backups.secret).read_volume(backup["backup_id"]) == data

    for index in 1, 0, 2, 0, 0:
        backups.run_backup("delete", history.pop(index)[0]["backup_id"])
        assert list(backups.list_states()) == [backup["backup_id"] for backup, _ in history]
        for backup, data in history[:2]:
            backups.verify_restore(backup, data)
    assert server.list_objects() == {}
    assert cluster.query_json("snapshot", "list", "data") == []


def test_backup_follows_a_snapshot_a_rename_and_a_rollback(backups):
    cluster = backups.cluster
    backups.start_daemon()
    disk = create_filled_volume(cluster)
    cluster.run_keel("snapshot", "create", "data", "monday")
    monday_data = bytes(disk.expected_data)
    disk.write_random_blocks(10)
    backups.verify_restore(backups.run_backup("create", "data@monday"), monday_data)
    cluster.detach_volume("data")
    cluster.run_keel("volume", "rename", "data", "a@b/ü")
    backup = backups.run_backup("create", "a@b/ü")
    assert get_uploaded_bytes(backup) < 11 * BLOCK_BYTES
    backups.verify_restore(backup, disk.expected_data)

    cluster.run_keel("volume", "rollback", "a@b/ü@monday")
    backup = backups.run_backup("create", "a@b/ü")
    assert get_uploaded_bytes(backup) == 0
    backups.verify_restore(backup, monday_data)
    assert len(cluster.query_json("snapshot", "list", "a@b/ü")) == 2


def test_users_snapshot_with_the_name_of_a_backups_is_kept(backups):
    cluster, name = backups.cluster, "backup-1799596800000000"  # backup-$(date +%s%6N)
    backups.start_daemon()
    cluster.create_volume("data", "1MiB")
    cluster.run_keel("snapshot", "create", "data", name)
    backup = backups.run_backup("create", "data")
    assert [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list", "data")
            ] == [name, backup["snapshot_name"]]
    assert "snapshot_count=1" in backups.get_error("volume", "delete", "data")


def test_backup_of_a_clone_has_the_blocks_of_its_image(backups):
    cluster = backups.cluster
    backups.start_daemon()
    disk = create_filled_volume(cluster, "2MiB")
    cluster.run_keel("snapshot", "create", "data", "base")
    cluster.run_keel("image", "publish", "data@base", "debian")
    cluster.run_keel("volume", "clone", "debian", "vm", "--stripes=3")
    disk.connect(cluster.attach_volume("vm"))
    disk.write_random_blocks(10)
    backups.verify_restore(backups.run_backup("create", "vm"), disk.expected_data)


def test_new_cluster_restores_a_tenants_group_from_the_bucket_and_the_key(
        backups, start_cluster, tmp_path, exit_stack):
    cluster, bucket_settings = backups.cluster, {"prefix": "site/a"}
    daemon = backups.start_daemon(bucket_settings=bucket_settings)
    owner, observer = create_tenant(cluster, "owner"), create_tenant(cluster, "observer")
    contents = {}
    for name in "data", "wal":
        owner.run_keel("volume", "create", name, "--size=2MiB")
        disk = CheckedDisk(cluster.attach_volume(name, "--tenant=owner"))
        disk.generator.seed(name)
        disk.fill_volume()
        contents[name] = disk.expected_data
    owner.run_keel("snapshot", "create-group", "monday", *contents)
    assert get_uploaded_bytes(owner.query_json("backup", "create", "--group=monday")) > 4 * MIB
    backup = owner.query_json("backup", "create", *contents)
    backup_id = backup["backup_id"]
    assert get_uploaded_bytes(backup) == 0
    assert observer.query_json("backup", "list") == observer.query_json("backup", "jobs") == []
    for command in "show", "restore", "verify", "delete", "cancel", "wait":
        assert "does not exist" in observer.get_error("backup", command, backup_id)
    assert "role admin" in observer.get_error("backup", "list", "--all-tenants")
    assert "already exists" in owner.get_error("backup", "restore", backup_id, "new", "wal")
    assert len(owner.query_json("volume", "list")) == 2
    daemon.terminate()
    assert daemon.wait() == 0
    cluster.destroy()
    # These precede the descriptors, which are then on the listing's second page.
    (tmp_path / "empty").touch()
    run_command(*backups.server.get_curl_command(hashlib.sha256().hexdigest()), "--fail",
                "--parallel", "--upload-file", tmp_path / "empty",
                f"{backups.server.bucket_url}/site/a/backups/-[1-1000]")

    second = BackupSetup(start_cluster(tmp_path / "second", media="ram"), backups.server,
                         exit_stack)
    daemon = second.start_daemon(secret="wrong" * 8, bucket_settings=bucket_settings)
    second.wait_for_problem("which key_file lacks")
    daemon.terminate()
    daemon.wait()
    second.start_daemon(secret=f"{backups.secret}\r\n{'new' * 11}", bucket_settings=bucket_settings)
    wait_until(lambda: backup in second.run_backup("list", "--all-tenants"), "it is listed")
    assert 'tenant "owner"' in second.get_error("backup", "restore", backup_id)
    second.cluster.run_keel("tenant", "create", "owner")
    assert "2 backups" in second.get_error("tenant", "delete", "owner")
    second.run_backup("restore", backup_id, "--tenant=owner")
    for name, data in contents.items():
        second.verify_volume(name, data, "--tenant=owner")


def test_damage_fails_verify_and_restore_and_makes_the_next_backup_full(backups):
    server = backups.server
    backups.start_daemon(scan_interval="1s")
    disk = create_filled_volume(backups.cluster, "1MiB")
    backup_id = backups.run_backup("create", "data")["backup_id"]
    backups.run_backup("verify", backup_id)
    key, = [key for key in server.list_objects() if "/packs/" in key]
    pack = bytearray(server.access_object("GET", key))
    pack[1000] ^= 1
    server.access_object("PUT", key, bytes(pack))
    assert f"{key} is damaged" in backups.get_error("backup", "verify", backup_id)
    server.access_object("DELETE", key)
    assert f"{key} is missing" in backups.get_error("backup", "restore", backup_id, "restored")
    assert [volume["name"] for volume in backups.cluster.query_json("volume", "list")] == ["data"]
    backups.verify_restore(backups.run_backup("create", "data"), disk.expected_data)

    server.access_object("DELETE", f"backups/{backup_id}")
    backups.wait_for_problem("1 backups are missing")
    backups.run_backup("delete", backup_id)
    assert not any(backup_id in key for key in server.list_objects())


def test_sparse_volume_is_copied_above_its_caps_and_stays_sparse(backups):
    cluster = backups.cluster
    backups.start_daemon()
    cluster.create_volume("data", 2 * GIB + 512)
    disk = CheckedDisk(cluster.attach_volume("data"))
    offsets = [0, GIB + 512, 2 * GIB + 512 - 8 * MIB]
    for offset in offsets:
        disk.write_range(offset, 8 * MIB)
    # At this cap, the backup would take an hour and a half.
    cluster.run_keel("volume", "update", "data", "--limit-bandwidth=4KiB", "--reservation-iops=0")
    backup = backups.run_backup("create", "data")
    assert get_uploaded_bytes(backup) < 24 * MIB + 16 * KIB
    backups.run_backup("restore", backup["backup_id"], "--suffix=-2")
    tier_rates, = [tier["qos"] for tier in cluster.query_json("tier", "list")
                   if tier["name"] == backup["members"][0]["tier"]]
    assert cluster.query_json("volume", "show", "data-2")["qos"] == tier_rates
    disk.connect(cluster.attach_volume("data-2"))
    for offset in offsets:
        assert disk.read_range(offset, 8 * MIB) == disk.expected_data[offset:offset + 8 * MIB]
    assert cluster.query_json("snapshot", "create", "data-2", "s")["allocated_bytes"] < 25 * MIB


def test_schedule_keeps_its_newest_backups_and_reports_a_miss(backups):
    cluster = backups.cluster
    backups.start_daemon()
    disk = create_filled_volume(cluster, "1MiB")
    manual_id = backups.run_backup("create", "data")["backup_id"]
    assert "--keep" in cluster.run_keel("backup", "schedule", "set", "often", "data", "--every=1s",
                                        expected_exit_code=2).stderr
    nightly = backups.run_backup("schedule", "set", "nightly", "data", "--every=1d", "--at=02:30",
                                 "--keep-for=7d")
    assert nightly["due_time_ms"] % 86_400_000 == 9_000_000
    backups.run_backup("schedule", "delete", "nightly")
    backups.run_backup("schedule", "set", "often", "data", "--every=1s", "--keep=2")
    seen_ids = set()

    def has_four_backups():
        seen_ids.update(key for key, state in backups.list_states().items() if state == "complete")
        return len(seen_ids - {manual_id}) >= 4
    wait_until(has_four_backups, "the schedule has run four times")

    cluster.detach_volume("data")
    cluster.run_keel("volume", "rename", "data", "renamed")
    backups.wait_for_problem('schedule "often" is missed: volume "data" does not exist')
    status = cluster.query_json("cluster", "status")
    assert status["backup_problems"] and not set(status["backup_problems"]) & {*status["problems"]}
    wait_until(lambda: list(backups.list_states().values()) == ["complete"] * 3, "it has pruned")
    listed = backups.run_backup("list")
    assert listed[0]["backup_id"] == manual_id
    backups.verify_restore(listed[-1], disk.expected_data)
    cluster.run_keel("volume", "rename", "renamed", "data")
    wait_until(lambda: not backups.run_backup("status")["problems"], "the schedule runs again")
