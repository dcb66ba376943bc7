"""vhost-user-blk exports, with `keel bench` as the front end.

installation/test_database_guest.py has QEMU as the front end.
"""

import json
import os
import stat
import tempfile
from pathlib import Path

import pytest

from harness import run_command, run_keel, wait_until

SCENARIO = """
    [[group]]
    name = "disk"
    working_set = "4MiB"
    request_size = "512KiB"
    role = "aggressor"
    depth = 8
    connections = 2
    [[phase]]
    name = "short"
    duration = "300ms"
    """


def check_export(directory, socket_path, scenario=SCENARIO):
    """Writes the start of the export, and checks every block that it reads back."""
    (directory / "scenario.toml").write_text(scenario)
    result = run_keel("bench", directory / "scenario.toml", "--interface", "vhost",
                      "--uri", socket_path, "--json")
    report = json.loads(result.stdout)
    assert report["error_count"] == 0
    assert report["checked_block_count"] >= 1024


def test_front_end_works_with_qemu_storage_daemon(tmp_path, start_process):
    with tempfile.TemporaryDirectory(dir="/tmp") as socket_directory:
        socket_path = Path(socket_directory, "socket")
        run_command("truncate", "--size=4M", tmp_path / "disk")
        start_process(
            "qemu-storage-daemon", "--pidfile", tmp_path / "pid",
            # With more threads, a read that overlaps a write can return a torn block.
            "--object", "main-loop,id=loop,thread-pool-max=1",
            "--blockdev", f"driver=file,node-name=disk,filename={tmp_path / 'disk'}",
            "--export", "type=vhost-user-blk,id=export,node-name=disk,writable=on,num-queues=2,"
                        f"addr.type=unix,addr.path={socket_path}")
        wait_until((tmp_path / "pid").exists, "qemu-storage-daemon listens")
        check_export(tmp_path, socket_path)
    assert bytes(4096) not in (tmp_path / "disk").read_bytes()


def test_export_returns_after_a_restart_and_nbd_reads_its_data(cluster, tmp_path):
    cluster.create_volume("disk", "4MiB")
    socket_path = cluster.attach_volume("disk", "--vhost")
    assert stat.S_ISSOCK(os.stat(socket_path).st_mode)
    cluster.run_dev("kill", "agent")
    cluster.run_dev("start", "agent")
    check_export(tmp_path, socket_path)
    assert cluster.attach_volume("disk", "--vhost") == socket_path

    cluster.detach_volume("disk")
    assert not os.path.exists(socket_path)
    run_command("nbdcopy", cluster.attach_volume("disk"), tmp_path / "copy")
    assert bytes(4096) not in (tmp_path / "copy").read_bytes()


@pytest.mark.parametrize("first_flags, second_flags", [([], ["--vhost"]), (["--vhost"], [])])
def test_attachment_keeps_its_protocol(shared_cluster, first_flags, second_flags):
    name = f"disk-{len(first_flags)}"
    shared_cluster.create_volume(name, "4MiB")
    shared_cluster.attach_volume(name, *first_flags)
    result = shared_cluster.run_keel("volume", "attach", name, *second_flags, expected_exit_code=1)
    assert "detach it first" in result.stderr
