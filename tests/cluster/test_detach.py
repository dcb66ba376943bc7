"""A detach while a client is connected."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import nbd

from checked_disk import BLOCK_BYTES, CheckedDisk


def test_volume_does_not_change_after_a_detach_has_closed_the_connection(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.create_volume("data", "1MiB", reservation_iops=20, limit_iops=20)
    disk = CheckedDisk(cluster.attach_volume("data"))
    # At the cap, these writes take 3 s.
    cookies = [disk.handle.aio_pwrite(b"x" * BLOCK_BYTES, 2 * index * BLOCK_BYTES)
               for index in range(60)]
    disk.wait_for_request(cookies[0])

    with ThreadPoolExecutor() as executor:
        detach = executor.submit(cluster.detach_volume, "data")
        with contextlib.suppress(nbd.Error):
            while not disk.handle.aio_is_closed():
                disk.handle.poll(-1)
        cluster.run_keel("snapshot", "create", "data@closed")
        detach.result()

    disk.connect(cluster.run_keel("snapshot", "attach", "data@closed").stdout.strip())
    disk.expected_data = disk.read_range(0, len(disk.expected_data))
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_detach_needs_force_while_a_client_is_connected(shared_cluster):
    cluster = shared_cluster
    cluster.create_volume("data", "1MiB")
    cluster.run_keel("snapshot", "create", "data@first")
    for kind, name in ("volume", "data"), ("snapshot", "data@first"):
        disk = CheckedDisk(cluster.attach_volume(name))
        assert "use --force" in cluster.run_keel(kind, "detach", name, expected_exit_code=1).stderr
        disk.verify_volume()
        disk.handle.shutdown()
        cluster.run_keel(kind, "detach", name)
