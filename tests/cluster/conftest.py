"""Fixtures that run real clusters. Each cluster is deleted when its test ends."""

import contextlib
import json
import socket
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest

from deployment import Deployment
from harness import KEEL_BINARY, TIMEOUT_SECONDS, DevCluster, format_flags, run_keel, wait_until
from volume_backups import BackupSetup


PORT_BLOCK_SIZE = 32


@contextlib.contextmanager
def hold_port_block(cluster):
    """Binds a block's unused first port, so that no other cluster takes it while this is down."""
    url = tomllib.loads(cluster.config_path.read_text())["controllers"][0]
    port = int(url.rpartition(":")[2])
    with socket.socket() as reservation:
        # Another cluster's `keel dev up` may be probing the port.
        with contextlib.suppress(OSError):
            reservation.bind(("127.0.0.1", port - port % PORT_BLOCK_SIZE))
        yield


@contextlib.contextmanager
def run_cluster(directory, **options):
    cluster = DevCluster(directory)
    try:
        # Several clusters run at once, and each would pin its cores to the same CPUs.
        # They also share the disk, which must not decide what admission accepts.
        defaults = {"polling": "block", "capacity_iops_min": 40_000}
        cluster.run_dev("up", *format_flags(defaults | options))
        with hold_port_block(cluster):
            yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(tmp_path, exit_stack):
    """A function that takes the flags of `keel dev up`, such as start_cluster(media="ram")."""
    return lambda directory=tmp_path / "cluster", **options: exit_stack.enter_context(
        run_cluster(directory, **options))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture(params=["file", "ram"])
def media(request):
    """Runs the test once for each kind of media."""
    return request.param


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """One cluster for the tests of a module that inject no faults."""
    # On ram media, admission does not depend on how busy the disk was during calibration.
    with run_cluster(tmp_path_factory.mktemp("shared") / "cluster", media="ram") as cluster:
        yield cluster


@pytest.fixture
def start_process(exit_stack):
    """A function that starts a background process, which is killed when the test ends."""
    def start(*arguments, **options):
        process = subprocess.Popen([str(argument) for argument in arguments], **options)
        exit_stack.callback(process.wait)
        exit_stack.callback(process.kill)
        return process
    return start


@pytest.fixture
def deployment(tmp_path, start_process):
    return Deployment(tmp_path, start_process)


@pytest.fixture
def second_agent_settings():
    """Further lines of the second host's agent.toml. A test module may override this fixture."""
    return ""


@pytest.fixture
def run_on_second_host(cluster, exit_stack, start_process, second_agent_settings):
    """A function that runs `keel` with an agent of its own, as on another compute host."""
    # A short path, for the Unix sockets.
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
    client_config = tomllib.loads(cluster.config_path.read_text())
    access = "".join(f"{key} = {json.dumps(client_config[key])}\n"
                     for key in ("controllers", "ca_file", "token"))
    (directory / "agent.toml").write_text(
        access + 'name = "second-host"\nstate_directory = "."\n' + second_agent_settings)
    (directory / "client.toml").write_text(access + 'agent_socket = "agent.sock"\n')
    agent = start_process(KEEL_BINARY, "agent", "run", "--config", directory / "agent.toml")
    wait_until((directory / "agent.sock").exists, "the second agent listens")

    def run(*arguments, **options):
        return run_keel(*arguments, config_path=directory / "client.toml", **options)
    run.agent_process = agent
    yield run
    agent.terminate()
    assert agent.wait(TIMEOUT_SECONDS) == 0


@pytest.fixture
def backups(start_cluster, exit_stack):
    """A BackupSetup without a daemon."""
    return BackupSetup.start_server(start_cluster(media="ram"), exit_stack)
