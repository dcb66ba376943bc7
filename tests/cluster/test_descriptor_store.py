"""Restarts of an agent whose service manager keeps its descriptors."""

import json
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness import KEEL_BINARY, TIMEOUT_SECONDS, wait_until
from test_vhost import SCENARIO

sys.path.append(str(Path(__file__).parents[2] / "bench"))
from service_manager import run_service  # noqa: E402


@pytest.fixture
def agent(cluster, exit_stack):
    cluster.create_volume("disk", "4MiB")
    cluster.run_dev("kill", "agent")
    return exit_stack.enter_context(run_service(
        [KEEL_BINARY, "agent", "run", "--config", cluster.get_config_path("agent")],
        cluster.directory / "agent/log"))


def test_vhost_connection_survives_an_upgrade_and_a_crash(cluster, agent, start_process, tmp_path):
    socket_path = cluster.attach_volume("disk", "--vhost")
    nodes = cluster.get_stripe_nodes("disk")
    for node in nodes:
        cluster.run_dev("pause", node)
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    # It fails if its connection ends.
    bench = start_process(KEEL_BINARY, "bench", tmp_path / "scenario.toml", "--interface=vhost",
                          "--uri", socket_path, "--json", stdout=subprocess.PIPE)
    for signal_number in signal.SIGTERM, signal.SIGKILL:
        wait_until(agent.has_saved_sessions, "the agent has saved the session")
        agent.stop_process(signal_number)
        agent.start_process()
    for node in nodes:
        cluster.run_dev("resume", node)

    output, _ = bench.communicate(timeout=TIMEOUT_SECONDS)
    assert bench.returncode == 0
    assert json.loads(output)["checked_block_count"] >= 1024


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["term", "kill"])
def test_nbd_client_connects_during_a_restart(cluster, agent, signal_number):
    socket_path = cluster.attach_volume("disk").partition("socket=")[2]
    agent.stop_process(signal_number)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(TIMEOUT_SECONDS)
        connection.connect(socket_path)
        agent.start_process()
        assert connection.recv(8) == b"NBDMAGIC"

    cluster.detach_volume("disk")
    agent.receive_pending_notifications()
    assert not agent.descriptors


def test_descriptor_without_an_attachment_is_removed(cluster, agent):
    cluster.attach_volume("disk")
    agent.stop_process(signal.SIGKILL)
    assert agent.descriptors
    record_path, = cluster.directory.glob("agent/**/*.attachment")
    record_path.unlink()
    agent.start_process()
    assert not agent.descriptors
