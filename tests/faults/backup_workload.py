"""Backs up and restores a group of clones of an image, while daemons and the S3 server fail."""

import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

import nbd

from dependent_writes import NUMBER_FORMAT, SLOT_OFFSETS, check_numbers, connect
from group_workload import GroupWorkload
from harness import KEEL_BINARY, KIB, MIB, format_flags, wait_until
from nemesis import log_event
from promises import Promise, check_promise

sys.path.append(str(Path(__file__).parents[2] / "bench"))
from object_storage.backup_daemon import run_backup_daemon  # noqa: E402
from object_storage.s3_server import S3Server  # noqa: E402

BACKUP_COUNT_MAX = 3
CHAIN_BYTES = SLOT_OFFSETS.stop  # The data behind the chain changes only between backups.
VOLUME_BYTES = 20 * MIB  # Three packs.
# A full backup or a restore takes about a second, so that faults interrupt it.
DAEMON_SETTINGS = {"bandwidth": "24MiB/s", "transfers_per_job": 2, "scan_interval": "1s"}


class BackupWorkload(GroupWorkload):
    written_names = volume_names = ("backup-0", "backup-1")

    def __init__(self, cluster, options, exit_stack, counts):
        """Adds the counts of Promise.BACKUPS to `counts`."""
        super().__init__(cluster, options.directory / "backups.history", options.seed,
                         options.copies)
        self.counts = counts
        self.backups = {}  # By backup_id: the bounds of the last write, and each volume's data.
        self.server = exit_stack.enter_context(S3Server(options.directory / "s3"))
        self.daemons = {
            name: exit_stack.enter_context(run_backup_daemon(
                KEEL_BINARY, cluster.directory, self.server, name, **DAEMON_SETTINGS))
            for name in ("backup-a", "backup-b")}
        exit_stack.callback(lambda: [self.kill_daemon(name) for name in self.daemons])

    def create_volumes(self, copy_count):
        image_data = self.generator.randbytes(VOLUME_BYTES)
        image_path = self.history_path.with_name("image.raw")
        image_path.write_bytes(image_data)
        self.cluster.create_volume("golden", VOLUME_BYTES, copies=copy_count)
        self.cluster.repeat_keel("volume", "assign", "golden", "agent")
        self.cluster.run_keel("volume", "import", "golden", image_path)
        self.cluster.run_keel("snapshot", "create", "golden@v1")
        flags = format_flags({"stripes": 2, "copies": copy_count})
        self.cluster.run_keel("image", "publish", "golden@v1", "image", *flags)
        for name in self.volume_names:
            self.cluster.repeat_keel("volume", "clone", "image", name, "--reservation-iops=0",
                                     *flags)
        self.data = [bytearray(image_data) for _ in self.hosts]

    def run_operations(self, stop_event, interval_seconds):
        while not stop_event.wait(self.generator.expovariate(1 / interval_seconds)):
            with self.operation_lock, check_promise(Promise.BACKUPS):
                self.change_data()
                self.create_backup()
                if len(self.backups) > BACKUP_COUNT_MAX:
                    self.delete_backup(self.generator.choice(list(self.backups)))
                if self.backups and self.generator.random() < 0.7:
                    self.check_backup(self.generator.choice(list(self.backups)))

    def change_data(self):
        for host in self.generator.choices(self.hosts, k=8):
            byte_count = self.generator.choice([700, 4 * KIB, 100 * KIB, 3 * MIB])
            offset = self.generator.randrange(CHAIN_BYTES, VOLUME_BYTES - byte_count)
            if self.generator.random() < 0.3:
                data = bytes(byte_count)
                self.repeat_request(host, nbd.NBD.zero, byte_count, offset)
            else:
                data = self.generator.randbytes(byte_count)
                self.repeat_request(host, nbd.NBD.pwrite, data, offset)
            self.data[host][offset:offset + byte_count] = data

    def kill_daemon(self, name):
        self.daemons[name].kill()
        self.daemons[name].wait()

    def restart_daemon(self, name):
        assert self.daemons[name].poll() is None, f"{name} has exited by itself"
        self.kill_daemon(name)
        with (self.cluster.directory / name / "log").open("a") as log:
            self.daemons[name] = subprocess.Popen(self.daemons[name].args, stderr=log)

    def restart_server(self):
        self.server.kill_server()
        self.server.start_server()

    def list_unfinished_jobs(self):
        return [job for job in self.query_json("backup", "jobs")
                if job["state"] in ("queued", "running")]

    def finish_jobs(self):
        """Injects a fault into about half of the jobs, and returns when all have ended."""
        time.sleep(self.generator.choice([0, 0.1, 0.5]))
        fault = self.generator.choice(["kill_daemon", "pause_daemon", "kill_server", *[None] * 3])
        name = next((job.get("daemon_name") for job in self.list_unfinished_jobs()), None)
        with contextlib.ExitStack() as stack:
            if fault and name:
                log_event("        ", fault, name)
                self.counts["backup_fault_count"] += 1
                if fault == "kill_daemon":
                    self.restart_daemon(name)
                elif fault == "kill_server":
                    self.restart_server()
                else:
                    # It resumes its attempt after the other daemon has finished the job.
                    self.daemons[name].send_signal(signal.SIGSTOP)
                    stack.callback(self.daemons[name].send_signal, signal.SIGCONT)
            wait_until(lambda: not self.list_unfinished_jobs(), "every backup job has ended")

    def list_complete_ids(self):
        return {backup["backup_id"] for backup in self.query_json("backup", "list")
                if backup["state"] == "complete"}

    def create_backup(self):
        log_event("        create_backup")
        with self.chain.run_in_background():
            number_min = self.chain.acknowledged_number
            result = self.cluster.try_keel("backup", "create", *self.volume_names, "--no-wait")
            self.finish_jobs()
            number_max = self.chain.acknowledged_number + 1
        complete_ids = self.list_complete_ids()
        new_ids = complete_ids - self.backups.keys()
        self.record_event(backup_ids=sorted(new_ids), number_min=number_min, number_max=number_max,
                          error=result.stderr)
        self.operation_counts["create_backup" if new_ids else "fail_backup"] += 1
        assert self.backups.keys() <= complete_ids, f"only {complete_ids} are still complete"
        for backup_id in new_ids:
            self.backups[backup_id] = number_min, number_max, list(map(bytes, self.data))

    def read_and_delete_volume(self, name):
        def try_read():
            with contextlib.suppress(nbd.Error):
                handle = connect(self.cluster.attach_volume(name))
                return b"".join(handle.pread(MIB, offset) for offset in range(0, VOLUME_BYTES, MIB))
        data = wait_until(try_read, f"{name} is read")
        self.cluster.repeat_keel("volume", "detach", name, "--force", final_error="is not attached")
        self.cluster.repeat_keel("volume", "delete", name, final_error="does not exist")
        return data

    def check_backup(self, backup_id, injects_fault=True):
        log_event("        restore_backup", backup_id)
        names = [f"from-backup-{next(self.numbers)}" for _ in self.hosts]
        self.cluster.repeat_keel("backup", "restore", backup_id, *names, "--no-wait",
                                 final_error="already exists")
        if injects_fault:
            self.finish_jobs()
        wait_until(lambda: not self.list_unfinished_jobs(), "the restore has ended")
        job, = [job for job in self.query_json("backup", "jobs") if job["volume_names"] == names]
        assert job["state"] == "succeeded", job
        contents = list(map(self.read_and_delete_volume, names))
        numbers = [[NUMBER_FORMAT.unpack_from(data, offset)[0] for offset in SLOT_OFFSETS]
                   for data in contents]
        self.record_event(backup_id=backup_id, numbers=numbers)
        number_min, number_max, expected_contents = self.backups[backup_id]
        check_numbers(numbers, number_min, number_max)
        for data, expected_data in zip(contents, expected_contents):
            wrong_offsets = [offset for offset in range(CHAIN_BYTES, VOLUME_BYTES, KIB)
                             if data[offset:offset + KIB] != expected_data[offset:offset + KIB]]
            assert not wrong_offsets, f"backup {backup_id} differs at {wrong_offsets[:10]}"
        last_number = max(map(max, numbers))
        self.backups[backup_id] = last_number, last_number, expected_contents
        self.counts["restore_check_count"] += 1

    def delete_backup(self, backup_id):
        log_event("        delete_backup", backup_id)
        del self.backups[backup_id]
        while backup_id in self.list_complete_ids():
            self.cluster.try_keel("backup", "delete", backup_id, "--no-wait")
        self.finish_jobs()
        self.counts["backup_deletion_count"] += 1

    def check_copies(self):
        if self.backups:
            with check_promise(Promise.BACKUPS):
                self.check_backup(self.generator.choice(list(self.backups)), injects_fault=False)

    @contextlib.contextmanager
    def suspend_for_restore(self):
        with super().suspend_for_restore() as attached_volume_count:
            yield attached_volume_count
            self.wait_for_catalog()

    def wait_for_catalog(self):
        with check_promise(Promise.BACKUPS):
            wait_until(lambda: self.list_complete_ids() == self.backups.keys(),
                       "the catalog has the bucket's backups")
