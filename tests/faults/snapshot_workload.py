"""Takes, reads and deletes snapshots of a recorded volume, and changes their clones."""

import collections
import contextlib
import dataclasses
import itertools
import json
import random
import subprocess
import threading

from harness import KIB, TIMEOUT_SECONDS, wait_until
from nemesis import log_event
from promises import Promise, Violation
from workload import run_recorder_command

COPY_COUNT_MAX = 6


@dataclasses.dataclass(eq=False)
class Copy:
    """A snapshot or a clone."""
    name: str
    host: int
    # None for a snapshot of the recorded volume until the history's checker has its contents.
    expected_data: bytearray | None
    snapshot_id: int | None
    precedes_rollback: bool = False
    tenant: str = "default"

    @property
    def kind(self):
        return "snapshot" if "@" in self.name else "volume"


class SnapshotWorkload:
    """Each operation repeats its commands until they succeed, so it outlasts any fault."""

    contents_promise = Promise.COPIES

    def __init__(self, cluster, volume, seed):
        self.cluster = cluster
        self.volume = volume
        self.generator = random.Random(f"{seed}/{volume.name}")
        self.numbers = itertools.count()
        self.copies = []
        self.operation_lock = threading.Lock()
        self.operation_counts = collections.Counter()
        self.check_count = 0

    def run_operations(self, stop_event, interval_seconds):
        while not stop_event.wait(self.generator.expovariate(1 / interval_seconds)):
            with self.operation_lock:
                self.run_operation()

    @contextlib.contextmanager
    def suspend_for_restore(self):
        """Yields the clone count. The backup lacks them, and each snapshot's name and size."""
        with self.operation_lock:
            self.check_copies()  # Attaches the clones, whose holders then claim them.
            yield sum(copy.kind == "volume" for copy in self.copies)
            for snapshot in [copy for copy in self.copies if copy.kind == "snapshot"]:
                self.detach_copy(snapshot)
                volume = json.loads(self.cluster.repeat_keel(
                    "volume", "show", snapshot.name.split("@")[0], "--json"))
                snapshot.name = f"{volume['name']}@restored-{snapshot.snapshot_id}"
                # A predecessor keeps the size that the volume had at the rollback.
                owner = volume if not snapshot.precedes_rollback else json.loads(
                    self.cluster.repeat_keel("snapshot", "show", snapshot.name, "--json"))
                snapshot.expected_data = snapshot.expected_data.ljust(owner["size_bytes"], b"\0")

    def has_predecessor(self):
        """No holder claims a predecessor, so only the effect log restores its snapshots."""
        return any(copy.precedes_rollback for copy in self.copies)

    def run_operation(self):
        copy = self.generator.choice([None, None, *self.copies])
        if len(self.copies) >= COPY_COUNT_MAX:
            operation, copy = self.delete_copy, self.generator.choice(self.copies)
        elif not copy:
            operation = self.snapshot_volume
        elif copy.kind == "snapshot":
            operation = self.generator.choice(
                [self.check_copy, self.clone_snapshot, self.clone_snapshot, self.detach_copy])
        else:
            operation = self.generator.choice(
                [self.check_copy, self.write_clone, self.write_clone, self.grow_clone,
                 self.snapshot_clone, self.roll_back_clone, self.rename_clone, self.detach_copy])
        log_event("       ", operation.__name__, (copy or self.volume).name)
        operation(copy or self.volume)
        self.operation_counts[operation.__name__] += 1

    def add_copy(self, name, expected_data, snapshot_id=None):
        self.copies.append(Copy(name, self.generator.randrange(2), expected_data, snapshot_id))

    def create_snapshot(self, name):
        """Returns its id."""
        def try_creation():
            self.cluster.try_keel("snapshot", "create", name)
            output = self.cluster.try_keel("snapshot", "show", name, "--json").stdout
            snapshot = output and json.loads(output)
            return snapshot and not snapshot["is_pending"] and snapshot["snapshot_id"]
        return wait_until(try_creation, f"{name} is taken")

    def snapshot_volume(self, volume):
        name = f"{volume.name}@{next(self.numbers)}"
        run_recorder_command([volume], f"snapshotting {name}")
        self.add_copy(name, None, self.create_snapshot(name))
        run_recorder_command([volume], f"snapshotted {name}")

    def snapshot_clone(self, clone):
        name = f"{clone.name}@{next(self.numbers)}"
        self.add_copy(name, clone.expected_data.copy(), self.create_snapshot(name))

    def clone_snapshot(self, snapshot):
        name = f"{self.volume.name}-clone-{next(self.numbers)}"
        self.cluster.repeat_keel("volume", "clone", snapshot.name, name, "--reservation-iops=100",
                                 final_error="already exists")
        if snapshot.expected_data is None:
            self.check_copy(snapshot)
        self.add_copy(name, snapshot.expected_data.copy())

    def write_clone(self, clone):
        commands = []
        for _ in range(10):
            byte_count = self.generator.choice([512, 4 * KIB, 200 * KIB])
            offset = self.generator.randrange(0, len(clone.expected_data) - byte_count, 512)
            value = self.generator.choice([0, self.generator.randrange(256)])
            clone.expected_data[offset:offset + byte_count] = bytes([value]) * byte_count
            commands += ["-c", f"write {f'-P {value}' if value else '-z -u'} {offset} {byte_count}"]
        self.run_client(clone, lambda uri: ["qemu-io", "-f", "raw", "-d", "unmap", *commands, uri])

    def grow_clone(self, clone):
        clone.expected_data += bytes(self.generator.choice([512, 68 * KIB]))
        self.cluster.repeat_keel("volume", "resize", clone.name, "--wait=30",
                                 f"--size={len(clone.expected_data)}")

    def list_snapshots(self, volume):
        return [copy for copy in self.copies if copy.name.startswith(f"{volume.name}@")]

    def roll_back_clone(self, clone):
        if not self.list_snapshots(clone):
            self.snapshot_clone(clone)
            self.write_clone(clone)
        snapshot = self.generator.choice(self.list_snapshots(clone))
        self.detach_copy(clone)
        self.cluster.repeat_keel("volume", "rollback", snapshot.name)
        clone.expected_data = snapshot.expected_data.ljust(len(clone.expected_data), b"\0")
        for kept_snapshot in self.list_snapshots(clone):
            kept_snapshot.precedes_rollback = True

    def rename_clone(self, clone):
        copies = [clone, *self.list_snapshots(clone)]
        for copy in copies:
            self.detach_copy(copy)
        name, new_name = clone.name, f"{self.volume.name}-clone-{next(self.numbers)}"
        self.cluster.repeat_keel("volume", "rename", name, new_name, final_error="does not exist")
        for copy in copies:
            copy.name = new_name + copy.name.removeprefix(name)

    def detach_copy(self, copy):
        self.cluster.repeat_keel(copy.kind, "detach", copy.name, f"--tenant={copy.tenant}",
                                 host=copy.host, final_error="is not attached")

    def delete_copy(self, copy):
        for snapshot in self.list_snapshots(copy):
            self.delete_copy(snapshot)
        self.check_copy(copy)
        self.detach_copy(copy)
        self.cluster.repeat_keel(copy.kind, "delete", copy.name, f"--tenant={copy.tenant}",
                                 final_error="does not exist")
        self.copies.remove(copy)

    def run_client(self, copy, format_command):
        """Attaches `copy`, and returns the output of an NBD client's first successful run.

        The client may fail only if a fault has closed its connection.
        """
        def try_client():
            may_be_disconnected = self.cluster.watch_disconnects()
            uri = self.cluster.attach_volume(copy.name, host=copy.host, tenant=copy.tenant)
            result = subprocess.run(format_command(uri), capture_output=True,
                                    timeout=TIMEOUT_SECONDS)
            if result.returncode != 0:
                log_event("        client of", copy.name, "failed:", result.stderr[:200])
                if not may_be_disconnected():
                    raise Violation(Promise.NO_ERRORS,
                                    f"a client of {copy.name} failed: {result.stderr[:200]}")
            return result.returncode == 0 and result
        return wait_until(try_client, f"a client of {copy.name} succeeds").stdout

    def check_copy(self, copy):
        data = self.run_client(copy, lambda uri: ["nbdcopy", uri, "-"])
        image_path = self.cluster.directory.parent / f"{copy.name}.img"
        if copy.expected_data is None:
            copy.expected_data = bytearray(data)
            image_path.write_bytes(data)
            run_recorder_command([self.volume], f"contents {copy.name} {image_path}")
            image_path.unlink()
        if data != copy.expected_data:
            image_path.write_bytes(data)
            image_path.with_suffix(".expected").write_bytes(copy.expected_data)
            raise Violation(self.contents_promise,
                            f"{copy.name} has wrong contents; see {image_path}")
        self.check_count += 1

    def check_copies(self):
        for copy in self.copies:
            self.check_copy(copy)
