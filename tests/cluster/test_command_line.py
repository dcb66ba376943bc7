"""The commands that operate on volumes, nodes and configuration files."""

import json
import re
import subprocess

import pytest

from checked_disk import CheckedDisk
from harness import GIB, KEEL_BINARY, MIB, TIMEOUT_SECONDS, run_keel, wait_until


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.query_json("volume", "list")]


def test_version_needs_no_cluster():
    assert re.fullmatch(r"keel \d+\.\d+\.\d+\n", run_keel("--version").stdout)


@pytest.mark.parametrize("arguments, expected_exit_code", [
    (["node", "run", "--config", "/dev/null"], 1), (["unknown-command"], 2)])
def test_exit_code_survives_unwritable_stderr(arguments, expected_exit_code):
    with open("/dev/full", "w") as full_device:
        assert subprocess.call([KEEL_BINARY, *arguments], stderr=full_device) == expected_exit_code


def test_volume_life_cycle(shared_cluster):
    created = shared_cluster.query_json(
        "volume", "create", "orders", "--size", "50 gb", "--tier", "performance",
        "--limit-bandwidth", "200MiB", "--weight", "010", "--stripes", "2")
    assert created["size_bytes"] == 50 * GIB
    assert created["qos"] == {"algorithm": "keel", "reservation_iops": 2000, "limit_iops": 16_000,
                              "limit_bytes_per_second": 200 * MIB, "weight": 10}
    assert re.search(r"^orders +50 GiB +performance +2,000 +16,000 +200 MiB/s +2 +clean +-$",
                     shared_cluster.run_keel("volume", "list").stdout, re.M)

    uri = shared_cluster.attach_volume("orders")
    assert re.fullmatch(r"nbd\+unix://\S+", uri)
    assert shared_cluster.query_json("volume", "attach", "orders")["uri"] == uri
    assert re.search(r"Attached to: +agent",
                     shared_cluster.run_keel("volume", "show", "orders").stdout)
    refusal = shared_cluster.run_keel("volume", "delete", "orders", expected_exit_code=1)
    assert "detach" in refusal.stderr

    assert shared_cluster.query_json("volume", "detach", "orders", "--force") == {
        "detached": "orders"}
    assert shared_cluster.query_json("volume", "delete", "orders") == {"deleted": "orders"}
    assert "orders" not in list_volume_names(shared_cluster)


def test_recreated_volume_reads_zeros(shared_cluster):
    for _ in range(2):
        shared_cluster.create_volume("reused", "2MiB")
        disk = CheckedDisk(shared_cluster.attach_volume("reused"))
        disk.verify_volume()
        disk.fill_volume()
        shared_cluster.detach_volume("reused")
        shared_cluster.run_keel("volume", "delete", "reused")


@pytest.mark.parametrize("name", [
    "../up/one", "..", "a b?c#d%2Fe&f=g+h", "it's \"quoted\" {} $HOME\\", "données-数据", "list",
    "node", "--json", "[a,b]", pytest.param("x" * 255, id="longest")])
def test_volume_name_is_only_text(shared_cluster, name):
    def run_volume_command(*arguments):
        separator = ["--"] if name.startswith("-") else []
        return shared_cluster.run_keel("volume", *arguments, *separator, name).stdout

    run_volume_command("create", "--size=1MiB")
    assert name in list_volume_names(shared_cluster)
    assert name in shared_cluster.run_keel("volume", "list").stdout
    assert json.loads(run_volume_command("show", "--json"))["name"] == name
    disk = CheckedDisk(run_volume_command("attach").strip())
    disk.fill_volume()
    disk.verify_volume()
    run_volume_command("detach", "--force")
    run_volume_command("delete")
    assert name not in list_volume_names(shared_cluster)


@pytest.mark.parametrize("arguments, message", [
    ("", "subcommand"),
    ("volume craete x", '"craete"'),
    ("volume create x", "--size"),
    ("volume create x --size 1,000GiB", '--size: invalid size "1,000GiB"'),
    ("volume create x --size=-1", "--size"),
    ("volume create x --size 1GiB --limit-iops 10000001", "from 1 to 10000000"),
    ("volume create x --size 1GiB --limit-iops=-1", "from 1 to 10000000"),
    ("volume create x --size 1GiB --limit-bandwidth 100Mb/s", "bits"),
    ("volume create x --size 1GiB --weight 0", "from 1 to 1000"),
    ("volume create x --size 1GiB --stripes 33", "from 1 to 32"),
    ("cluster status --wait-healthy soon", "invalid duration"),
    ("dev up", "--directory"),
    ("dev up --directory unused --nodes 2", "from 3 to 1000"),
    ("dev up --directory unused --media tape", "tape"),
    ("dev up --directory unused --cpus 3-1", "invalid CPU list"),
    ("node run", "--config"),
])
def test_usage_error_names_the_cause(arguments, message, tmp_path):
    result = run_keel(*arguments.split(), expected_exit_code=2, cwd=tmp_path)
    assert message in result.stderr and "--help" in result.stderr
    assert result.stdout == ""


