"""A volume moves between two hosts without a failed request."""

import signal

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk, create_filled_volume
from harness import wait_until


@pytest.fixture
def source(cluster):
    return create_filled_volume(cluster, size="4MiB", stripes=4)


@pytest.fixture
def destination(run_on_second_host, source):
    disk = CheckedDisk(run_on_second_host("volume", "attach", "data", "--standby").stdout.strip())
    disk.expected_data, disk.generator = source.expected_data, source.generator
    return disk


def get_volume(cluster):
    return cluster.query_json("volume", "show", "data")


def wait_for_agent_log(cluster, message):
    wait_until(lambda: message in (cluster.directory / "agent/log").read_text(),
               f"the agent logs {message!r}")


def test_lease_follows_the_requests_and_stays_at_the_destination(cluster, source, destination):
    assert "second-host" in get_volume(cluster)["standby_holder"]
    for disk in [source, destination] * 5:
        disk.verify_volume()
        disk.write_random_blocks(10)
    assert [attachment["state"] for attachment in cluster.list_attachments()] == ["standby"]

    cluster.detach_volume("data")
    destination.verify_volume()
    assert "second-host" in get_volume(cluster)["holder"]
    assert "standby_holder" not in get_volume(cluster)


@pytest.mark.parametrize("has_switched", [False, True], ids=["before", "after"])
def test_cancelled_migration_leaves_the_source_working(
        cluster, run_on_second_host, source, destination, has_switched):
    (destination if has_switched else source).write_random_blocks(10)
    destination.handle.shutdown()
    run_on_second_host("volume", "detach", "data", "--force")
    source.write_random_blocks(10)
    source.verify_volume()
    assert "standby_holder" not in get_volume(cluster)


def test_migration_survives_a_node_failure_and_restarts_of_the_source(cluster, source, destination):
    # A first view that has left out a late replica needs no failover.
    cluster.wait_until_healthy()
    cluster.run_dev("kill", cluster.get_stripe_nodes("data")[0])
    source.verify_volume()
    wait_for_agent_log(cluster, "a volume has failed over")
    for disk in source, destination:
        disk.write_random_blocks(10)
        cluster.run_dev("kill", "agent")
        cluster.run_dev("start", "agent")
        source.connect(cluster.attach_volume("data"))
        destination.write_random_blocks(10)
        source.verify_volume()


def list_record_paths(cluster):
    return list((cluster.directory / "agent").rglob("*.attachment"))


def restart_agent_without_records(cluster):
    """Leaves the state of an agent that has crashed in a detach, before it reached a controller."""
    cluster.run_dev("kill", "agent")
    path, = list_record_paths(cluster)
    path.unlink()
    cluster.run_dev("start", "agent")


def test_source_keeps_its_role_if_its_restart_was_not_recorded(
        cluster, run_on_second_host, source, destination):
    destination.verify_volume()
    path, = list_record_paths(cluster)
    record = path.read_bytes()
    for _ in range(2):
        cluster.run_dev("kill", "agent")
        path.write_bytes(record)
        cluster.run_dev("start", "agent")
        source.connect(cluster.attach_volume("data"))
    run_on_second_host.agent_process.send_signal(signal.SIGSTOP)
    try:
        source.wait_for_request(source.handle.aio_pread(bytearray(BLOCK_BYTES), 0))
    finally:
        run_on_second_host.agent_process.send_signal(signal.SIGCONT)


def test_detach_ends_a_standby_that_has_no_export(cluster, destination):
    destination.verify_volume()
    restart_agent_without_records(cluster)
    cluster.detach_volume("data")
    assert "standby_holder" not in get_volume(cluster)
    destination.verify_volume()


def test_standby_attach_resumes_the_hosts_own_lease(cluster, source):
    restart_agent_without_records(cluster)
    source.connect(cluster.attach_volume("data", "--standby"))
    assert "standby_holder" not in get_volume(cluster)
    source.verify_volume()


def test_migration_back_needs_the_detach(cluster, source, destination):
    for disk in source, destination:
        disk.verify_volume()
        assert "detach it here first" in cluster.run_keel(
            "volume", "attach", "data", "--standby", expected_exit_code=1).stderr
    cluster.detach_volume("data")
    source.connect(cluster.attach_volume("data", "--standby"))
    source.verify_volume()
    assert "second-host" in get_volume(cluster)["source_holder"]


def test_release_of_a_dead_source_lets_the_destination_continue(cluster, destination):
    host = get_volume(cluster)["holder"]
    cluster.run_dev("kill", "agent")
    cookie = destination.handle.aio_pread(bytearray(BLOCK_BYTES), 0)
    destination.check_request_waits(cookie)
    cluster.run_keel("host", "release", host)
    destination.wait_for_request(cookie)
    destination.verify_volume()


def test_release_detaches_all_volumes_of_one_host(cluster, run_on_second_host, source):
    cluster.create_volume("other", "1MiB")
    run_on_second_host("volume", "attach", "other")
    released = cluster.query_json("host", "release", "second-host")
    assert [volume["name"] for volume in released] == ["other"]
    assert cluster.query_json("host", "show", "second-host") == []
    cluster.run_keel("host", "release", "second-host", expected_exit_code=1)
    cluster.run_keel("volume", "delete", "other")
    source.verify_volume()

    cluster.run_keel("host", "release", get_volume(cluster)["holder"])
    wait_for_agent_log(cluster, "a volume is fenced")
    with pytest.raises(nbd.Error):
        source.write_range(0, BLOCK_BYTES)
