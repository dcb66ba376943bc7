"""`keel cluster init`, with a loopback address for each machine."""

import json
import random
import signal
import tempfile
import time
from pathlib import Path

import pytest

from checked_disk import BLOCK_BYTES, CheckedDisk
from harness import KEEL_BINARY, TIMEOUT_SECONDS, run_keel, wait_until

SETTINGS = """
etcd = {{ data-dir = "etcd" }}
controller = {{ space_overcommit = inf, audit_log = "audit.log" }}
node = {{ capacity_iops = 10000, shard = [{{ path = "0.store" }}, {{ path = "1.store" }}] }}
agent = {{ state_directory = "state", socket_directory = "{}" }}
client = {{ ping_timeout = "1500ms" }}
"""


def test_configured_machines_form_a_cluster(tmp_path, start_process, exit_stack):
    # The ports are fixed, so concurrent runs differ in their addresses.
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    lines = [f"control {prefix}.1", "", f"compute {prefix}.1  # The same machine."]
    lines += [f"control {prefix}.{host}" for host in (2, 3)]
    lines += [f"storage\t{prefix}.{host} rack-{host}" for host in (2, 3, 4)]
    (tmp_path / "machines").write_text("\ufeff" + "\r\n".join(lines))
    socket_directory = exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
    (tmp_path / "settings").write_text(SETTINGS.format(socket_directory))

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
    wait_until(lambda: len(json.loads(run_client("node", "list", "--json"))) == 3, "nodes are up")
    wait_until(Path(socket_directory, "agent.sock").exists, "the agent listens")
    volume = json.loads(run_client("volume", "create", "data", "--size=1MiB", "--json"))
    disk = CheckedDisk(run_client("volume", "attach", "data", machine=f"{prefix}.1").strip())
    disk.fill_volume()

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


@pytest.mark.parametrize("text, message", [
    ("control host.example", "machines:1: expected a numeric address"),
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
