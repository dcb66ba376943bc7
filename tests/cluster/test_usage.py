"""`keel usage` reports each request once, whichever process restarts."""

import json
import time

from api_client import ApiClient, create_tenant, create_token
from checked_disk import CheckedDisk, create_filled_volume
from harness import KIB, MIB, wait_until


def make_io(read_count, write_count, read_bytes, write_bytes):
    return {"read_count": read_count, "write_count": write_count, "read_bytes": read_bytes,
            "write_bytes": write_bytes}


def wait_for_usage(cluster, **expected_fields):
    """Waits until the tenant's only volume has these fields."""
    def has_fields():
        volume, = cluster.query_json("usage", "volumes")
        return expected_fields.items() <= volume.items()
    wait_until(has_fields, f"the volume's usage is {expected_fields}")


def get_record_version(cluster):
    """Returns how often etcd has written the record of the only volume."""
    keys = cluster.run_etcdctl("get", "", "--prefix", "--keys-only").split("\n")
    key, = [key for key in keys if "volumes/" in key]
    return json.loads(cluster.run_etcdctl("get", key, "--write-out=json"))["kvs"][0]["version"]


def write_and_kill(cluster, disk, process_name):
    """Restarts the process once the controller has the report of one write, usually unwritten."""
    def get_write_count():
        return cluster.query_json("usage", "volumes")[0]["io"]["write_count"]

    write_count = get_write_count()
    disk.write_range(0, 4 * MIB)
    wait_until(lambda: cluster.query_json("top")["iops"] > 0 or get_write_count() > write_count,
               "the controller has the report")
    cluster.run_dev("kill", process_name)
    cluster.run_dev("start", process_name)


def test_restart_of_the_controller_loses_no_io(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.create_volume("data", "8MiB")
    write_and_kill(cluster, CheckedDisk(cluster.attach_volume("data")), "controller-0")
    wait_for_usage(cluster, io=make_io(0, 1, 0, 4 * MIB))


def test_usage_continues_after_a_restart_of_the_agent_and_is_not_written_at_rest(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.create_volume("data", "8MiB", stripes=2)
    disk = CheckedDisk(cluster.attach_volume("data"))
    write_and_kill(cluster, disk, "agent")
    disk.connect(cluster.attach_volume("data"))
    disk.wait_for_request(disk.handle.aio_trim(2 * MIB, 0))
    disk.write_range(4 * MIB, MIB)
    disk.read_range(0, 12 * KIB)
    wait_for_usage(cluster, allocated_bytes=3 * MIB, io=make_io(1, 2, 12 * KIB, 5 * MIB))

    def is_record_constant():
        version = get_record_version(cluster)
        time.sleep(12)  # This exceeds the period of every report and write of usage.
        return get_record_version(cluster) == version
    wait_until(is_record_constant, "the idle volume's record stays unchanged")


def test_tenant_keeps_the_io_of_renamed_and_deleted_volumes_and_of_snapshots(start_cluster):
    cluster = start_cluster(media="ram")
    create_filled_volume(cluster, "2MiB")
    cluster.run_keel("snapshot", "create", "data@nightly")
    cluster.detach_volume("data")
    uri = cluster.run_keel("snapshot", "attach", "data@nightly").stdout.strip()
    CheckedDisk(uri).read_range(0, MIB)
    cluster.run_keel("snapshot", "detach", "data@nightly", "--force")
    cluster.run_keel("volume", "rename", "data", "renamed")

    # A detach records its totals before it returns.
    volume, = cluster.query_json("usage", "volumes")
    assert (volume["name"], volume["io"]) == ("renamed", make_io(0, 2, 0, 2 * MIB))
    tenant, = cluster.query_json("usage", "tenants")
    assert (tenant["volume_count"], tenant["io"]) == (1, make_io(1, 2, MIB, 2 * MIB))
    assert "2 MiB" in cluster.run_keel("usage", "volumes").stdout

    cluster.run_keel("volume", "delete", "renamed", "--with-snapshots")
    cluster.run_dev("kill", "controller-0")
    cluster.run_dev("start", "controller-0")
    assert cluster.query_json("usage", "tenants") == [{
        "name": "default", "volume_count": 0, "size_bytes": 0, "reservation_iops": 0,
        "allocated_bytes": 0, "io": tenant["io"], "three_copy_size_bytes": 0,
        "three_copy_allocated_bytes": 0}]


def test_snapshots_from_before_a_rollback_count_until_they_are_deleted(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.create_volume("data", "8MiB", stripes=2)
    disk = CheckedDisk(cluster.attach_volume("data"))
    cluster.run_keel("snapshot", "create", "data@empty")
    disk.write_range(0, 2 * MIB)
    cluster.run_keel("snapshot", "create", "data@written")
    disk.write_range(2 * MIB, 4 * MIB)
    wait_for_usage(cluster, allocated_bytes=6 * MIB)
    cluster.detach_and_wait_until_clean("data")

    cluster.run_keel("volume", "rollback", "data@empty")
    CheckedDisk(cluster.attach_volume("data")).write_range(0, MIB)
    wait_for_usage(cluster, allocated_bytes=3 * MIB)
    assert cluster.query_json("usage", "tenants")[0]["allocated_bytes"] == 3 * MIB

    cluster.run_keel("snapshot", "delete", "data@written")
    wait_for_usage(cluster, allocated_bytes=MIB)


def test_only_an_administrator_sees_the_usage_of_other_tenants(start_cluster):
    cluster = start_cluster(media="ram")
    tenants = {name: create_tenant(cluster, name) for name in ("a", "b")}
    for tenant in tenants.values():
        for name in "x", "y":
            tenant.run_keel("volume", "create", name, "--size=1MiB")

    assert [tenant["name"] for tenant in tenants["b"].query_json("usage", "tenants")] == ["b"]
    assert {volume["tenant"] for volume in tenants["a"].query_json("usage", "volumes")} == {"a"}
    for command in "volumes", "tenants":
        assert "role admin" in tenants["a"].get_error("usage", command, "--all-tenants")
    host = create_token(cluster, "host", role="host")
    assert "role admin" in host.get_error("volume", "list", "--all-tenants")
    assert {tenant["name"]: tenant["size_bytes"] for tenant in cluster.query_json(
        "usage", "tenants", "--all-tenants")} == {"a": 2 * MIB, "b": 2 * MIB, "default": 0}

    for path in "/v1/volumes", "/v1/usage/volumes":
        names, page = [], {"next_start_after": ""}
        while "next_start_after" in page:
            _, page = ApiClient(cluster).call_api(
                "get", path, all_tenants="true", limit=3, start_after=page["next_start_after"])
            names += [volume["tenant"] + volume["name"] for volume in page["volumes"]]
        assert names == ["ax", "ay", "bx", "by"]
