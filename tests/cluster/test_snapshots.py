"""Snapshots and clones, through the command line and NBD."""

import itertools
import json
import os
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import GIB, KEEL_BINARY, KIB, MIB, TIMEOUT_SECONDS, run_command, wait_until

# The manuals of earlier releases have these scripts, which must keep working.
SCRIPT_DIRECTORY = Path(__file__).with_name("qcow2_scripts")


def open_disk(cluster, name, expected_data):
    """Attaches a volume or a snapshot."""
    uri = cluster.run_keel("snapshot" if "@" in name else "volume", "attach", name).stdout
    disk = CheckedDisk(uri.strip())
    disk.generator.seed(name)
    disk.expected_data[:len(expected_data)] = expected_data
    return disk


def verify_contents(cluster, contents):
    for name, expected_data in contents.items():
        open_disk(cluster, name, expected_data).verify_volume()


def detach_all(cluster, names):
    for name in names:
        cluster.detach_volume(name)


def take_snapshot(cluster, name, disk):
    """Returns its contents."""
    cluster.run_keel("snapshot", "create", *name.split("@"))
    return bytes(disk.expected_data)


def create_family(cluster):
    """Returns the contents, by name, of a volume and a clone, and of their snapshots."""
    contents = {}
    disk = create_filled_volume(cluster, "4MiB", stripes=3)
    for name in "data@first", "data@second":
        contents[name] = take_snapshot(cluster, name, disk)
        disk.write_random_blocks(100)
    cluster.run_keel("volume", "clone", "data@first", "clone", "--size=5MiB")
    clone = open_disk(cluster, "clone", contents["data@first"])
    clone.write_random_blocks(100)
    contents["clone@first"] = take_snapshot(cluster, "clone@first", clone)
    clone.write_random_blocks(100)
    contents |= {"data": disk.expected_data, "clone": clone.expected_data}
    verify_contents(cluster, contents)
    return contents


def test_snapshots_under_a_writer_keep_its_order_across_stripes(start_cluster):
    cluster = start_cluster(media="ram")
    stripe_count = 8
    cluster.create_volume("data", "1MiB", stripes=stripe_count)
    disk = CheckedDisk(cluster.attach_volume("data"))
    acknowledged_numbers = [0]
    stop_event = threading.Event()

    def write_numbers():
        for number in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(1)):
            disk.handle.pwrite(struct.pack("<Q", number) * 512, number % stripe_count * 64 * KIB)
            acknowledged_numbers.append(number)

    bounds = {}
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_numbers)
        try:
            wait_until(lambda: acknowledged_numbers[-1] > stripe_count, "each stripe is written")
            for index in range(10):
                first_number = acknowledged_numbers[-1]
                cluster.run_keel("snapshot", "create", "data", index)
                bounds[f"data@{index}"] = range(first_number, acknowledged_numbers[-1] + 2)
        finally:
            stop_event.set()
        writer.result()

    for name, expected_numbers in bounds.items():
        snapshot = open_disk(cluster, name, b"")
        numbers = sorted(struct.unpack("<Q", snapshot.read_range(index * 64 * KIB, 8))[0]
                         for index in range(stripe_count))
        assert numbers[-1] in expected_numbers
        assert numbers == list(range(numbers[0], numbers[0] + stripe_count))


def test_holder_on_another_host_or_none_takes_the_snapshot(cluster, run_on_second_host):
    cluster.create_volume("data", "2MiB", stripes=2)
    cluster.run_keel("snapshot", "create", "data@new")
    disk = CheckedDisk(run_on_second_host("volume", "attach", "data").stdout.strip())
    disk.fill_volume()
    contents = {"data@new": b"", "data@attached": take_snapshot(cluster, "data@attached", disk)}
    disk.write_random_blocks(10)
    run_on_second_host("volume", "detach", "data", "--force")
    contents["data@detached"] = take_snapshot(cluster, "data@detached", disk)
    verify_contents(cluster, contents)

    uri = cluster.attach_volume("data@detached")
    for process_name in cluster.get_processes():
        cluster.run_dev("kill", process_name)
    cluster.run_dev("start", "agent")
    export, = json.loads(run_command("nbdinfo", "--json", "--no-content", uri).stdout)["exports"]
    assert export["is_read_only"] and "qemu:dirty-bitmap:attached" in export["contexts"]
    cluster.run_dev("up")
    verify_contents(cluster, contents)


