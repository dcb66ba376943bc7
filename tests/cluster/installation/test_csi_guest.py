"""The package keel-csi stages and publishes volumes in a QEMU guest, which has nvme-tcp."""

import pytest

from csi_client import CsiClient, expect_error, make_capability
from guest_cluster import ADMIN_KEEL, run_machine
from harness import MIB

# Emulation is slow, and the first test also downloads the guest's packages.
pytestmark = pytest.mark.timeout(1500)

HOST_NAME = "127.0.0.1"
PARAMETERS = {"reservationIops": "0"}

START_SCRIPT = """
    apt-get install --yes /media/keel-csi.deb
    mkdir /run/csi
    start_plugin() {
      systemd-run --unit csi-$1 --setenv KEEL_CONFIG=$2 --property Restart=always \\
        keel-csi $1 --socket /run/csi/$1.sock
      until [[ -S /run/csi/$1.sock ]]; do sleep 0.2; done
    }
    start_plugin controller /media/client.toml
    start_plugin node /etc/keel/client.toml"""


@pytest.fixture(scope="module")
def machine(tmp_path_factory):
    with run_machine(tmp_path_factory.mktemp("csi-guest")) as machine:
        machine.run_script(START_SCRIPT)
        machine.controller = CsiClient("/run/csi/controller.sock", machine.run_script)
        machine.node = CsiClient("/run/csi/node.sock", machine.run_script)
        yield machine


@pytest.fixture(autouse=True)
def check_cleanup(machine):
    yield
    machine.print_journal()
    # The mounts of a failed test would delay the shutdown.
    assert machine.run_script("""
        ls /sys/class/nvme
        nvme disconnect-all > /dev/null
        awk '$2 ~ "^/run/csi" { print $2 }' /proc/mounts | xargs -r umount --verbose 2>&1""") == ""


class Volume:
    """A new volume that is published to the node."""

    def __init__(self, machine, name, size_bytes, fs_type, **fields):
        self.machine = machine
        self.name = name
        self.capability = make_capability(fs_type, "SINGLE_NODE_MULTI_WRITER")
        self.staging_path = f"/run/csi/{name}/staging"
        self.path = f"/run/csi/{name}/target"
        machine.run_script(f"""
            mkdir -p {self.staging_path}
            {ADMIN_KEEL} cluster status --wait-healthy 150""")
        machine.controller.create_volume(name, size_bytes, fs_type, parameters=PARAMETERS, **fields)
        machine.controller.publish_volume(name, HOST_NAME)

    def call(self, method, **fields):
        return self.machine.node.call(method, volume_id=self.name, **fields)

    def stage_volume(self, capability=None):
        self.call("NodeStageVolume", staging_target_path=self.staging_path,
                  volume_capability=capability or self.capability)

    def publish_volume(self, suffix="", capability=None, **fields):
        self.call("NodePublishVolume", staging_target_path=self.staging_path,
                  target_path=self.path + suffix, volume_capability=capability or self.capability,
                  **fields)

    def unpublish_volume(self, suffix=""):
        self.call("NodeUnpublishVolume", target_path=self.path + suffix)

    def unstage_volume(self):
        self.call("NodeUnstageVolume", staging_target_path=self.staging_path)

    def expand_volume(self, size_bytes):
        self.machine.controller.expand_volume(self.name, size_bytes)
        assert self.call("NodeExpandVolume", volume_path=self.path,
                         capacity_range={"required_bytes": size_bytes}).capacity_bytes == size_bytes

    def get_usage(self):
        return self.call("NodeGetVolumeStats", volume_path=self.path).usage

    def delete_volume(self):
        self.unpublish_volume()
        self.unstage_volume()
        self.machine.controller.call("DeleteVolume", volume_id=self.name)


def crash_in_program(volume, program, script):
    """Stages the volume, with a `program` that runs `script` and then kills the plugin."""
    machine = volume.machine
    machine.run_script(f"""
        cat > /usr/local/sbin/{program} <<'END'
#!/bin/bash
rm $0 /run/csi/node.sock
{script}
kill -KILL $PPID
END
        chmod +x /usr/local/sbin/{program}""")
    with expect_error("DISCONNECTED"):
        volume.stage_volume()
    machine.run_script("until [[ -S /run/csi/node.sock ]]; do sleep 0.2; done")


