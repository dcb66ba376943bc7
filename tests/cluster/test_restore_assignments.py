"""A restore of a backup that is older than an assigned volume."""

from restore_operator import Operator


def test_recovered_volume_keeps_its_assignments(start_cluster, tmp_path):
    operator = Operator(start_cluster(media="ram"), tmp_path / "backup")
    cluster = operator.cluster
    operator.run_controller("backup")
    operator.create_disk("new")
    cluster.run_keel("volume", "assign", "new", "failover-host")
    operator.restore_and_finish(claimed_volume_count=1)
    assert "failover-host" in cluster.query_json("volume", "show", "new")["host_names"]
