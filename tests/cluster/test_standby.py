"""An export in standby decides no request."""

import os

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import MIB, wait_until


def attach_standby(run_on_second_host, *flags):
    return run_on_second_host("volume", "attach", "data", "--standby", *flags).stdout.strip()


def test_waiting_write_ends_with_its_client(cluster, run_on_second_host):
    source = create_filled_volume(cluster)
    uri = attach_standby(run_on_second_host)
    destination = CheckedDisk(uri)
    cluster.run_dev("kill", "controller-0")
    destination.check_request_waits(destination.handle.aio_pwrite(bytearray(BLOCK_BYTES), 0))
    del destination
    source.write_range(0, BLOCK_BYTES)

    cluster.run_dev("start", "controller-0")
    assert CheckedDisk(uri).read_range(0, BLOCK_BYTES) == source.expected_data[:BLOCK_BYTES]
    source.verify_volume()


def test_request_in_a_range_that_was_added_since_the_attach(cluster, run_on_second_host):
    cluster.create_volume("data", "1MiB")
    source_uri = cluster.attach_volume("data")
    destination = CheckedDisk(attach_standby(run_on_second_host))
    cluster.run_keel("volume", "resize", "data", "--size=2MiB")
    source = CheckedDisk(source_uri)
    source.fill_volume()
    destination.handle.set_strict_mode(0)
    assert destination.read_range(MIB, MIB) == source.expected_data[MIB:]


def test_forced_attach_keeps_the_protocol(cluster, run_on_second_host):
    create_filled_volume(cluster)
    socket_path = attach_standby(run_on_second_host, "--vhost")
    result = run_on_second_host("volume", "attach", "data", "--force", expected_exit_code=1)
    assert "detach it first" in result.stderr
    assert os.path.exists(socket_path)
    assert run_on_second_host(
        "volume", "attach", "data", "--force", "--vhost").stdout.strip() == socket_path
    assert "second-host" in cluster.query_json("volume", "show", "data")["holder"]


def test_handshake_reports_a_resize_without_fetching_the_lease(cluster, run_on_second_host):
    create_filled_volume(cluster)
    uri = attach_standby(run_on_second_host)
    cluster.run_keel("volume", "resize", "data", "--size=16MiB")
    wait_until(lambda: CheckedDisk(uri).handle.get_size() == 16 * MIB, "the standby grows")
    assert "second-host" in cluster.query_json("volume", "show", "data")["standby_holder"]
