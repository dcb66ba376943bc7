"""`keel cluster init`, with a loopback address for each machine."""

import hashlib
import json
import random
import re
import signal
import ssl
import tempfile
import time
import tomllib
import urllib.error
from pathlib import Path

import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk
from deployment import SETTINGS
from harness import KEEL_BINARY, TIMEOUT_SECONDS, read_url, run_command, run_keel, wait_until


def test_configured_machines_form_a_cluster(tmp_path, start_process, exit_stack):
    # The ports are fixed, so concurrent runs differ in their addresses.
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    lines = [f"control {prefix}.1", "", f"compute {prefix}.1  # The same machine."]
    lines += [f"control {prefix}.{host}" for host in (2, 3)]
    lines += [f"storage\t{prefix}.{host} rack-{host}" for host in (2, 3, 4)]
    (tmp_path / "machines").write_text("\ufeff" + "\r\n".join(lines))
    socket_directory = exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
    (tmp_path / "settings").write_text(
        f"{SETTINGS}agent.socket_directory = '{socket_directory}'\nclient.ping_timeout = '1500ms'")

    def write_files():
        run_keel("cluster", "init", "machines", ".", "--settings=settings", cwd=tmp_path)
        return {path: path.read_text() for path in tmp_path.rglob("*") if path.is_file()}
    assert write_files() == write_files()

    for path in tmp_path.glob("*/etcd.yaml"):
        start_process("etcd", "--config-file=etcd.yaml", cwd=path.parent)
    processes = {path.parent.name: start_process(KEEL_BINARY, role, "run", "--config", path)
                 for role in ("controller", "node", "agent")
                 for path in tmp_path.glob(f"*/{role}.toml")}

    def run_client(*arguments, machine="."):
        return run_keel(*arguments, config_path=tmp_path / machine / "client.toml").stdout

    run_client("cluster", "status", "--wait-healthy", TIMEOUT_SECONDS - 10)
    wait_until(Path(socket_directory, "agent.sock").exists, "the agent listens")
    # Without a reservation, a write waits for the failover.
    volume = json.loads(
        run_client("volume", "create", "data", "--size=1MiB", "--reservation-iops=0", "--json"))
    run_client("volume", "assign", "data", f"{prefix}.1")
    disk = CheckedDisk(run_client("volume", "attach", "data", machine=f"{prefix}.1").strip())
    disk.fill_volume()
    targets = json.loads((tmp_path / "keel-targets.json").read_text())[0]["targets"]
    assert len(targets) == 7
    for url in (f"http://{target}/metrics" for target in targets):
        assert "keel_build_info" in read_url(url, tmp_path / "metrics.token")
        for token_path in None, tmp_path / "admin.token":
            with pytest.raises(urllib.error.HTTPError, match="401"):
                read_url(url, token_path)

    processes[volume["stripes"][0]["members"][0]["node_name"]].send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    disk.write_random_blocks(len(disk.expected_data) // BLOCK_BYTES)
    assert time.monotonic() - start_time > 1.4, "the failover came before ping_timeout"
    disk.verify_volume()

    # The running controllers accept the token of a machine that is added later.
    (tmp_path / "machines").write_text("\n".join([*lines, f"storage {prefix}.5"]))
    run_keel("cluster", "init", "machines", ".", "--settings=settings", cwd=tmp_path)
    start_process(KEEL_BINARY, "node", "run", "--config", tmp_path / f"{prefix}.5/node.toml")
    wait_until(lambda: len(json.loads(run_client("node", "list", "--json"))) == 4, "it has joined")


def test_volume_is_created_as_soon_as_the_nodes_are_up(deployment):
    deployment.hosts["control"] = [1]
    deployment.write_files(SETTINGS)
    for role in "etcd", "controller":
        deployment.start_daemon(1, role)
    for host in deployment.hosts["storage"]:
        # A cluster with fewer than three nodes can have no volume.
        deployment.run_keel("cluster", "status", "--wait-healthy=1", expected_exit_code=1)
        deployment.start_daemon(host, "node")
    wait_until(lambda: deployment.get_status()["up_node_count"] == 3, "the nodes are up")
    deployment.run_keel("volume", "create", "data", "--size=1MiB")


@pytest.mark.parametrize("text, message", [
    ("control ../host", "machines:1: expected a numeric address or a host name"),
    ("control 192.0.2", "machines:1: expected a numeric address or a host name"),
    ("control localhost\nstorage 192.0.2.1", "one is a loopback address"),
    ("\nworker 192.0.2.1", "machines:2: expected `control ADDRESS`"),
    ("storage 192.0.2.1\nstorage 192.0.2.1", "machines:2: 192.0.2.1 is listed twice"),
    ("control 192.0.2.1\nstorage 192.0.2.2 a\nstorage 192.0.2.3 a\nstorage 192.0.2.4 b",
     "at least 3 failure domains"),
])
def test_invalid_address_list_is_rejected(tmp_path, text, message):
    (tmp_path / "machines").write_text(text)
    result = run_keel("cluster", "init", "machines", "output", cwd=tmp_path, expected_exit_code=1)
    assert message in result.stderr
    assert not (tmp_path / "output").exists()


@pytest.fixture
def initialize_directory(tmp_path):
    """A function that runs `cluster init` on a list whose lines end in carriage returns."""
    (tmp_path / "machines").write_bytes(
        b"# A comment\rcontrol 192.0.2.1\rstorage 192.0.2.2\rstorage 192.0.2.3\rstorage 192.0.2.4")
    return lambda: run_keel("cluster", "init", "machines", ".", cwd=tmp_path).stdout


def test_prometheus_accepts_the_written_files_and_their_edits_stay(tmp_path, initialize_directory):
    assert "Kept" not in initialize_directory() + initialize_directory()
    result = run_command("promtool", "check", "config", tmp_path / "prometheus.yml")
    assert "rules found" in result.stdout and "WARNING" not in result.stdout + result.stderr
    rules_path = tmp_path / "alerts.yml"
    shipped_path = Path(__file__).parents[2] / "monitoring/alerts.yml"
    assert rules_path.read_text() == shipped_path.read_text()
    assert len(json.loads((tmp_path / "keel-targets.json").read_text())[0]["targets"]) == 4

    rules_path.write_text("groups: []\n")
    assert "Kept ./alerts.yml" in initialize_directory()
    assert rules_path.read_text() == "groups: []\n"


@pytest.mark.parametrize("role, host, file_name",
                         [("storage", 14, "node.token"), ("compute", 22, "host.token")])
def test_withdrawn_token_is_not_reused(deployment, role, host, file_name):
    tokens_path = deployment.directory / "tokens.toml"
    token_path = deployment.get_path(host, file_name)
    deployment.hosts[role].append(host)
    deployment.write_files()
    old_tokens, old_token = tokens_path.read_text(), token_path.read_text()
    deployment.hosts[role].remove(host)
    deployment.write_files()
    files = deployment.read_files()

    deployment.hosts[role].append(host)
    result = deployment.write_files(expected_exit_code=1)
    assert f"{file_name} has a withdrawn token" in result.stderr
    assert deployment.read_files() == files

    # The error names two remedies: the earlier tokens.toml, and a new token.
    reduced_tokens = tokens_path.read_text()
    tokens_path.write_text(old_tokens)
    deployment.write_files()
    assert token_path.read_text() == old_token
    tokens_path.write_text(reduced_tokens)
    token_path.unlink()
    deployment.write_files()
    assert hashlib.sha256(old_token.strip().encode()).hexdigest() not in tokens_path.read_text()


def test_deleted_metrics_token_is_replaced_in_every_daemon(tmp_path, initialize_directory):
    initialize_directory()
    old_token = (tmp_path / "metrics.token").read_text()
    (tmp_path / "metrics.token").unlink()
    assert initialize_directory().count("Changed metrics_token_sha256 in") == 4
    token = (tmp_path / "metrics.token").read_text()
    node = tomllib.loads((tmp_path / "192.0.2.2/node.toml").read_text())
    assert token != old_token
    assert node["metrics_token_sha256"] == hashlib.sha256(token.strip().encode()).hexdigest()


def test_metrics_without_a_token_are_refused_except_on_loopback(tmp_path, initialize_directory):
    initialize_directory()
    path = tmp_path / "192.0.2.2/node.toml"
    path.write_text(re.sub("metrics_token_sha256.*", "", path.read_text()))
    result = run_keel("node", "run", "--check", "--config", path, expected_exit_code=1)
    assert "needs metrics_token_sha256" in result.stderr
    path.write_text(path.read_text().replace("192.0.2.2:7402", "127.0.0.1:7402"))
    run_keel("node", "run", "--check", "--config", path)


@pytest.mark.parametrize("file_name", ["tokens.toml", "cluster.keys"])
def test_check_of_a_controller_reads_its_credentials(tmp_path, initialize_directory, file_name):
    initialize_directory()
    (tmp_path / "192.0.2.1" / file_name).write_text("[[token]]\n" if "toml" in file_name else "")
    result = run_keel("controller", "run", "--check", "--config",
                      tmp_path / "192.0.2.1/controller.toml", expected_exit_code=1)
    assert file_name in result.stderr


def test_host_name_is_in_the_urls_and_the_certificate(tmp_path):
    (tmp_path / "machines").write_text(
        "control LocalHost\nstorage localhost\nstorage 127.0.0.2\nstorage 127.0.0.3")
    run_keel("cluster", "init", "machines", ".", cwd=tmp_path)
    directory = tmp_path / "localhost"
    node = tomllib.loads((directory / "node.toml").read_text())
    assert (node["name"], node["controllers"]) == ("localhost", ["https://localhost:7400"])
    assert node["shard"][0]["listen"] == "127.0.0.1:7500"
    dns_name = b"\x82\x09localhost"  # The tag, length and value of a subjectAltName.
    assert dns_name in ssl.PEM_cert_to_DER_cert((directory / "tls.pem").read_text())
    for role in "controller", "node":
        run_keel(role, "run", "--check", "--config", directory / f"{role}.toml")


def test_settings_apply_to_one_machine_and_to_later_runs(deployment):
    deployment.write_files(f"""{SETTINGS}
        [machine."{deployment.get_address(12)}".node]
        shard = [{{ path = "other.store" }}]
        metrics_listen = {{}}""")
    deployment.hosts["storage"].append(14)
    deployment.write_files()
    result = deployment.write_files("node.capacity_iops = 20000")
    assert result.stdout.count("Changed capacity_iops in") == 4 and "edit" not in result.stdout

    for host in deployment.hosts["storage"]:
        node = deployment.read_config(host, "node")
        assert [shard["path"] for shard in node["shard"]] == (
            ["other.store"] if host == 12 else ["0.store", "1.store"])
        assert (node["capacity_iops"], "metrics_listen" in node) == (20000, host != 12)


@pytest.mark.parametrize("has_applied_settings", [True, False])
def test_edits_are_kept_when_a_machine_is_added(deployment, has_applied_settings):
    deployment.write_files(SETTINGS)
    if not has_applied_settings:  # As in version 0.1.0.
        (deployment.directory / "applied-settings.toml").unlink()
    node_path, etcd_path = deployment.get_path(11, "node.toml"), deployment.get_path(1, "etcd.yaml")
    node_path.write_text(node_path.read_text().replace("1.store", "edited.store"))
    etcd_path.write_text(json.dumps(json.loads(etcd_path.read_text()) | {"log-outputs": ["log"]}))
    deployment.hosts["control"].append(4)
    settings = None if has_applied_settings else SETTINGS
    assert "Kept the edit" in deployment.write_files(settings).stdout

    node, etcd = deployment.read_config(11, "node"), json.loads(etcd_path.read_text())
    assert (node["shard"][1]["path"], len(node["controllers"])) == ("edited.store", 4)
    assert (etcd["log-outputs"], etcd["data-dir"]) == (["log"], "etcd")
    assert deployment.get_address(4) in etcd["initial-cluster"]


@pytest.mark.parametrize("kind, host, role, key", [
    ("storage", 14, "node", "capacity_iops"), ("control", 4, "controller", "audit_log"),
    ("compute", 22, "agent", "state_directory")])
def test_added_machine_needs_the_settings_that_were_not_recorded(deployment, kind, host, role, key):
    deployment.write_files(SETTINGS)
    (deployment.directory / "applied-settings.toml").unlink()  # As in version 0.1.0.
    deployment.write_files()
    files = deployment.read_files()
    deployment.hosts[kind].append(host)
    assert "--settings" in deployment.write_files(expected_exit_code=1).stderr
    assert deployment.read_files() == files

    deployment.write_files(SETTINGS)
    assert (deployment.read_config(host, role)[key]
            == deployment.read_config(host - 1, role)[key])


@pytest.mark.parametrize("settings, message", [
    ("node.capacity_iops = 1", "capacity_iops, which was edited"),
    ("machine.absent.node.capacity_iops = 1", "expected a machine of the address list"),
    ("machine.'{}'.nodes.capacity_iops = 1", "expected one of the tables"),
    ("machine.'{}' = 1", "table"),
    ("node.scrub_intervall = '1h'", "node.toml would be invalid, so nothing was written: scrub"),
    ("controller.default_tier = 'Premium'", "expected one of standard, performance, premium"),
    ("controller.rebuilds_per_store = '4'", "rebuilds_per_store: expected an integer"),
    ("machine = 1", "table"),
    ("node.shard = {{}}", "shard"),
])
def test_invalid_settings_change_nothing(deployment, settings, message):
    deployment.write_files(SETTINGS)
    path = deployment.get_path(13, "node.toml")
    path.write_text(path.read_text().replace("10000", "30000"))
    files = deployment.read_files()
    assert message in deployment.write_files(
        settings.format(deployment.get_address(11)), expected_exit_code=1).stderr
    assert deployment.read_files() == files


def test_former_control_machine_keeps_no_secret_of_the_control_plane(deployment):
    deployment.hosts["control"] = [1, 2, 11]
    deployment.write_files(SETTINGS)
    expected_files = deployment.read_files()

    deployment.hosts["control"] = [1, 2, 3]
    error = deployment.write_files(expected_exit_code=1).stderr
    assert deployment.read_files() == expected_files

    for name in re.search("first delete (.*?) from", error)[1].split(", "):
        deployment.get_path(11, name).unlink()
    deployment.write_files()
    assert {path.name for path in deployment.get_path(11).iterdir()} == {
        "ca.pem", "node.token", "node.toml"}
