"""File systems and image tools work on a volume."""

import os
import random
import sys
from pathlib import Path

import pytest

from harness import GIB, MIB, TIMEOUT_SECONDS, run_command, wait_until

sys.path.append(str(Path(__file__).parents[2] / "bench"))
from database.block_device import check_file_system, mount_device, open_block_device  # noqa: E402


def test_qemu_img_round_trips_an_image(shared_cluster, tmp_path):
    image, copy = tmp_path / "image.raw", tmp_path / "copy.qcow2"
    generator = random.Random(1)
    with image.open("wb") as file:
        file.truncate(64 * MIB)
        for _ in range(40):
            file.seek(generator.randrange(63 * MIB))
            file.write(generator.randbytes(generator.randrange(MIB)))
    shared_cluster.create_volume("image", "64MiB", stripes=3)
    uri = shared_cluster.attach_volume("image")
    # The image's holes must replace this.
    run_command("qemu-io", "-f", "raw", "-c", "write -P 0xff 0 16M", uri)

    run_command("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
    run_command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", uri, copy)
    run_command("qemu-img", "compare", "-f", "raw", "-F", "qcow2", image, copy)


@pytest.mark.parametrize("stripe_count", [4, None])
def test_largest_volume_is_thin_and_takes_unaligned_io_at_its_end(shared_cluster, stripe_count):
    name = f"largest-{stripe_count}"
    size_bytes = shared_cluster.create_volume(name, "64TiB", stripes=stripe_count)["size_bytes"]
    uri = shared_cluster.attach_volume(name)
    assert int(run_command("nbdinfo", "--size", uri).stdout) == size_bytes == 64 * 1024 * GIB

    offset = size_bytes - 70_001
    run_command("qemu-io", "-f", "raw", "-c", f"write -P 7 {offset} 70001",
                "-c", f"read -P 7 {offset} 70001", "-c", f"read -P 0 {offset - MIB} {MIB}",
                # Its block index differs from that of the end only above bit 31.
                "-c", f"read -P 0 {offset % (16 << 40)} 70001", uri)


def test_volume_grows_only_as_far_as_its_stripes_reach(shared_cluster):
    shared_cluster.create_volume("narrow", "1GiB", stripes=2)
    shared_cluster.run_keel("snapshot", "create", "narrow", "first")
    for command in ["resize", "narrow"], ["clone", "narrow@first", "copy"]:
        result = shared_cluster.run_keel("volume", *command, "--size=33TiB", expected_exit_code=1)
        assert "stripe_count=2 can hold" in result.stderr
    shared_cluster.run_keel("volume", "resize", "narrow", "--size=32TiB")


@pytest.fixture
def block_device(cluster):
    """The loop device of the volume "data"."""
    cluster.create_volume("data", "256MiB", stripes=4)
    with open_block_device(cluster.attach_volume("data")) as device:
        yield device


@pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/fuse").exists(),
                    reason="nbdfuse, losetup and mount need root and /dev/fuse")
def test_ext4_survives_a_node_kill(cluster, block_device, start_process, tmp_path):
    source, mount_point = tmp_path / "source", tmp_path / "mount"
    source.mkdir()
    generator = random.Random(1)
    for index in range(100):
        (source / f"file-{index}").write_bytes(generator.randbytes(generator.randrange(100_000)))
    stop_file = tmp_path / "stop"
    # It copies until the node is dead, and once more afterwards.
    copy_script = """
        for ((index = 0; ; index = (index + 1) % 8)); do
          [[ -e $3 ]] && name=last || name=$index
          rm -rf "$2/$name"; cp -r "$1" "$2/$name"; sync -f "$2"
          [[ $name != last ]] || exit 0
        done"""
    run_command("mkfs.ext4", "-q", block_device)

    with mount_device(block_device, mount_point):
        writer = start_process("bash", "-ec", copy_script, "copy", source, mount_point, stop_file)
        try:
            wait_until((mount_point / "1").exists, "the first copy is complete")
            cluster.run_dev("kill", cluster.get_stripe_nodes("data")[0])
        finally:
            stop_file.touch()
            writer_exit_code = writer.wait(TIMEOUT_SECONDS)
    assert writer_exit_code == 0

    check_file_system(block_device)
    with mount_device(block_device, mount_point):
        for name in {"0", "last", *os.listdir(mount_point)} - {"lost+found"}:
            run_command("diff", "-r", source, mount_point / name)