@pytest.mark.parametrize("arguments, message", [
    (["volume", "create", "", "--size=1GiB"], "name"),
    (["volume", "create", "a\nb", "--size=1GiB"], "name"),
    (["volume", "create", "\udcff", "--size=1GiB"], "name"),
    (["volume", "create", "x" * 256, "--size=1GiB"], "255"),
    (["volume", "create", "refused", "--size=0"], "size"),
    (["volume", "create", "refused", "--size=65TiB"], "size"),
    (["volume", "create", "refused", "--size=17TiB", "--stripes=1"], "stripe_count=1 can hold"),
    (["volume", "create", "refused", "--size=1GiB", "--tier=gold"], "gold"),
    (["volume", "create", "refused", "--size=1GiB", "--limit-bandwidth=65GiB"], "limit"),
    (["volume", "create", "refused", "--size=1GiB", "--reservation-iops=9000000",
      "--limit-iops=9000000", "--limit-bandwidth=64GiB"], "IOPS"),
    (["volume", "show", "absent"], "absent"),
    (["volume", "attach", "absent"], "absent"),
    (["volume", "detach", "absent"], "absent"),
    (["volume", "delete", "absent"], "absent"),
    (["node", "drain", "absent"], "absent"),
])
def test_refused_command_names_the_cause(shared_cluster, arguments, message):
    result = shared_cluster.run_keel(*arguments, expected_exit_code=1)
    assert message in result.stderr
    assert result.stdout == ""
    assert "refused" not in list_volume_names(shared_cluster)


def test_duplicate_volume_keeps_the_first(shared_cluster):
    shared_cluster.create_volume("twice", "1GiB")
    result = shared_cluster.run_keel("volume", "create", "twice", "--size=2G", expected_exit_code=1)
    assert "exists" in result.stderr
    assert shared_cluster.query_json("volume", "show", "twice")["size_bytes"] == GIB


def test_client_config_may_come_from_a_windows_editor(shared_cluster, tmp_path):
    config_path = tmp_path / "client.toml"
    config_path.write_text(shared_cluster.config_path.read_text(), "utf-8-sig", newline="\r\n")
    assert "4 of 4 up" in run_keel("cluster", "status", config_path=config_path).stdout


def test_wrong_token_is_refused(shared_cluster, tmp_path):
    config_path = tmp_path / "client.toml"
    config_path.write_text(
        re.sub(r"token = .*", 'token = "wrong"', shared_cluster.config_path.read_text()))
    result = run_keel("volume", "list", config_path=config_path, expected_exit_code=1)
    assert "token" in result.stderr


def test_missing_client_config_is_named(tmp_path):
    result = run_keel("volume", "list", config_path=tmp_path / "absent.toml", expected_exit_code=1)
    assert "absent.toml" in result.stderr


@pytest.mark.parametrize("process", ["node-0", "controller-0", "agent"])
def test_daemon_rejects_an_unknown_key(shared_cluster, process):
    original_path = shared_cluster.directory / process / "config.toml"
    mistyped_path = original_path.with_name("mistyped.toml")
    mistyped_path.write_text("\ncolour = 1\n" + original_path.read_text())
    command = [process.split("-")[0], "run", "--check", "--config"]

    run_keel(*command, original_path)
    result = run_keel(*command, mistyped_path, expected_exit_code=1)
    assert "mistyped.toml:2: colour: unknown key" in result.stderr


def test_wait_healthy_fails_while_a_node_is_down(cluster):
    cluster.create_volume("data", "1MiB", stripes=1)
    disk = CheckedDisk(cluster.attach_volume("data"))
    victim = cluster.get_stripe_nodes("data")[0]
    cluster.run_dev("kill", victim)
    disk.fill_volume()
    wait_until(lambda: f"{victim}  down" in cluster.run_keel("node", "list").stdout,
               "the controller notices the failure")

    result = cluster.run_keel("cluster", "status", "--wait-healthy", "0.2", expected_exit_code=1)
    assert "unhealthy" in result.stdout and victim in result.stderr
    cluster.run_dev("start", victim)
    cluster.wait_until_healthy()


def test_drained_node_can_be_removed_without_losing_data(cluster):
    cluster.create_volume("data", "8MiB", stripes=1)
    drained_replica, other_replica, _ = cluster.get_stripe_nodes("data")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()

    drained = cluster.query_json("node", "drain", drained_replica, "--wait", TIMEOUT_SECONDS - 10)
    assert drained["member_count"] == 0
    cluster.run_keel("node", "remove", drained_replica)
    cluster.run_dev("kill", drained_replica)
    cluster.wait_until_healthy()

    cluster.run_dev("kill", other_replica)
    disk.verify_volume()
