"""A restore of a backup that is older than an assigned volume."""

import pytest

from restore_operator import Operator


class AssignmentLostError(Exception):
    pass


@pytest.mark.xfail(reason="the restore only prints these assignments", raises=AssignmentLostError,
                   strict=True)
def test_recovered_volume_keeps_its_assignments(start_cluster, tmp_path):
    operator = Operator(start_cluster(media="ram"), tmp_path / "backup")
    cluster = operator.cluster
    operator.run_controller("backup")
    operator.create_disk("new")
    cluster.run_keel("volume", "assign", "new", "failover-host")
    operator.lose_database()
    assert "assign it to failover-host again" in operator.run_restore().stderr
    cluster.run_dev("start", "controller-0")
    operator.wait_for_restore_status(unreported_node_count=0, claimed_volume_count=1)
    cluster.run_keel("cluster", "finish-restore")
    if "failover-host" not in cluster.query_json("volume", "show", "new")["host_names"]:
        raise AssignmentLostError
