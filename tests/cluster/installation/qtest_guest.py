"""A QEMU whose vhost-user-blk device has one running queue. qtest is the driver."""

import json
import socket
import struct
import tempfile

from harness import TIMEOUT_SECONDS, wait_until

BAR_ADDRESS, RING_ADDRESS = 0xE0000000, 0x100000
AVAILABLE_ADDRESS, USED_ADDRESS, HEADER_ADDRESS, BUFFER_ADDRESS = (
    RING_ADDRESS + 0x1000 * index for index in range(1, 5))
BLOCK_BYTES = 4096


class QtestGuest:
    """It has one request at a time, for the volume's first block."""

    def __init__(self, socket_path, start_process, exit_stack, is_incoming=False):
        directory = exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
        with open(f"{directory}/firmware", "wb") as firmware:
            firmware.write(b"\xfa\xf4\xeb\xfd" * 16384)  # cli; hlt; jmp to the hlt.
        listeners = [socket.create_server(f"{directory}/{name}", family=socket.AF_UNIX)
                     for name in ("qtest", "qmp")]
        self.migration_uri = f"unix:{directory}/migration"
        self.process = start_process(
            "qemu-system-x86_64", "-accel", "tcg", "-bios", firmware.name, "-nodefaults",
            "-display", "none", "-m", "64M", "-qtest", f"unix:{directory}/qtest",
            "-qtest-log", "/dev/null", "-qmp", f"unix:{directory}/qmp",
            "-object", "memory-backend-memfd,id=memory,size=64M,share=on",
            "-machine", "memory-backend=memory",
            "-chardev", f"socket,id=disk,path={socket_path},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=disk,addr=4,num-queues=1",
            *["-incoming", "defer"] * is_incoming, start_new_session=True)
        for listener in listeners:
            listener.settimeout(TIMEOUT_SECONDS)
        self.qtest, self.qmp = [listener.accept()[0].makefile("rw") for listener in listeners]
        self.call_qmp("qmp_capabilities")
        if is_incoming:
            self.call_qmp("migrate-incoming", uri=self.migration_uri)
        else:
            self.start_device()

    def start_device(self):
        for offset, value in (0x20, BAR_ADDRESS), (0x24, 0), (0x04, 7):
            self.call_qtest("outl", 0xCF8, 0x80002000 + offset)
            self.call_qtest("outl", 0xCFC, value)
        # The fields of virtio_pci_common_cfg: VIRTIO_F_VERSION_1, the ring, and DRIVER_OK.
        for width, offset, value in (
                ("b", 0x14, 3), ("l", 0x08, 1), ("l", 0x0C, 1), ("b", 0x14, 11),
                ("l", 0x20, RING_ADDRESS), ("l", 0x28, AVAILABLE_ADDRESS),
                ("l", 0x30, USED_ADDRESS), ("w", 0x1C, 1), ("b", 0x14, 15)):
            self.call_qtest(f"write{width}", BAR_ADDRESS + offset, value)

    def call_qmp(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.qmp, flush=True)
        while "return" not in (reply := json.loads(self.qmp.readline())):
            assert "error" not in reply
        return reply["return"]

    def call_qtest(self, *words):
        print(*words, file=self.qtest, flush=True)
        reply = self.qtest.readline().split()
        assert reply[0] == "OK"
        return reply[-1]

    def read_integer(self, width, address):
        return int(self.call_qtest(f"read{width}", address), 16)

    def read_size_bytes(self):
        return self.read_integer("l", BAR_ADDRESS + 0x2000) * 512

    def fill_buffer(self, value):
        self.call_qtest("memset", BUFFER_ADDRESS, BLOCK_BYTES, value)

    def submit_request(self, is_write):
        """Every entry of the available ring is zero, and so names this chain."""
        chain = struct.pack("<" + "QIHH" * 3, HEADER_ADDRESS, 16, 1, 1,
                            BUFFER_ADDRESS, BLOCK_BYTES, 1 if is_write else 3, 2,
                            HEADER_ADDRESS + 16, 1, 2, 0)
        self.call_qtest("write", RING_ADDRESS, len(chain), "0x" + chain.hex())
        self.call_qtest("writel", HEADER_ADDRESS, int(is_write))
        self.call_qtest("writew", AVAILABLE_ADDRESS + 2,
                        self.read_integer("w", AVAILABLE_ADDRESS + 2) + 1)
        self.call_qtest("writew", BAR_ADDRESS + 0x3000, 0)

    def wait_for_request(self):
        wait_until(lambda: self.read_integer("w", USED_ADDRESS + 2)
                   == self.read_integer("w", AVAILABLE_ADDRESS + 2), "the request has completed")
        assert self.read_integer("b", HEADER_ADDRESS + 16) == 0

    def write_block(self, value):
        self.fill_buffer(value)
        self.submit_request(is_write=True)
        self.wait_for_request()

    def start_migration(self, destination, bytes_per_second=1 << 32):
        self.call_qmp("migrate-set-parameters", **{"max-bandwidth": bytes_per_second})
        self.call_qmp("migrate", uri=destination.migration_uri)

    def finish_migration(self, destination):
        self.call_qmp("migrate-set-parameters", **{"max-bandwidth": 1 << 32})
        wait_until(lambda: self.call_qmp("query-migrate")["status"] == "completed",
                   "the migration has completed")
        wait_until(lambda: destination.call_qmp("query-status")["running"], "the destination runs")

    def kill_process(self):
        self.process.kill()
        self.process.wait()
