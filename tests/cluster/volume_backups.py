"""What the tests of `keel backup` share."""

import sys
from pathlib import Path

import pytest

from checked_disk import CheckedDisk
from harness import KEEL_BINARY, wait_until

sys.path.append(str(Path(__file__).parents[2] / "bench"))
from object_storage.backup_daemon import DEFAULT_SECRET, run_backup_daemon  # noqa: E402
from object_storage.s3_server import MINIO_PATH, S3Server  # noqa: E402

needs_minio = pytest.mark.skipif(MINIO_PATH is None, reason="run scripts/install-packages test")


class BackupSetup:
    """A cluster and an S3 server."""

    secret = DEFAULT_SECRET

    def __init__(self, cluster, server, exit_stack):
        self.cluster, self.server, self.exit_stack = cluster, server, exit_stack

    @classmethod
    def start_server(cls, cluster, exit_stack):
        return cls(cluster, exit_stack.enter_context(S3Server(cluster.directory.parent / "s3")),
                   exit_stack)

    def start_daemon(self, name="backup", **options):
        return self.exit_stack.enter_context(
            run_backup_daemon(KEEL_BINARY, self.cluster.directory, self.server, name, **options))

    def run_backup(self, *arguments):
        return self.cluster.query_json("backup", *arguments)

    def get_error(self, *arguments):
        return self.cluster.run_keel(*arguments, expected_exit_code=1).stderr

    def list_states(self):
        return {backup["backup_id"]: backup["state"] for backup in self.run_backup("list")}

    def wait_for_job(self, job, is_reached=lambda job: job["state"] == "succeeded"):
        def find_job():
            current, = [entry for entry in self.run_backup("jobs")
                        if entry["job_id"] == job["job_id"]]
            assert current["state"] != "failed", current
            return is_reached(current) and current
        return wait_until(find_job, f"job {job['job_id']} has progressed")

    def wait_for_problem(self, text):
        seen_problems = set()

        def has_problem():
            problems = self.run_backup("status")["problems"]
            for problem in set(problems) - seen_problems:
                print(problem)
            seen_problems.update(problems)
            return any(text in problem for problem in problems)
        wait_until(has_problem, f"the status has the problem {text!r}")

    def verify_volume(self, name, expected_data, *flags):
        disk = CheckedDisk(self.cluster.attach_volume(name, *flags))
        disk.expected_data = expected_data
        assert disk.handle.get_size() == len(expected_data)
        disk.verify_volume()
        self.cluster.detach_volume(name, *flags)

    def verify_restore(self, backup, expected_data):
        self.run_backup("restore", backup["backup_id"], "restored")
        self.verify_volume("restored", expected_data)
        self.cluster.run_keel("volume", "delete", "restored")
