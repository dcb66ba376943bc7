"""Changes to the size and the rates of attached volumes."""

import time

import nbd

from checked_disk import BLOCK_BYTES, create_filled_volume
from harness import MIB, wait_until


def measure_read_seconds(disk, request_count):
    start_time = time.monotonic()
    for _ in range(request_count):
        disk.read_range(0, BLOCK_BYTES)
    return time.monotonic() - start_time


def get_export_size(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle.get_size()


def test_new_cap_holds_an_open_connection(start_cluster):
    cluster = start_cluster(media="ram")
    disk = create_filled_volume(cluster, stripes=4)
    volume = cluster.query_json("volume", "update", "data", "--limit-iops=100", "--wait=150")
    assert (volume["qos"]["limit_iops"], volume["qos"]["reservation_iops"]) == (100, 100)
    assert measure_read_seconds(disk, 106) > 1

    volume = cluster.query_json(
        "volume", "update", "data", "--tier=performance", "--limit-iops=tier", "--wait=150")
    assert (volume["qos"]["limit_iops"], volume["qos"]["reservation_iops"]) == (16_000, 2000)
    assert list(volume["overrides"]) == ["limit_bytes_per_second"]
    disk.verify_volume()


def test_refused_updates_name_the_cause(shared_cluster):
    shared_cluster.create_volume("data", "8MiB")
    for arguments, exit_code, message in [
            (["update", "data"], 2, "At least 1 option"),
            (["update", "data", "--weight=0"], 2, "from 1 to 1000"),
            (["update", "data", "--reservation-iops=9000000"], 1, "above its capacity of"),
            (["update", "absent", "--weight=2"], 1, "does not exist"),
            (["resize", "data"], 2, "--size"),
            (["resize", "data", "--size=4MiB"], 1, "cannot shrink")]:
        result = shared_cluster.run_keel("volume", *arguments, expected_exit_code=exit_code)
        assert message in result.stderr


def test_volume_grows_while_it_is_degraded(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    disk = create_filled_volume(cluster, stripes=3)
    uri = cluster.attach_volume("data")
    cluster.run_dev("kill", 0)
    cluster.run_keel("volume", "resize", "data", "--size=12MiB", "--wait=150")
    disk.write_random_blocks(10)

    disk.connect(uri)
    assert disk.handle.get_size() == 12 * MIB
    disk.expected_data += bytes(4 * MIB)
    disk.write_range(10 * MIB, 2 * MIB)
    cluster.run_dev("start", 0)
    cluster.wait_until_healthy()
    cluster.run_dev("kill", 1)
    disk.verify_volume()

    state_directory = cluster.directory / "agent" / "state"
    wait_until(lambda: any(str(12 * MIB) in path.read_text()
                           for path in state_directory.glob("*.attachment")),
               "the agent has recorded the size")
    for command, process in ("kill", "controller-0"), ("kill", "agent"), ("start", "agent"):
        cluster.run_dev(command, process)
    assert get_export_size(uri) == 12 * MIB
