"""A restore of a database that was lost before the nodes had received a volume's deletion."""

import pytest

from restore_operator import Operator


class OrphanError(Exception):
    pass


@pytest.mark.xfail(reason="the restore does not discard the members of a logged deletion",
                   raises=OrphanError, strict=True)
def test_logged_deletion_leaves_no_orphan(start_cluster, tmp_path):
    operator = Operator(start_cluster(media="ram", nodes=3), tmp_path / "backup")
    cluster = operator.cluster
    operator.run_controller("backup")
    operator.create_disk("data")
    cluster.detach_and_wait_until_clean("data")
    cluster.run_dev("kill", "node-0")
    cluster.run_keel("volume", "delete", "data")

    operator.restore_database()
    cluster.run_dev("start", "node-0")
    operator.wait_for_restore_status(unreported_node_count=0)
    status = cluster.query_json("cluster", "finish-restore")
    assert not operator.get_volumes()
    if orphan_count := status["restore"]["orphan_member_count"]:
        raise OrphanError(f"orphan_member_count={orphan_count}; expected 0")
