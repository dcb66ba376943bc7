"""No default, and no single mistake of an operator, loses the keys of the volumes."""

import re
import secrets

import pytest

from api_client import ApiClient
from checked_disk import create_filled_volume
from harness import run_keel, wait_until
from restore_operator import Operator


@pytest.fixture
def operator(start_cluster):
    """Has the detached volume "data", and takes no backup of its own."""
    cluster = start_cluster(media="ram")
    operator = Operator(cluster, cluster.directory / "controller-0/backup/latest.backup")
    cluster.create_volume("deleted", "1MiB")
    operator.create_disk("data")
    cluster.run_keel("snapshot", "create", "data@first")
    cluster.run_keel("volume", "delete", "deleted")
    cluster.detach_volume("data")
    cluster.run_keel("tenant", "create", "last-change")
    wait_until(lambda: operator.backup_path.exists()
               and "last-change" in operator.backup_path.read_text(), "the backup is current")
    return operator


def restore_and_verify(operator):
    cluster = operator.cluster
    assert operator.restore_and_finish()["volume_count"] == 1
    cluster.run_keel("snapshot", "show", "data@first")
    operator.disks["data"].connect(cluster.attach_volume("data"))
    operator.disks["data"].verify_volume()


def test_detached_volume_survives_the_loss_of_etcd(operator):
    operator.lose_database()
    operator.cluster.run_dev("start", "controller-0")
    assert operator.get_volumes() == {}
    restore_and_verify(operator)


def test_database_that_lacks_a_volume_does_not_replace_its_backup(operator):
    cluster = operator.cluster
    cluster.run_dev("kill", "controller-0")
    cluster.run_etcdctl("del", "--prefix", "/keel/volumes/")
    for node in range(4):  # They would delete the members that etcd does not list.
        cluster.run_dev("kill", node)
    cluster.run_dev("start", "controller-0")
    operator.backup_path, = wait_until(
        lambda: list(operator.backup_path.parent.glob("superseded-*")), "the old backup is kept")
    operator.restore_database()
    for node in range(4):
        cluster.run_dev("start", node)
    restore_and_verify(operator)


@pytest.mark.parametrize("flag", ["--add-cluster-key", "--renew-certificates"])
def test_change_of_credentials_needs_the_clusters_directory(tmp_path, flag):
    (tmp_path / "machines").write_text(
        "control 127.0.0.1\n" + "".join(f"storage 127.0.0.{host}\n" for host in (1, 2, 3)))
    run_keel("cluster", "init", "machines", "cluster", cwd=tmp_path)
    paths = set(tmp_path.rglob("*"))
    for directory in "mistyped", ".", "cluster/127.0.0.1":
        result = run_keel("cluster", "init", "machines", directory, flag, cwd=tmp_path,
                          expected_exit_code=1)
        assert "name the output directory" in result.stderr
    assert set(tmp_path.rglob("*")) == paths


def test_controller_refuses_the_keys_of_another_cluster(cluster):
    disk = create_filled_volume(cluster)
    cluster.detach_volume("data")
    keys_path = cluster.directory / "credentials/cluster.keys"
    keys_path.write_text(secrets.token_hex(32))
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()
    assert "is refused" in (cluster.directory / "controller-0/log").read_text()


def test_rotation_needs_the_new_key_on_every_controller(start_cluster):
    cluster = start_cluster(media="ram", controllers=2)
    cluster.create_volume("data", "1MiB")
    first_path = cluster.directory / "credentials/cluster.keys"
    second_path = cluster.directory / "controller-1/cluster.keys"
    second_path.write_text(first_path.read_text())
    config_path = cluster.get_config_path("controller-1")
    config_path.write_text(re.sub(
        "cluster_keys_file = .*", "cluster_keys_file = 'cluster.keys'", config_path.read_text()))
    cluster.reconfigure_process("controller-1")
    wait_until(lambda: cluster.run_etcdctl("get", "/keel/controllers/controller-1"),
               "controller-1 has sent a heartbeat")

    def add_key():
        first_path.write_text(first_path.read_text() + secrets.token_hex(32) + "\n")
    add_key()
    assert "install the same cluster.keys" in cluster.run_keel(
        "cluster", "rotate-key", expected_exit_code=1).stderr
    second_path.write_text(first_path.read_text())
    key_id = cluster.query_json("cluster", "rotate-key")["cluster_key_id"]

    cluster.run_dev("kill", "controller-1")
    add_key()
    assert ApiClient(cluster).call_api("post", "/v1/keys/rotate")[0] == 429
    cluster.run_keel("controller", "remove", "controller-1")
    assert cluster.query_json("cluster", "rotate-key")["cluster_key_id"] != key_id
