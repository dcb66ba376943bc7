"""A Debian guest with fio and PostgreSQL, whose disks are vhost-user-blk devices."""

import contextlib
import json
import socket

from guest import ACCELERATOR, KERNEL_ARGUMENTS, Guest, bootstrap_image, start_qemu
from harness import KEEL_BINARY, wait_until

IMAGE_DIRECTORY = KEEL_BINARY.parents[1] / "database-guest"
PACKAGES = "e2fsprogs,fio,linux-image-cloud-amd64,postgresql,qemu-guest-agent,zstd"
# With a multiple of 256 KiB, QEMU 7.2 loses writes of an emulated CPU in a live migration. See
# journal/vhost.md.
MEMORY_SIZE = f"{512 * 1024 + 8}K"


def build_image():
    bootstrap_image(IMAGE_DIRECTORY, PACKAGES)


def format_kernel_arguments(init_script):
    """The guest has no systemd, which takes long to start when it is emulated."""
    return f'{KERNEL_ARGUMENTS} init=/bin/bash -- -c "{init_script}"'


class VirtualMachine(Guest):
    """One QEMU process."""

    def __init__(self, process, agent_connection, monitor_connection):
        super().__init__(agent_connection)
        self.process = process
        self.monitor = monitor_connection.makefile("rw")
        self.call_monitor("qmp_capabilities")

    def call_monitor(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor,
              flush=True)
        while not {"return", "error"} & (reply := json.loads(self.monitor.readline())).keys():
            pass  # The line is the greeting or an event.
        assert "return" in reply, reply
        return reply["return"]

    def wait_for_migration(self):
        def is_complete():
            migration = self.call_monitor("query-migrate")
            assert migration.get("status") != "failed", migration
            return migration.get("status") == "completed"
        wait_until(is_complete, "the migration is complete")

    def kill(self):
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def run_virtual_machine(socket_paths, console_path, *qemu_arguments):
    """Boots from the first socket. The others are /dev/vdb and so on."""
    (agent, qemu_agent), (monitor, qemu_monitor) = socket.socketpair(), socket.socketpair()
    init_script = ("mkdir -m 1777 /dev/shm; modprobe virtio_console; "
                   "while true; do qemu-ga --path /dev/vport*p1; done")
    command = [
        "qemu-system-x86_64", "-accel", ACCELERATOR, "-smp", "2", "-m", MEMORY_SIZE,
        "-object", f"memory-backend-memfd,id=memory,size={MEMORY_SIZE},share=on",
        "-machine", "memory-backend=memory", "-nodefaults", "-display", "none", "-no-reboot",
        "-kernel", IMAGE_DIRECTORY / "vmlinuz", "-initrd", IMAGE_DIRECTORY / "initrd.img",
        "-append", format_kernel_arguments(init_script),
        "-chardev", f"file,id=console,path={console_path},append=on", "-serial", "chardev:console",
        "-chardev", f"socket,id=agent,fd={qemu_agent.fileno()}", "-device", "virtio-serial",
        "-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0",
        "-chardev", f"socket,id=monitor,fd={qemu_monitor.fileno()}", "-mon", "monitor,mode=control",
        *qemu_arguments]
    for index, path in enumerate(socket_paths):
        command += ["-chardev", f"socket,id=disk{index},path={path},reconnect=1",
                    "-device", f"vhost-user-blk-pci,chardev=disk{index}"]
    with agent, monitor, start_qemu(command, [qemu_agent, qemu_monitor]) as process:
        try:
            yield VirtualMachine(process, agent, monitor)
        finally:
            process.kill()