# The script leaves what an interrupted mkfs does.
@pytest.mark.parametrize("fs_type, size_bytes, growth_program, script", [
    ("ext4", 32 * MIB, "resize2fs",
     'mkfs.ext4 "$@"; dd if=/dev/zero of=${@: -1} bs=4k count=1 conv=fsync'),
    ("xfs", 300 * MIB, "xfs_growfs",
     'mkfs.xfs "$@"; xfs_db -x -c "sb 0" -c "write inprogress 1" ${@: -1}'),
], ids=["ext4", "xfs"])
def test_file_system_survives_crashes_grows_and_is_cloned(
        machine, fs_type, size_bytes, growth_program, script):
    volume = Volume(machine, fs_type, size_bytes, fs_type)
    volume.capability["mount"]["mount_flags"] = ["noatime"]
    with expect_error("FAILED_PRECONDITION", "not staged"):
        volume.publish_volume()
    crash_in_program(volume, f"mkfs.{fs_type}", script)
    crash_in_program(volume, growth_program, f"cp /vmlinuz {volume.staging_path}; sync")
    volume.stage_volume()
    for _ in range(2):
        volume.publish_volume()
    volume.publish_volume("-reader", readonly=True)
    machine.run_script(f"""
        cmp /vmlinuz {volume.path}-reader/vmlinuz
        [[ $(findmnt --noheadings --output FSTYPE,OPTIONS {volume.path}) == {fs_type}*rw,noatime* ]]
        [[ $(touch {volume.path}-reader/file 2>&1) == *Read-only* ]]""")
    with expect_error("ALREADY_EXISTS"):
        volume.publish_volume(readonly=True)
    with expect_error("FAILED_PRECONDITION", "one target"):
        volume.publish_volume("-second", make_capability(fs_type, "SINGLE_NODE_SINGLE_WRITER"))
    volume.unpublish_volume("-reader")

    space, inodes = volume.get_usage()
    assert MIB < space.used <= space.total - space.available < size_bytes and inodes.used > 0
    volume.expand_volume(size_bytes + 32 * MIB)
    assert volume.get_usage()[0].total > space.total + 24 * MIB

    # The parent is still mounted.
    clone = Volume(machine, f"{fs_type}-clone", size_bytes + 64 * MIB, fs_type,
                   volume_content_source={"volume": {"volume_id": volume.name}})
    with expect_error("FAILED_PRECONDITION", f"contains {fs_type}"):
        clone.stage_volume(make_capability("xfs" if fs_type == "ext4" else "ext4"))
    clone.stage_volume()
    clone.publish_volume()
    machine.run_script(f"cmp /vmlinuz {clone.path}/vmlinuz")
    assert clone.get_usage()[0].total > space.total + 48 * MIB
    with expect_error("NOT_FOUND"):
        clone.call("NodeGetVolumeStats", volume_path=volume.path)
    clone.delete_volume()
    for _ in range(2):
        volume.delete_volume()
    machine.run_script(f"[[ $(ls /run/csi/{volume.name}) == staging ]]")


def test_raw_device_grows_and_its_data_is_never_formatted(machine):
    assert machine.node.call("NodeGetInfo").node_id == HOST_NAME
    volume = Volume(machine, "raw", 16 * MIB, "block")
    for _ in range(2):
        volume.stage_volume()
        volume.publish_volume()
    write_command = f"dd if=/dev/urandom of={volume.path} bs=4k count=1 oflag=direct"
    machine.run_script(f"{write_command}; head --bytes 4k {volume.path} > /run/expected")
    volume.expand_volume(24 * MIB)
    assert [usage.total for usage in volume.get_usage()] == [24 * MIB]
    with expect_error("FAILED_PRECONDITION", "read-only flag"):
        volume.publish_volume("-reader", readonly=True)
    with expect_error("FAILED_PRECONDITION", "published at"):
        volume.unstage_volume()
    volume.unpublish_volume()
    volume.unstage_volume()

    with expect_error("FAILED_PRECONDITION", "unknown data"):
        volume.stage_volume(make_capability("ext4"))
    volume.stage_volume()
    volume.publish_volume(readonly=True)
    machine.run_script(f"""
        if {write_command}; then exit 1; fi
        cmp --bytes 4096 /run/expected {volume.path}""")
    volume.delete_volume()


@pytest.mark.parametrize("fs_type", ["ext4", "block"])
def test_fenced_node_gets_the_volume_back_without_an_unstage(machine, fs_type):
    volume = Volume(machine, f"fenced-{fs_type}", 16 * MIB, fs_type)
    volume.stage_volume()
    volume.publish_volume()
    path = volume.path if fs_type == "block" else f"{volume.path}/file"
    read_command = f"dd if={path} bs=4k count=1 iflag=direct"
    machine.run_script(f"dd if=/vmlinuz of={path} bs=4k count=1 conv=fsync")
    machine.controller.call("ControllerUnpublishVolume", volume_id=volume.name, node_id=HOST_NAME)
    machine.run_script(f"while {read_command} of=/dev/null; do sleep 0.5; done")
    with expect_error("NOT_FOUND", "not assigned"):
        volume.stage_volume()

    machine.controller.publish_volume(volume.name, HOST_NAME)
    volume.stage_volume()
    volume.publish_volume()
    machine.run_script(f"{read_command} | cmp --bytes 4096 - /vmlinuz")
    machine.controller.call("ControllerUnpublishVolume", volume_id=volume.name, node_id=HOST_NAME)
    volume.delete_volume()
