"""The steps of a backup and a restore on a development cluster."""

import json
import shutil

from checked_disk import CheckedDisk
from harness import wait_until


class Operator:
    def __init__(self, cluster, backup_path):
        self.cluster = cluster
        self.backup_path = backup_path
        self.disks = {}
        self.finish_flags = []

    def run_controller(self, command, *flags, **options):
        config_path = self.cluster.get_config_path("controller-0")
        return self.cluster.run_keel(
            "controller", command, self.backup_path, "--config", config_path, *flags, **options)

    def run_restore(self, *flags, **options):
        audit_path = self.cluster.directory / "controller-0/audit.log"
        return self.run_controller("restore", "--audit-log", audit_path, *flags, **options)

    def remove_effect_log(self, edit_line=lambda line: None):
        """Stops the controller, and leaves its logs as a release without an effect log did."""
        self.cluster.run_dev("kill", "controller-0")
        # Unlike those of that release, these nodes know that an effect log has existed.
        self.finish_flags = ["--allow-incomplete-logs"]
        path = self.cluster.directory / "controller-0/audit.log"
        path.with_name("audit.effects.log").unlink(missing_ok=True)
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        for line in lines:
            line.pop("effect_revision", None)
            edit_line(line)
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))

    def create_disk(self, name):
        self.cluster.create_volume(name, "8MiB", stripes=4)
        self.disks[name] = CheckedDisk(self.cluster.attach_volume(name))
        self.disks[name].fill_volume()

    def lose_database(self):
        for name in "controller-0", "etcd-0":
            self.cluster.run_dev("kill", name)
        shutil.rmtree(self.cluster.directory / "etcd-0/data")
        self.cluster.run_dev("start", "etcd-0")
        self.cluster.run_etcdctl("endpoint", "health")

    def restore_database(self):
        self.lose_database()
        self.run_restore()
        self.cluster.run_dev("start", "controller-0")

    def restore_and_finish(self, **expected_status):
        """Returns the cluster's status."""
        self.restore_database()
        self.wait_for_restore_status(unreported_node_count=0, **expected_status)
        return self.cluster.query_json("cluster", "finish-restore", *self.finish_flags)

    def wait_for_restore_status(self, **expected):
        wait_until(lambda: expected.items()
                   <= self.cluster.query_json("cluster", "status")["restore"].items(),
                   f"the restore has {expected}")

    def wait_for_member_lists(self, revision):
        wait_until(lambda: all(node["stores"][0]["heartbeat"]["reconciled_revision"] > revision
                               for node in self.cluster.query_json("node", "list")),
                   f"every node has applied a member list above revision {revision}")

    def get_volumes(self):
        return {volume["name"]: volume for volume in self.cluster.query_json("volume", "list")}

    def count_replica_bytes(self):
        return sum(store["heartbeat"]["statistics"]["member_sizes"]["replica_bytes"]
                   for node in self.cluster.query_json("node", "list") for store in node["stores"])
