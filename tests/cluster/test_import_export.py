"""`keel volume import` and `keel volume export`."""

import json
import os
import random
import signal
import subprocess

import pytest

from checked_disk import CheckedDisk, create_filled_volume
from harness import GIB, KEEL_BINARY, KIB, MIB, TIMEOUT_SECONDS, run_command, wait_until

DATA_OFFSETS = (0, 5 * MIB + 512, GIB - 64 * KIB)


@pytest.fixture
def raw_path(tmp_path):
    """A sparse file of 1 GiB, whose name means something else to QEMU."""
    path = tmp_path / "nbd:a,b=c d.img"
    with path.open("wb") as file:
        for offset in DATA_OFFSETS:
            file.seek(offset)
            file.write(random.Random(offset).randbytes(64 * KIB))
    return path


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.query_json("volume", "list")]


@pytest.mark.parametrize("file_format", ["raw", "qcow2"])
def test_round_trip_keeps_the_contents_and_the_holes(shared_cluster, raw_path, file_format):
    source_path = raw_path
    if file_format == "qcow2":
        source_path = raw_path.with_name("compressed.img")
        run_command("qemu-img", "convert", "-c", "-O", "qcow2", raw_path, source_path)
    volume = shared_cluster.query_json("volume", "import", file_format, source_path, "--stripes=3")
    assert (volume["size_bytes"], volume["stripe_count"], volume["labels"]) == (GIB, 3, [])
    assert "holder" not in volume
    snapshot = shared_cluster.query_json("snapshot", "create", file_format, "base")
    assert snapshot["allocated_bytes"] < MIB

    for name in file_format, f"{file_format}@base":
        path = raw_path.with_name(f"export.{file_format}")
        shared_cluster.run_keel("volume", "export", name, path, "--force")
        run_command("qemu-img", "compare", "-f", "raw", "-F", file_format, raw_path, path)
        assert path.stat().st_blocks * 512 < 2 * MIB
        assert path.stat().st_mode & 0o777 == 0o600
    assert shared_cluster.list_attachments() == []
    shared_cluster.run_keel("volume", "delete", file_format, "--with-snapshots")


def test_export_of_an_attached_volume_leaves_it_as_it_was(shared_cluster, tmp_path):
    shared_cluster.create_volume("busy", "2MiB")
    disk = CheckedDisk(shared_cluster.attach_volume("busy"))
    disk.fill_volume()
    path = tmp_path / "busy.raw"
    shared_cluster.run_keel("volume", "export", "busy", path)
    assert path.read_bytes() == disk.expected_data
    assert shared_cluster.query_json("snapshot", "list", "busy") == []
    disk.write_random_blocks(1)
    result = shared_cluster.run_keel("volume", "export", "busy", path, expected_exit_code=1)
    assert "already exists" in result.stderr
    shared_cluster.detach_volume("busy")
    shared_cluster.run_keel("volume", "delete", "busy")


@pytest.mark.parametrize("stays_connected", [True, False])
def test_export_fails_if_a_client_attaches_the_volume_meanwhile(
        start_cluster, start_process, tmp_path, stays_connected):
    cluster, path = start_cluster(media="ram"), tmp_path / "data.raw"
    disk = create_filled_volume(cluster, "4MiB")
    cluster.detach_volume("data")
    # At this cap, the export lasts until the cap is raised.
    cluster.run_keel("volume", "update", "data", "--limit-bandwidth=32KiB", "--reservation-iops=0")
    process = start_process(KEEL_BINARY, "volume", "export", "data", path,
                            env={**os.environ, "KEEL_CONFIG": str(cluster.config_path)})
    wait_until(lambda: any(entry["connection_count"] for entry in cluster.list_attachments()),
               "qemu-img is connected")
    process.send_signal(signal.SIGSTOP)
    uri = cluster.attach_volume("data")
    disk.connect(uri)
    cluster.run_keel("volume", "update", "data", "--limit-bandwidth=1GiB")
    disk.write_random_blocks(10)
    if not stays_connected:
        disk.handle.shutdown()
    process.send_signal(signal.SIGCONT)
    assert process.wait(TIMEOUT_SECONDS) == 1
    assert not path.exists()
    if not stays_connected:
        disk.connect(uri)
    disk.verify_volume()


