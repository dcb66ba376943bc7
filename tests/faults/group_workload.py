"""Takes group snapshots under writes that depend on each other across two hosts."""

import collections
import contextlib
import functools
import itertools
import json
import random
import threading

import nbd

from dependent_writes import WriteChain, check_numbers, connect, read_numbers, write_number
from harness import wait_until
from nemesis import log_event
from promises import Promise, check_promise

GROUP_COUNT_MAX = 2


class GroupWorkload:
    """It has the interface of SnapshotWorkload, and writes only during an operation."""

    written_names = ("group-0", "group-1")  # Each is attached on the host with its index.
    volume_names = (*written_names, "group-detached")

    def __init__(self, cluster, history_path, seed, copy_count):
        self.cluster = cluster
        self.history_path = history_path
        self.generator = random.Random(f"{seed}/groups")
        self.numbers = itertools.count()
        self.groups = {}  # By name: the bounds of the last write, which its first check narrows.
        self.handles = {}  # By host.
        self.operation_lock = threading.Lock()
        self.operation_counts = collections.Counter()
        self.check_count = 0
        self.hosts = range(len(self.written_names))
        self.create_volumes(copy_count)
        self.chain = WriteChain([functools.partial(self.repeat_request, host, write_number)
                                 for host in self.hosts])

    def create_volumes(self, copy_count):
        for name in self.volume_names:
            self.cluster.create_volume(name, "1MiB", stripes=2, reservation_iops=0,
                                       copies=copy_count)

    def repeat_request(self, host, send_request, *arguments):
        """Calls send_request(handle, *arguments) for the volume of `host` until it succeeds."""
        def try_request():
            try:
                if host not in self.handles:
                    self.handles[host] = connect(self.attach_volume(host))
                send_request(self.handles[host], *arguments)
            except nbd.Error:
                self.handles.pop(host, None)
            return host in self.handles
        wait_until(try_request, f"a request to {self.written_names[host]} succeeds")

    def attach_volume(self, host):
        return self.cluster.attach_volume(self.written_names[host], host=host)

    def record_event(self, **fields):
        with self.history_path.open("a") as history:
            print(json.dumps(fields), file=history)

    def query_json(self, *arguments):
        return json.loads(self.cluster.repeat_keel(*arguments, "--json"))

    def run_operations(self, stop_event, interval_seconds):
        while not stop_event.wait(self.generator.expovariate(1 / interval_seconds)):
            with self.operation_lock:
                self.create_group()
                if len(self.groups) > GROUP_COUNT_MAX:
                    self.delete_group(self.generator.choice(list(self.groups)))

    def create_group(self):
        name = str(next(self.numbers))
        log_event("        create_group", name)
        with self.chain.run_in_background():
            number_min = self.chain.acknowledged_number
            result = self.cluster.try_keel("snapshot", "create-group", name, *self.volume_names)
            # The command's outcome may be unknown.
            wait_until(lambda: not any(group["is_pending"] for group in self.list_groups()),
                       f"group {name} is complete or has failed")
            is_complete = any(group["name"] == name and not group["is_pending"]
                              for group in self.list_groups())
            number_max = self.chain.acknowledged_number + 1
        self.record_event(group=name, is_complete=is_complete, number_min=number_min,
                          number_max=number_max, error=result.stderr)
        self.operation_counts["create_group" if is_complete else "fail_group"] += 1
        with check_promise(Promise.GROUPS):
            assert is_complete or result.returncode != 0, f"the confirmed group {name} is absent"
            self.check_membership()
        if is_complete:
            self.groups[name] = number_min, number_max
            self.check_group(name)

    def list_groups(self):
        return self.query_json("snapshot", "list-groups", self.volume_names[0])

    def list_snapshots(self):
        return [snapshot for name in self.volume_names
                for snapshot in self.query_json("snapshot", "list", name)]

    def check_membership(self):
        """A snapshot has a group_id only while all members of its group exist."""
        for snapshot in self.list_snapshots():
            assert "group_id" in snapshot, f"a partial group has left {snapshot}"

    def read_snapshot(self, name):
        def try_read():
            with contextlib.suppress(nbd.Error):
                return read_numbers(self.cluster.attach_volume(name))
        numbers = wait_until(try_read, f"{name} is read")
        self.cluster.repeat_keel("snapshot", "detach", name, "--force",
                                 final_error="is not attached")
        return numbers

    def check_group(self, name):
        numbers = [self.read_snapshot(f"{volume_name}@{name}")
                   for volume_name in self.written_names]
        self.record_event(group=name, numbers=numbers)
        with check_promise(Promise.GROUPS):
            check_numbers(numbers, *self.groups[name])
        self.groups[name] = (max(map(max, numbers)),) * 2
        self.check_count += 1

    def delete_group(self, name):
        self.check_group(name)
        self.cluster.repeat_keel("snapshot", "delete-group", name, final_error="does not exist")
        del self.groups[name]
        self.operation_counts["delete_group"] += 1

    def check_copies(self):
        for name in self.groups:
            self.check_group(name)

    def has_predecessor(self):
        return False

    def get_store_generations(self):
        return {store["heartbeat"]["store_id"]: store["heartbeat"]["generation"]
                for node in self.query_json("node", "list") for store in node["stores"]}

    def wait_until_readers_are_deleted(self):
        """A restore without logs finds the members of a just detached snapshot as orphans.

        The answer to a store's next recorded heartbeat has the current member list and the
        generation after that. `reconciled_revision` stays if the store's members do not change.
        """
        initial_generations = self.get_store_generations()
        wait_until(lambda: all(generation >= initial_generations.get(store_id, 0) + 2
                               for store_id, generation in self.get_store_generations().items()),
                   "every store has the current member list")

    @contextlib.contextmanager
    def suspend_for_restore(self):
        """Yields the number of attached volumes. The backup has no group."""
        with self.operation_lock:
            self.wait_until_readers_are_deleted()
            yield len([self.attach_volume(host) for host in self.hosts])
            with check_promise(Promise.GROUPS):
                assert not self.list_groups(), "the restore has a group that the backup lacks"
            self.groups.clear()
            for snapshot in self.list_snapshots():
                self.cluster.repeat_keel("snapshot", "delete", snapshot["volume_name"],
                                         snapshot["name"], final_error="does not exist")
