"""A minimal Debian machine under QEMU. It has no network device."""

import base64
import contextlib
import fcntl
import json
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from harness import KEEL_BINARY, run_command

REPOSITORY = Path(__file__).parents[3]
PACKAGE_DIRECTORY = REPOSITORY / "build-package"
IMAGE_DIRECTORY = KEEL_BINARY.parents[1] / "guest"
IMAGE_SIZE = "2G"
# Emulation also works where KVM is absent, or cannot run Debian's kernel. With a thread for each
# vCPU, the kernel can hang while it patches its own code: see journal/installation.md.
ACCELERATOR = "tcg,thread=single"
# The guest's daemons have timeouts of seconds, so its clock must not depend on the host's load.
# With -icount, each instruction advances the clock by 2 ns, and only idle time is real time. The
# CPU flags speed up AES-XTS and CRC32C. See journal/bugs/guest-cluster-times-out.md.
CLUSTER_CPU_ARGUMENTS = ("-icount", "shift=1", "-smp", "1",
                         "-cpu", "qemu64,+ssse3,+sse4.1,+sse4.2,+aes,+pclmulqdq")
# With zstd, the initial RAM disk takes less time to create and to unpack.
TOOL_PACKAGES = ("curl, dbus, e2fsprogs, etcd-server, linux-image-cloud-amd64, man-db, "
                 "nbd-client, nvme-cli, postgresql, qemu-guest-agent, qemu-utils, systemd-sysv, "
                 "udev, zstd")
# These shorten an emulated run: see journal/installation.md. With random addresses, QEMU translates
# the libraries again for each process. Any other clock than the TSC is an emulated device.
# The kernel's check of its timer panics if the host withholds the CPU at that moment.
KERNEL_ARGUMENTS = ("root=/dev/vda rw console=ttyS0 quiet panic=-1 mitigations=off norandmaps "
                    "tsc=reliable clocksource=tsc cryptomgr.notests init_on_alloc=0 "
                    "no_timer_check")


def get_package_path(name):
    path, = PACKAGE_DIRECTORY.glob(f"{name}_*.deb")
    return path


def build_image():
    """Builds IMAGE_DIRECTORY, with Keel's dependencies but without Keel."""
    dependencies = (run_command("dpkg-deb", "--field", get_package_path(name), "Depends").stdout
                    for name in ("keel", "keel-csi"))
    relations = ",".join([TOOL_PACKAGES, *dependencies]).split(",")
    bootstrap_image(IMAGE_DIRECTORY, ",".join(relation.split()[0] for relation in relations))


def bootstrap_image(directory, package_list):
    """Writes root.raw, vmlinuz and initrd.img, unless `directory` has them for these packages."""
    stamp_path = directory / "packages"
    directory.mkdir(exist_ok=True)
    # Each parallel worker calls this, and must not rewrite an image that another one has booted.
    with open(directory / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if stamp_path.exists() and stamp_path.read_text() == package_list:
            return
        stamp_path.unlink(missing_ok=True)
        write_image(directory, package_list)
        stamp_path.write_text(package_list)


def write_image(directory, package_list):
    with tempfile.TemporaryDirectory() as root:
        os.chmod(root, 0o755)
        subprocess.run(
            ["mmdebstrap", "--variant=apt", f"--include={package_list}",
             "--dpkgopt=force-unsafe-io", "bookworm", root], stdin=subprocess.DEVNULL, check=True)
        # Emulated, an update of the index takes longer than the rest of an installation.
        Path(root, "var/lib/man-db/auto-update").unlink(missing_ok=True)
        run_command("cp", f"{root}/vmlinuz", f"{root}/initrd.img", directory)
        run_command("mkfs.ext4", "-qF", "-d", root, directory / "root.raw", IMAGE_SIZE)


class Guest:
    """Runs commands through the QEMU guest agent. Only the test's timeout bounds them."""

    def __init__(self, connection):
        self.stream = connection.makefile("rw")

    def call_agent(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.stream,
              flush=True)
        reply = json.loads(self.stream.readline())
        assert "return" in reply, reply
        return reply["return"]

    def start_script(self, script):
        """Returns the pid of a bash process that exits at the first failed command."""
        return self.call_agent("guest-exec", path="/bin/bash", arg=["-exuco", "pipefail", script],
                               **{"capture-output": True})["pid"]

    def wait_for_script(self, pid):
        """Returns the standard output."""
        while not (status := self.call_agent("guest-exec-status", pid=pid))["exited"]:
            time.sleep(0.5)  # The agent logs each call, which takes emulated CPU time.
        output, errors = (base64.b64decode(status.get(key, "")).decode(errors="replace")
                          for key in ("out-data", "err-data"))
        assert status.get("exitcode") == 0, f"{output}\n{errors[-5000:]}"
        return output

    def run_script(self, script):
        return self.wait_for_script(self.start_script(script))


def start_qemu(command, sockets):
    """Passes `sockets` to QEMU and closes them.

    With sched_autogroup, Linux divides a CPU among sessions. In the caller's session, QEMU would
    share one weight with every compiler and test of .ci/run.
    """
    process = subprocess.Popen(command, pass_fds=[item.fileno() for item in sockets],
                               start_new_session=True)
    for item in sockets:
        item.close()
    return process


@contextlib.contextmanager
def run_guest(root_options, image_paths, console_path):
    """Boots from the -blockdev with `root_options`. The images are /dev/vdb and so on."""
    host_socket, qemu_socket = socket.socketpair()
    command = [
        "qemu-system-x86_64", "-accel", ACCELERATOR, *CLUSTER_CPU_ARGUMENTS, "-m", "2G",
        "-nodefaults", "-display", "none", "-no-reboot",
        "-kernel", IMAGE_DIRECTORY / "vmlinuz", "-initrd", IMAGE_DIRECTORY / "initrd.img",
        "-append", f"{KERNEL_ARGUMENTS} systemd.mask=etcd.service "
                   "systemd.mask=e2scrub_reap.service systemd.mask=postgresql@15-main.service",
        "-serial", f"file:{console_path}",
        "-chardev", f"socket,id=agent,fd={qemu_socket.fileno()}", "-device", "virtio-serial",
        "-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0",
        "-blockdev", f"node-name=root,{root_options}",
        "-device", "virtio-blk,drive=root,physical_block_size=4096"]
    for index, path in enumerate(image_paths):
        command += ["-blockdev",
                    f"driver=file,node-name=image{index},filename={path},cache.no-flush=on",
                    "-device", f"virtio-blk,drive=image{index}"]
    with host_socket, start_qemu(command, [qemu_socket]) as qemu:
        try:
            guest = Guest(host_socket)
            guest.run_script("systemctl is-system-running --wait")
            yield guest
            guest.start_script("sleep 1; systemctl poweroff")
            assert qemu.wait() == 0
        finally:
            qemu.kill()