@pytest.mark.parametrize("origin", ["debian", "golden@v1"])
def test_export_keeps_a_clone_attached_that_has_its_origins_name(start_cluster, tmp_path, origin):
    cluster = start_cluster(media="ram")
    cluster.run_keel("tenant", "create", "acme")
    cluster.create_volume("golden", "1MiB")
    cluster.run_keel("snapshot", "create", "golden@v1")
    cluster.run_keel("image", "publish", "golden@v1", "debian")
    cluster.run_keel("volume", "clone", origin, origin, "--to-tenant=acme")
    disk = CheckedDisk(cluster.attach_volume(origin, "--tenant=acme"))
    disk.fill_volume()
    cluster.run_keel("volume", "export", origin, tmp_path / "clone.raw", "--tenant=acme")
    assert (tmp_path / "clone.raw").read_bytes() == disk.expected_data
    disk.write_random_blocks(1)
    assert [volume["name"] for volume in cluster.query_json("host", "assign", "agent")
            ] == [origin]


def test_import_fills_an_empty_volume_and_overwrites_no_data(shared_cluster, tmp_path):
    path = tmp_path / "odd.raw"
    path.write_bytes(b"first" * 1000)
    shared_cluster.create_volume("existing", "1MiB")
    shared_cluster.run_keel("volume", "import", "existing", path)
    path.write_bytes(b"second" * 1000)
    result = shared_cluster.run_keel("volume", "import", "existing", path, expected_exit_code=1)
    assert "is not empty" in result.stderr
    shared_cluster.run_keel("volume", "export", "existing", path, "--force")
    assert path.read_bytes() == (b"first" * 1000).ljust(MIB, b"\0")
    shared_cluster.run_keel("volume", "delete", "existing")


def test_import_reads_no_file_that_an_image_names(shared_cluster, tmp_path):
    secret_path, path = tmp_path / "secret", tmp_path / "image"
    for options, message in [(f"backing_file={secret_path},backing_fmt=raw", "backing file"),
                             (f"data_file={secret_path},data_file_raw=on", "data file")]:
        secret_path.write_bytes(b"s" * MIB)
        run_command("qemu-img", "create", "-f", "qcow2", "-o", options, path, "1M")
        result = shared_cluster.run_keel("volume", "import", "bad", path, expected_exit_code=1)
        assert message in result.stderr
        assert "bad" not in list_volume_names(shared_cluster)

    secret_path.write_bytes(b"s" * MIB)
    path.write_text('# Disk DescriptorFile\nversion=1\nCID=1\nparentCID=ffffffff\n'
                    f'createType="monolithicFlat"\nRW 2048 FLAT "{secret_path}" 0\n')
    assert json.loads(run_command("qemu-img", "info", "--output=json", path).stdout)[
        "virtual-size"] == MIB
    assert shared_cluster.query_json("volume", "import", "text", path)["size_bytes"] == 512
    shared_cluster.run_keel("volume", "delete", "text")


def test_bad_input_leaves_no_volume(shared_cluster, raw_path, tmp_path):
    (tmp_path / "empty").touch()
    damaged_path = tmp_path / "damaged.qcow2"
    run_command("qemu-img", "convert", "-c", "-O", "qcow2", raw_path, damaged_path)
    with damaged_path.open("r+b") as file:
        file.seek(int.from_bytes(file.read(48)[40:], "big"))  # The L1 table.
        file.write((2**63 + 513).to_bytes(8, "big"))
    for arguments, message in [([tmp_path / "missing"], "No such file"),
                               ([tmp_path], "neither a regular file"),
                               ([tmp_path / "empty"], "is empty"),
                               ([raw_path, "--format=qcow2"], "not in qcow2 format"),
                               ([raw_path, "--size=1MiB"], "needs a volume of"),
                               ([damaged_path], "qemu-img")]:
        result = shared_cluster.run_keel("volume", "import", "bad", *arguments,
                                         expected_exit_code=1)
        assert message in result.stderr
        assert "bad" not in list_volume_names(shared_cluster)


def test_import_shows_progress_and_an_interruption_deletes_the_volume(
        shared_cluster, start_process, tmp_path):
    path = tmp_path / "dense.raw"
    path.write_bytes(b"x" * 64 * MIB)
    process = start_process(
        KEEL_BINARY, "volume", "import", "slow", path, "--limit-bandwidth=1MiB", text=True,
        env={**os.environ, "KEEL_CONFIG": str(shared_cluster.config_path)}, stderr=subprocess.PIPE)
    assert any("importing: " in line for line in process.stderr)
    volume = shared_cluster.query_json("volume", "show", "slow")
    assert volume["labels"] == [{"key": "keel/import", "value": "incomplete"}]
    process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT_SECONDS) == 1
    wait_until(lambda: "slow" not in list_volume_names(shared_cluster), "the volume is deleted")
