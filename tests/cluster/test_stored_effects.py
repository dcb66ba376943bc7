"""Nodes store the revision of a change before its request returns, for the sake of a restore."""

import json
import shutil

from api_client import create_token
from restore_operator import Operator


def test_logs_that_lack_a_rollback_just_before_the_loss_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    cluster.create_volume("data", "1MiB")
    cluster.run_keel("snapshot", "create", "data@first")
    operator.run_controller("backup")
    old_logs = [shutil.copy(path, tmp_path)
                for path in (cluster.directory / "controller-0").glob("audit*.log")]
    cluster.run_keel("volume", "rollback", "data@first")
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
    controller_directory = cluster.directory / "controller-0"
    for command in (["volume", "resize", "data", "--size=2MiB"],
                    ["volume", "unassign", "data", "other"], ["token", "revoke", "former"]):
        cluster.run_keel(*command)
        revisions = [int(path.read_text()) for path in cluster.directory.glob("node-*/*.revision")]
        line = (controller_directory / "audit.log").read_text().splitlines()[-1]
        revision = json.loads(line)["effect_revision"]
        # On a stalled machine, the request times out instead and says so.
        assert sum(stored >= revision for stored in revisions) >= 2 or any(
            "is confirmed before" in line and f"effect_revision={revision}" in line
            for line in (controller_directory / "log").read_text().splitlines())
