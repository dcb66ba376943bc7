"""The agent restarts without systemd while QEMU has stopped its guest. qtest is the driver."""

import json
import socket
import tempfile
import time

import pytest

from harness import MIB, TIMEOUT_SECONDS, wait_until

BAR_ADDRESS, RING_ADDRESS = 0xE0000000, 0x100000
RESIZE_TIMEOUT_SECONDS = 5


class StaleCapacityError(Exception):
    pass


class StoppableGuest:
    """A QEMU whose vhost-user-blk device has one running queue."""

    def __init__(self, directory, socket_path, start_process):
        with open(f"{directory}/firmware", "wb") as firmware:
            firmware.write(b"\xfa\xf4\xeb\xfd" * 16384)  # cli; hlt; jmp to the hlt.
        listeners = [socket.create_server(f"{directory}/{name}", family=socket.AF_UNIX)
                     for name in ("qtest", "qmp")]
        start_process(
            "qemu-system-x86_64", "-accel", "tcg", "-bios", firmware.name, "-nodefaults",
            "-display", "none", "-m", "64M", "-qtest", f"unix:{directory}/qtest",
            "-qtest-log", "/dev/null", "-qmp", f"unix:{directory}/qmp",
            "-object", "memory-backend-memfd,id=memory,size=64M,share=on",
            "-machine", "memory-backend=memory",
            "-chardev", f"socket,id=disk,path={socket_path},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=disk,addr=4,num-queues=1")
        for listener in listeners:
            listener.settimeout(TIMEOUT_SECONDS)
        self.qtest, self.qmp = [listener.accept()[0].makefile("rw") for listener in listeners]
        self.call_qmp("qmp_capabilities")
        for offset, value in (0x20, BAR_ADDRESS), (0x24, 0), (0x04, 7):
            self.call_qtest("outl", 0xCF8, 0x80002000 + offset)
            self.call_qtest("outl", 0xCFC, value)
        # The fields of virtio_pci_common_cfg: VIRTIO_F_VERSION_1, the ring, and DRIVER_OK.
        for width, offset, value in (
                ("b", 0x14, 3), ("l", 0x08, 1), ("l", 0x0C, 1), ("b", 0x14, 11),
                ("l", 0x20, RING_ADDRESS), ("l", 0x28, RING_ADDRESS + 0x1000),
                ("l", 0x30, RING_ADDRESS + 0x2000), ("w", 0x1C, 1), ("b", 0x14, 15)):
            self.call_qtest(f"write{width}", BAR_ADDRESS + offset, value)

    def call_qmp(self, command):
        print(json.dumps({"execute": command}), file=self.qmp, flush=True)
        while "return" not in (reply := json.loads(self.qmp.readline())):
            assert "error" not in reply

    def call_qtest(self, *words):
        print(*words, file=self.qtest, flush=True)
        reply = self.qtest.readline().split()
        assert reply[0] == "OK"
        return reply[-1]

    def read_size_bytes(self):
        return int(self.call_qtest("readl", BAR_ADDRESS + 0x2000), 16) * 512


@pytest.mark.xfail(reason="QEMU 7.2 gives the new connection no back-end channel",
                   raises=StaleCapacityError, strict=False)
def test_guest_that_was_stopped_during_a_restart_sees_a_resize(cluster, start_process, exit_stack):
    cluster.create_volume("disk", "4MiB")
    directory = exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
    guest = StoppableGuest(directory, cluster.attach_volume("disk", "--vhost"), start_process)
    cluster.run_keel("volume", "resize", "disk", "--size=8MiB")
    wait_until(lambda: guest.read_size_bytes() == 8 * MIB, "the guest sees the first resize")

    guest.call_qmp("stop")
    cluster.reconfigure_process("agent")
    cluster.attach_volume("disk", "--vhost")
    wait_until(lambda: cluster.list_attachments()[0]["connection_count"], "QEMU has reconnected")
    guest.call_qmp("cont")
    cluster.run_keel("volume", "resize", "disk", "--size=12MiB")
    deadline = time.monotonic() + RESIZE_TIMEOUT_SECONDS
    while guest.read_size_bytes() != 12 * MIB:
        if time.monotonic() > deadline:
            raise StaleCapacityError
        time.sleep(0.05)
