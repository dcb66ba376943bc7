"""The assignments of volumes after a restore."""

from restore_operator import Operator


def test_recovered_volume_keeps_its_assignments(start_cluster, tmp_path):
    operator = Operator(start_cluster(media="ram"), tmp_path / "backup")
    cluster = operator.cluster
    operator.run_controller("backup")
    operator.create_disk("new")
    cluster.run_keel("volume", "assign", "new", "failover-host")
    operator.restore_and_finish(claimed_volume_count=1)
    assert "failover-host" in cluster.query_json("volume", "show", "new")["host_names"]


def test_standby_that_has_detached_during_a_restore_can_be_unassigned(cluster, run_on_second_host,
                                                                      tmp_path):
    operator = Operator(cluster, tmp_path / "backup")
    operator.create_disk("data")
    cluster.run_keel("volume", "assign", "data", "second-host")
    run_on_second_host("volume", "attach", "data", "--standby")
    operator.run_controller("backup")
    operator.restore_database()
    result = run_on_second_host("volume", "detach", "data", expected_exit_code=1)
    assert "detach it again" in result.stderr
    operator.wait_for_restore_status(unreported_node_count=0)
    cluster.run_keel("cluster", "finish-restore")

    assert "second-host" in cluster.query_json("volume", "show", "data")["standby_holder"]
    run_on_second_host("volume", "detach", "data")
    cluster.run_keel("volume", "unassign", "data", "second-host")
    operator.disks["data"].verify_volume()
