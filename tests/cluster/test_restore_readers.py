"""A restore while a snapshot is attached."""

import pytest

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
