"""Controllers that run on an emptied etcd do not take it for a new cluster."""

import shutil

import pytest

from api_client import ApiClient
from checked_disk import CheckedDisk
from harness import MIB, wait_until
from restore_operator import Operator


def get_node_names(cluster):
    return [name for name in cluster.get_processes() if name.startswith("node-")]


def wait_for_problem(cluster, text):
    wait_until(lambda: any(text in problem
                           for problem in cluster.query_json("cluster", "status")["problems"]),
               f"the status has a problem with {text}")


@pytest.mark.parametrize("evidence", ["latest.backup", "a store of another database",
                                      "a client holds"], ids=["backup", "node", "holder"])
def test_no_volume_is_created_and_no_mount_point_formatted(start_cluster, tmp_path, evidence):
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    operator.create_disk("old")
    operator.lose_database()
    if evidence != "latest.backup":
        shutil.rmtree(cluster.directory / "controller-0/backup")
    if "client" not in evidence:
        cluster.run_dev("kill", "agent")
    for name in ["node-0"] if "store" in evidence else get_node_names(cluster):
        cluster.run_dev("kill", name)
    store_path = cluster.get_store_path("node-0")
    store_path.unlink()
    for path in (cluster.directory / "node-0").glob("*.marker"):
        path.unlink()

    cluster.run_dev("start", "controller-0")
    wait_for_problem(cluster, evidence)
    cluster.run_dev("start", "node-0")
    node, = wait_until(lambda: cluster.query_json("node", "list"), "the node reports")
    assert [shard["cause"] for shard in node["offline_shards"]] == ["missing"]
    assert not store_path.exists()
    result = cluster.run_keel("volume", "create", "new", "--size=1MiB", expected_exit_code=1)
    assert evidence in result.stderr and "keel controller restore" in result.stderr


def test_restarted_agent_keeps_the_volume_of_a_tenant(cluster, tmp_path):
    operator = Operator(cluster, tmp_path / "backup")
    cluster.run_keel("tenant", "create", "acme")
    cluster.run_keel("volume", "create", "data", "--size=1MiB", "--tenant=acme")
    disk = CheckedDisk(uri := cluster.attach_volume("data", "--tenant=acme"))
    disk.fill_volume()
    operator.run_controller("backup")
    cluster.run_dev("kill", "agent")
    operator.lose_database()
    cluster.run_dev("start", "controller-0")
    resume = {"volume_name": "data", "holder": "other", "expected_lease_epoch": 1}
    status, _ = ApiClient(cluster).call_api("post", "/v1/leases/attach", resume, tenant="acme")
    assert status == 503

    cluster.run_dev("start", "agent")
    operator.restore_and_finish()
    disk.connect(uri)
    disk.verify_volume()


def test_one_controllers_backup_stops_all_until_it_is_moved_away(start_cluster, tmp_path):
    cluster = start_cluster(media="ram", controllers=2)
    cluster.create_volume("old", "1MiB")
    backup_path = cluster.directory / "controller-0/backup/latest.backup"
    wait_until(lambda: "old" in backup_path.read_text(), "the backup has the volume")
    cluster.run_dev("down")
    for path in [*cluster.directory.glob("etcd-*/data"), cluster.directory / "controller-1/backup"]:
        shutil.rmtree(path)
    for name in cluster.get_processes():
        if name.startswith(("etcd-", "controller-")):
            cluster.run_dev("start", name)

    def request_creation():
        body = {"name": "new", "size_bytes": MIB}
        return ApiClient(cluster).call_api("post", "/v1/volumes", body, 1)[1]["message"]

    wait_until(lambda: "latest.backup" in request_creation(), "the other controller refuses")
    backup_path.rename(tmp_path / "kept.backup")
    cluster.reconfigure_process("controller-0")
    wait_until(lambda: "failure domain" in request_creation(), "only the lack of nodes remains")


def test_restore_skips_the_logs_of_an_earlier_cluster_on_the_same_machines(start_cluster, tmp_path):
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, tmp_path / "backup")
    node_names = get_node_names(cluster)
    # The earlier cluster's revisions must exceed those of the later one.
    client = ApiClient(cluster)
    for index in range(300):
        assert client.call_api("post", "/v1/tenants", {"name": f"tenant-{index}"})[0] == 200
    cluster.run_keel("node", "drain", "node-3")

    operator.lose_database()
    for name in node_names:
        cluster.run_dev("kill", name)
        cluster.get_store_path(name).unlink()
        for path in (cluster.directory / name).glob("*.marker"):
            path.unlink()
    shutil.rmtree(cluster.directory / "controller-0/backup")
    for name in "controller-0", *node_names:
        cluster.run_dev("start", name)
    wait_until(lambda: [len(node["stores"]) for node in cluster.query_json("node", "list")]
               == [1] * len(node_names), "every node has a new store")
    operator.create_disk("new")
    operator.run_controller("backup")

    operator.restore_and_finish()
    assert {node["state"] for node in cluster.query_json("node", "list")} == {"active"}
    operator.disks["new"].verify_volume()
