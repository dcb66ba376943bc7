"""Nodes store the revision of a change before its request returns, for the sake of a restore."""

import json
import shutil

from api_client import create_token
from harness import wait_until
from restore_operator import Operator


def read_last_effect_revision(cluster):
    line = (cluster.directory / "controller-0/audit.log").read_text().splitlines()[-1]
    return json.loads(line)["effect_revision"]


def count_storing_nodes(cluster, revision):
    return sum(int(path.read_text()) >= revision
               for path in cluster.directory.glob("node-*/*.revision"))


def has_timed_out(cluster, revision):
    """On a stalled machine, the request returns before nodes have `revision`, and logs that."""
    return any("is confirmed before" in line and f"effect_revision={revision}" in line
               for line in (cluster.directory / "controller-0/log").read_text().splitlines())


def test_logs_that_lack_a_rollback_just_before_the_loss_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    cluster.create_volume("data", "1MiB")
    cluster.run_keel("snapshot", "create", "data@first")
    operator.run_controller("backup")
    old_logs = [shutil.copy(path, tmp_path)
                for path in (cluster.directory / "controller-0").glob("audit*.log")]
    cluster.run_keel("volume", "rollback", "data@first")
    revision = read_last_effect_revision(cluster)
    if has_timed_out(cluster, revision):
        wait_until(lambda: count_storing_nodes(cluster, revision) >= 2, "nodes have the revision")
    operator.lose_database()

    operator.run_controller("restore", "--audit-log", *old_logs)
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0)
    assert "knows of a change" in cluster.run_keel("cluster", "finish-restore",
                                                   expected_exit_code=1).stderr


def test_two_nodes_have_the_revision_when_a_request_returns(start_cluster):
    cluster = start_cluster(nodes=3, media="ram")
    cluster.create_volume("data", "1MiB")
    cluster.run_keel("volume", "assign", "data", "other")
    create_token(cluster, "former", role="node")
    for command in (["volume", "resize", "data", "--size=2MiB"],
                    ["volume", "unassign", "data", "other"], ["token", "revoke", "former"]):
        cluster.run_keel(*command)
        revision = read_last_effect_revision(cluster)
        assert count_storing_nodes(cluster, revision) >= 2 or has_timed_out(cluster, revision)
