"""A restore while a snapshot is attached."""

import pytest

from harness import wait_until
from restore_operator import Operator


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_attached_snapshot_leaves_no_orphan(start_cluster, tmp_path, is_in_backup):
    operator = Operator(start_cluster(media="ram"), tmp_path / "backup")
    cluster = operator.cluster
    operator.create_disk("data")
    cluster.run_keel("snapshot", "create", "data@first")
    operator.run_controller("backup")
    cluster.run_keel("snapshot", "attach", "data@first")
    if is_in_backup:
        operator.run_controller("backup")

    status = operator.restore_and_finish()
    assert status["restore"]["orphan_member_count"] == 0


def test_attached_snapshot_leaves_no_orphan_without_logs(start_cluster, tmp_path):
    operator = Operator(start_cluster(media="ram"), tmp_path / "backup")
    cluster = operator.cluster
    operator.create_disk("data")
    operator.run_controller("backup")
    cluster.run_keel("snapshot", "create", "data@first")
    cluster.run_keel("snapshot", "attach", "data@first")

    operator.lose_database()
    operator.run_controller("restore", "--audit-log", "/dev/null")
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0, claimed_volume_count=1)
    # The status counts only the claims of volumes.
    wait_until(lambda: "logged-volumes/" in cluster.run_etcdctl(
        "get", "--prefix", "", "--keys-only"), "the reader's claim is recorded")
    status = cluster.query_json("cluster", "finish-restore")
    assert status["restore"]["orphan_member_count"] == 0
    snapshot, = cluster.query_json("snapshot", "list", "data")
    assert snapshot["name"].endswith(f"restored-{snapshot['snapshot_id']}")