@pytest.mark.parametrize("is_attached", [True, False])
def test_family_survives_the_rebuild_of_every_node(start_cluster, is_attached):
    cluster = start_cluster(nodes=3, media="ram")
    contents = create_family(cluster)
    if not is_attached:
        detach_all(cluster, contents)
    for node_index in range(3):
        cluster.wipe_node(node_index)
        cluster.wait_until_healthy()
    cluster.run_dev("kill", 0)
    verify_contents(cluster, contents)


def test_family_survives_drains_and_its_ancestors(start_cluster):
    cluster = start_cluster(nodes=5, media="ram")
    contents = create_family(cluster)
    for node_name in cluster.get_stripe_nodes("data")[:2]:
        cluster.run_keel("node", "drain", node_name, "--wait=150")
        cluster.run_dev("kill", node_name)
    verify_contents(cluster, contents)

    detach_all(cluster, contents)
    cluster.run_keel("volume", "clone", "clone@first", "grandchild")
    for name in "data", "clone":
        cluster.run_keel("volume", "delete", name, "--with-snapshots")
    cluster.run_dev("kill", cluster.get_stripe_nodes("grandchild")[0])
    verify_contents(cluster, {"grandchild": contents["clone@first"]})


def test_snapshot_and_clone_of_a_degraded_volume_get_their_second_copy(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    disk = create_filled_volume(cluster)
    stale_replica, current_replica, _ = cluster.get_stripe_nodes("data")
    old_data = take_snapshot(cluster, "data@old", disk)
    cluster.run_dev("kill", stale_replica)
    disk.write_random_blocks(100)
    new_data = take_snapshot(cluster, "data@new", disk)
    disk.fill_volume()
    result = cluster.run_keel("volume", "clone", "data@new", "new", expected_exit_code=1)
    assert '"data@new" is not known to be on all replicas' in result.stderr
    cluster.run_keel("volume", "clone", "data@old", "old")
    contents = {"data@new": new_data, "old": old_data}
    verify_contents(cluster, contents)
    detach_all(cluster, contents)
    cluster.run_keel("snapshot", "delete", "data@old")

    cluster.run_dev("kill", current_replica)
    cluster.run_dev("wipe", current_replica)
    for node_name in stale_replica, current_replica:
        cluster.run_dev("start", node_name)
    cluster.wait_until_healthy()
    cluster.run_keel("volume", "clone", "data@new", "new")
    verify_contents(cluster, contents | {"new": new_data})


def test_snapshot_of_a_detached_volume_is_read_without_its_only_replica(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    disk = create_filled_volume(cluster)
    stale_replica, current_replica, _ = cluster.get_stripe_nodes("data")
    cluster.maintain_node(stale_replica)
    disk.write_random_blocks(100)
    data = take_snapshot(cluster, "data@first", disk)
    detach_all(cluster, ["data"])
    cluster.run_dev("kill", current_replica)
    verify_contents(cluster, {"data@first": data})


@pytest.mark.parametrize("paused_names", [["agent"], ["node-0", "node-1"]],
                         ids=["before_the_marker", "marker_in_the_tails"])
def test_pending_snapshot_outlives_its_holder_and_the_leader(
        start_cluster, start_process, paused_names):
    cluster = start_cluster(controllers=3, nodes=3, media="ram")
    disk = create_filled_volume(cluster, stripes=3)
    for process_name in paused_names:
        cluster.run_dev("pause", process_name)
    command = start_process(KEEL_BINARY, "snapshot", "create", "data", "first",
                            env={"KEEL_CONFIG": cluster.config_path}, stdout=subprocess.DEVNULL)
    snapshot, = wait_until(lambda: cluster.query_json("snapshot", "list"), "it is requested")
    assert snapshot["is_pending"]

    cluster.run_dev("kill", cluster.query_json("cluster", "status")["leader"])
    cluster.run_dev("kill", "agent")
    for node_name in set(paused_names) - {"agent"}:
        cluster.run_dev("resume", node_name)
    cluster.run_dev("start", "agent")
    assert command.wait(TIMEOUT_SECONDS) == 0
    open_disk(cluster, "data", disk.expected_data).fill_volume()
    verify_contents(cluster, {"data@first": disk.expected_data})


def test_copies_are_thin_and_deletion_returns_their_space(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    size_bytes = 32 * MIB
    empty_status = cluster.query_json("cluster", "status")

    def wait_for_copy_count(copy_count):
        def get_copy_count():
            used_bytes = cluster.query_json("cluster", "status")["used_bytes"]
            return (used_bytes - empty_status["used_bytes"]) / (2 * size_bytes)
        wait_until(lambda: abs(get_copy_count() - copy_count) < 0.1,
                   f"the stores hold {copy_count} times the volume")

    disk = create_filled_volume(cluster, size_bytes, stripes=3)
    data = take_snapshot(cluster, "data@first", disk)
    cluster.run_keel("volume", "clone", "data@first", "clone")
    verify_contents(cluster, {"clone": data})
    disk.fill_volume()
    wait_for_copy_count(2)

    detach_all(cluster, ["data", "clone"])
    cluster.run_keel("volume", "delete", "clone")
    cluster.run_keel("snapshot", "delete", "data", "first")
    wait_for_copy_count(1)
    cluster.run_keel("volume", "delete", "data")
    wait_for_copy_count(0)
    assert cluster.query_json("cluster", "status")["booked_bytes"] == 0


def run_documented_script(cluster, directory, name, **options):
    path = SCRIPT_DIRECTORY / f"{name.replace(' ', '_')}.sh"
    run_command("bash", "-euo", "pipefail", path, cwd=directory, **options, env={
        "KEEL_CONFIG": cluster.config_path, "PATH": f"{KEEL_BINARY.parent}:{os.environ['PATH']}"})


def test_documented_backup_and_restore_copy_only_the_changes(shared_cluster, tmp_path):
    cluster = shared_cluster
    for name in "orders", "restored":
        cluster.create_volume(name, "16MiB", stripes=3)
    disk = open_disk(cluster, "orders", b"")
    disk.write_range(0, 12 * MIB)
    monday_data = take_snapshot(cluster, "orders@monday", disk)
    disk.write_range(60 * KIB, 200 * KIB)
    cluster.run_keel("snapshot", "create", "orders", "deleted")
    disk.handle.trim(MIB, 4 * MIB)
    disk.expected_data[4 * MIB:5 * MIB] = bytes(MIB)
    disk.write_range(14 * MIB + 1, 1)
    tuesday_data = take_snapshot(cluster, "orders@tuesday", disk)
    cluster.run_keel("snapshot", "delete", "orders", "deleted")
    disk.fill_volume()

    for script in "full backup", "incremental backup":
        run_documented_script(cluster, tmp_path, script)
    extents = [line.split() for line in (tmp_path / "changes").read_text().splitlines()]
    assert [(int(offset), int(length)) for offset, length, _, state in extents if state == "dirty"
            ] == [(60 * KIB, 200 * KIB), (4 * MIB, MIB), (14 * MIB, BLOCK_BYTES)]
    assert (tmp_path / "tuesday.qcow2").stat().st_size < 2 * MIB

    open_disk(cluster, "restored", b"").fill_volume()
    for script, data in ("full restore", monday_data), ("incremental restore", tuesday_data):
        run_documented_script(cluster, tmp_path, script)
        verify_contents(cluster, {"restored": data})


def test_trim_changes_only_the_blocks_that_had_data(cluster):
    cluster.create_volume("orders", "8GiB", stripes=3)
    handle = nbd.NBD()
    handle.connect_uri(cluster.attach_volume("orders"))
    # More extents than one listing returns.
    offsets = range(0, 3000 * MIB, 3 * MIB + BLOCK_BYTES)
    for offset in offsets:
        handle.pwrite(b"1" * BLOCK_BYTES, offset)
    cluster.run_keel("snapshot", "create", "orders", "monday")
    for offset in range(0, 8 * GIB, GIB):
        handle.trim(GIB, offset)
    handle.pwrite(b"2" * BLOCK_BYTES, 7 * GIB)
    cluster.run_keel("snapshot", "create", "orders", "tuesday")

    uri = cluster.run_keel("snapshot", "attach", "orders@tuesday").stdout.strip()
    extents = json.loads(
        run_command("nbdinfo", "--json", "--map=qemu:dirty-bitmap:monday", uri).stdout)
    assert [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 1
            ] == [(offset, BLOCK_BYTES) for offset in [*offsets, 7 * GIB]]


def test_documented_restore_across_a_resize_leaves_no_old_bytes(cluster, tmp_path):
    cluster.create_volume("orders", 2 * MIB + 512, stripes=3)
    disk = open_disk(cluster, "orders", b"")
    disk.write_range(MIB, MIB + 512)
    monday_data = take_snapshot(cluster, "orders@monday", disk)
    cluster.run_keel("volume", "resize", "orders", "--size=6MiB", "--wait=120")
    disk = open_disk(cluster, "orders", monday_data)
    disk.write_range(5 * MIB, 100 * KIB)
    tuesday_data = take_snapshot(cluster, "orders@tuesday", disk)
    for script in "full backup", "incremental backup":
        run_documented_script(cluster, tmp_path, script)

    def check_small_volume_is_refused(script, expected_data):
        run_documented_script(cluster, tmp_path, script, expected_exit_code=1)
        verify_contents(cluster, {"restored": expected_data})

    cluster.create_volume("restored", "1MiB")
    disk = open_disk(cluster, "restored", b"")
    disk.fill_volume()
    check_small_volume_is_refused("full restore", disk.expected_data)

    cluster.run_keel("volume", "resize", "restored", "--size=4MiB", "--wait=120")
    open_disk(cluster, "restored", b"").fill_volume()
    run_documented_script(cluster, tmp_path, "full restore")
    check_small_volume_is_refused("incremental restore", monday_data)

    cluster.run_keel("volume", "resize", "restored", "--size=7MiB", "--wait=120")
    run_documented_script(cluster, tmp_path, "incremental restore")
    verify_contents(cluster, {"restored": tuesday_data})


def test_commands_print_json_and_name_the_cause_of_a_refusal(shared_cluster):
    cluster = shared_cluster
    volume_name = "a@ü/".ljust(250, "x")
    full_name = f"{volume_name}@my snapshot"
    cluster.create_volume(volume_name, "2MiB", weight=7)
    snapshots = [cluster.query_json("snapshot", "create", volume_name, name)
                 for name in ("older", "my snapshot", "newer")]
    cluster.run_keel("volume", "resize", volume_name, "--size=3MiB")
    assert cluster.query_json("snapshot", "show", full_name) == snapshots[1]
    assert cluster.query_json("snapshot", "list", volume_name) == snapshots
    assert full_name in cluster.run_keel("snapshot", "list").stdout
    clone = cluster.query_json("volume", "clone", full_name, "clone")
    assert (clone["origin"], clone["size_bytes"], clone["qos"]["weight"]) == (full_name, 2 * MIB, 7)
    uri = cluster.query_json("snapshot", "attach", full_name)["uri"]
    export, = json.loads(run_command("nbdinfo", "--json", uri).stdout)["exports"]
    assert (export["export-size"], export["is_read_only"]) == (2 * MIB, True)

    for arguments, message in [
            (["snapshot", "create", full_name], "already exists"),
            (["snapshot", "create", "absent", "first"], 'volume "absent" does not exist'),
            (["snapshot", "create", "clone"], "expected VOLUME@SNAPSHOT"),
            (["snapshot", "attach", "clone@absent"], 'snapshot "clone@absent" does not exist'),
            (["snapshot", "detach", "clone@absent"], "is not attached"),
            (["snapshot", "delete", full_name], "detach it first"),
            (["volume", "clone", full_name, "clone"], "already exists"),
            (["volume", "clone", full_name, "small", "--size=1MiB"], "expected 2097152 to"),
            (["volume", "delete", volume_name], "--with-snapshots"),
            (["volume", "delete", volume_name, "--with-snapshots"], "detach it first")]:
        assert message in cluster.run_keel(*arguments, expected_exit_code=1).stderr
    assert len(cluster.query_json("snapshot", "list", volume_name)) == 3
    assert cluster.query_json("snapshot", "detach", full_name) == {"detached": full_name}
    assert cluster.query_json("snapshot", "delete", full_name) == {"deleted": full_name}
