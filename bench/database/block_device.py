"""Turns an NBD export into a block device on a machine without the nbd module. It needs root."""

import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def open_block_device(uri: str) -> Iterator[str]:
    """Yields the path of a loop device on a file of nbdfuse."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="keel-fuse-")))
        export, ready_file = directory / "mount/disk", directory / "pid"
        export.parent.mkdir()
        # In a session of its own, it outlives Ctrl-C until the file system above it is unmounted.
        nbdfuse = stack.enter_context(subprocess.Popen(
            ["nbdfuse", "--pidfile", ready_file, export, uri], start_new_session=True))
        while not ready_file.exists():
            if nbdfuse.poll() is not None:
                raise subprocess.CalledProcessError(nbdfuse.returncode, nbdfuse.args)
            time.sleep(0.05)
        stack.callback(subprocess.check_call, ["umount", "--lazy", export.parent])
        device = subprocess.check_output(
            ["losetup", "--find", "--show", "--direct-io=on", export], text=True).strip()
        stack.callback(subprocess.check_call, ["losetup", "--detach", device])
        yield device


@contextlib.contextmanager
def mount_device(device: str, mount_point: Path) -> Iterator[None]:
    mount_point.mkdir(exist_ok=True)
    subprocess.check_call(["mount", device, mount_point])
    try:
        yield
    finally:
        subprocess.check_call(["umount", mount_point])


def check_file_system(device: str) -> None:
    """Checks an unmounted ext4 file system as it is on the volume, without the page cache."""
    subprocess.check_call(["blockdev", "--flushbufs", device])
    subprocess.check_call(["e2fsck", "-f", "-n", device], stdout=2)
