"""`keel dev` manages its own processes, and no others."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from checked_disk import CheckedDisk
from harness import DevCluster, run_keel, wait_until


def get_pids(cluster):
    return {name: process["pid"] for name, process in cluster.get_processes().items()}


def read_thread_cpus(pid):
    """Returns the set of allowed CPUs of each thread."""
    thread_cpus = []
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            thread_cpus.append(os.sched_getaffinity(int(thread_id)))
    return thread_cpus


def check_volume_works(cluster):
    cluster.create_volume("data", "1MiB", stripes=4)
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    disk.verify_volume()


def test_up_starts_only_what_is_stopped(cluster):
    first_pids = get_pids(cluster)
    client_config = cluster.config_path.read_text()
    cluster.run_dev("kill", 1)
    cluster.run_dev("pause", 2)
    states = [cluster.get_processes()[f"node-{number}"]["state"] for number in range(3)]
    assert states == ["running", "stopped", "paused"]

    cluster.run_dev("up")

    assert [name for name, pid in get_pids(cluster).items() if pid != first_pids[name]] == [
        "node-1"]
    assert {process["state"] for process in cluster.get_processes().values()} == {"running"}
    assert cluster.config_path.read_text() == client_config


def test_down_stops_paused_processes_and_can_be_repeated(cluster):
    cluster.run_dev("pause", 0)
    cluster.run_dev("pause", "agent")
    for _ in range(2):
        cluster.run_dev("down")
        assert set(get_pids(cluster).values()) == {None}


def test_delete_keeps_files_that_are_not_the_clusters(cluster):
    (cluster.directory / "notes.txt").touch()
    cluster.run_dev("down", "--delete")
    assert os.listdir(cluster.directory) == ["notes.txt"]


def test_up_does_not_overwrite_existing_files(tmp_path):
    (tmp_path / "client.toml").write_text("mine")
    assert "client.toml" in DevCluster(tmp_path).run_dev("up", expected_exit_code=1).stderr
    assert (tmp_path / "client.toml").read_text() == "mine"


def test_reused_pid_is_not_signaled(cluster, start_process):
    cluster.run_dev("kill", 0)
    bystander = start_process("sleep", "600")
    pid_file = cluster.directory / "node-0" / "pid"
    pid_file.write_text(f"{bystander.pid} {pid_file.read_text().split(' ', 1)[1]}")

    cluster.run_dev("kill", 0)
    cluster.run_dev("down")

    assert bystander.poll() is None


@pytest.mark.parametrize("arguments, message", [
    ("kill 4", "from 0 to 3"),
    ("wipe 0", "keel dev kill"),
    ("wipe agent", "not a node"),
    ("up --nodes 5", "--nodes 4"),
    ("up --device-profile nvme", "keel dev down"),
])
def test_refused_command_changes_nothing(shared_cluster, arguments, message):
    pids = get_pids(shared_cluster)
    assert message in shared_cluster.run_dev(*arguments.split(), expected_exit_code=1).stderr
    assert get_pids(shared_cluster) == pids


def test_directory_without_a_cluster_is_named(tmp_path):
    result = run_keel("dev", "status", "--directory", tmp_path, expected_exit_code=1)
    assert str(tmp_path) in result.stderr and "keel dev up" in result.stderr


def test_failed_start_shows_the_log_and_leaves_nothing_running(cluster):
    cluster.run_dev("down")
    store = cluster.directory / "node-2" / "stores" / "shard-0.store"
    store.unlink()
    store.mkdir()

    result = cluster.run_dev("up", expected_exit_code=1)

    assert "node-2 exited" in result.stderr and "shard-0.store" in result.stderr
    assert set(get_pids(cluster).values()) == {None}


@pytest.mark.parametrize("directory_name", ["long" * 40, "a b&c'é"], ids=["long", "punctuation"])
def test_any_directory_name_works(start_cluster, tmp_path, directory_name):
    cluster = start_cluster(tmp_path / directory_name)
    check_volume_works(cluster)
    socket_directory = Path("/tmp") / f"keel-dev-{cluster.get_cluster_id()}"
    cluster.run_dev("down")
    assert not socket_directory.exists()


def test_concurrent_clusters_get_different_ports(start_cluster, tmp_path):
    with ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda name: start_cluster(tmp_path / name, nodes=3), "abc"))
    for cluster in clusters:
        check_volume_works(cluster)


@pytest.mark.parametrize("cpu_count", [1, 5])
def test_every_thread_stays_on_the_given_cpus(start_cluster, cpu_count):
    cpus = sorted(os.sched_getaffinity(0))[:cpu_count]
    cluster = start_cluster(nodes=3, cpus=",".join(map(str, cpus)), polling="auto")
    check_volume_works(cluster)

    processes = cluster.get_processes().values()
    polling_cpus = [cpu for process in processes for cpu in process["polling_cpus"]]
    assert sorted(polling_cpus) == (cpus[1:] if len(cpus) == 5 else [])
    for process in processes:
        assert set(process["cpus"]) <= set(cpus)
        thread_cpus = read_thread_cpus(process["pid"])
        assert all(allowed <= set(process["cpus"]) for allowed in thread_cpus)
        assert all({cpu} in thread_cpus for cpu in process["polling_cpus"])


def test_three_controllers_survive_the_loss_of_one(start_cluster):
    cluster = start_cluster(controllers=3, nodes=3, cores_per_node=2)
    cluster.run_dev("kill", "controller-0")
    cluster.run_dev("kill", "etcd-0")
    cluster.wait_until_healthy_except("controller-0", "etcd-0")
    check_volume_works(cluster)


def test_silent_node_is_replaced_after_the_repair_delay(start_cluster):
    cluster = start_cluster(repair_delay="6s")
    cluster.create_volume("data", "8MiB", stripes=1)
    silent_replica, other_replica, _ = cluster.get_stripe_nodes("data")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()

    cluster.run_dev("kill", silent_replica)
    wait_until(lambda: silent_replica not in cluster.get_stripe_nodes("data"),
               "the replica is replaced")

    cluster.run_dev("kill", other_replica)
    disk.verify_volume()
