"""A volume has one holder at a time."""

import nbd
import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk


@pytest.fixture
def disk(cluster):
    cluster.create_volume("data", "4MiB", stripes=4)
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    return disk


def test_attach_needs_force_until_the_holder_detaches(cluster, run_on_second_host, disk):
    refusal = run_on_second_host("volume", "attach", "data", expected_exit_code=1)
    assert "force" in refusal.stderr
    disk.write_random_blocks(10)

    cluster.detach_volume("data")
    disk.connect(run_on_second_host("volume", "attach", "data").stdout.strip())
    disk.verify_volume()


@pytest.mark.parametrize("is_holder_paused", [False, True], ids=["running", "paused"])
def test_forced_attach_fences_the_previous_holder(
        cluster, run_on_second_host, disk, is_holder_paused):
    fenced_disk = CheckedDisk(cluster.attach_volume("data"))
    if is_holder_paused:
        cluster.run_dev("pause", "agent")

    disk.connect(run_on_second_host("volume", "attach", "data", "--force").stdout.strip())
    disk.write_random_blocks(100)
    # Without a controller, only the nodes can tell the previous holder.
    cluster.run_dev("kill", "controller-0")
    cluster.run_dev("resume", "agent")

    for stripe_index in range(4):
        with pytest.raises(nbd.Error):
            fenced_disk.write_range(stripe_index * 16 * BLOCK_BYTES, BLOCK_BYTES)
    with pytest.raises(nbd.Error):
        fenced_disk.read_range(0, BLOCK_BYTES)
    disk.verify_volume()
