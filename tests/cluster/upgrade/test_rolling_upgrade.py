"""A rolling upgrade to the release of level_2.patch, which KEEL_NEXT_BINARY names, and back."""

import logging
import os
import signal
import struct
import sys
from pathlib import Path

import pytest

from checked_disk import BLOCK_BYTES
from harness import KEEL_BINARY, run_command, wait_until
from rolling_restart import QemuLoad, restart_processes, stop_process

sys.path.append(str(Path(__file__).parents[3] / "bench"))
from service_manager import run_service  # noqa: E402

NEXT_BINARY = os.environ["KEEL_NEXT_BINARY"]
# The value of the patch's field in a record and in a superblock, and its log line for the wire.
LEVEL_2_VALUE = "level-2-value"

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
RACKS = [["node-0", "node-3"], ["node-1"], ["node-2"]]
NODES = sorted(name for rack in RACKS for name in rack)
STEPS = [*([name] for name in CONTROLLERS), *RACKS, ["agent"]]


def get_version(keel_binary):
    return run_command(keel_binary, "--version").stdout.split()[1]


def count_daemons(cluster):
    return {count["release"]["version"]:
            (count["controller_count"], count["node_count"], count["holder_count"])
            for count in cluster.query_json("cluster", "status")["releases"]}


def read_log(cluster, name):
    return (cluster.directory / name / "log").read_text()


def read_superblock(cluster, name):
    with cluster.get_store_path(name).open("rb") as store:
        return store.read(BLOCK_BYTES)


def list_level_2_formats(cluster):
    """Returns those of "record", "store" and "wire" in which the patch's field has appeared."""
    texts = {
        "record": cluster.run_etcdctl("get", "--prefix", "/keel/nodes/"),
        "store": "".join(read_superblock(cluster, name).decode("latin-1") for name in NODES),
        "wire": "".join(read_log(cluster, name) for name in NODES)}
    return {name for name, text in texts.items() if LEVEL_2_VALUE in text}


def restart_daemons(cluster, load, steps, keel_binary):
    for names in steps:
        load.longest_seconds = 0
        restart_processes(cluster, load, names, keel_binary)
        cluster.wait_until_healthy()
        logging.warning("%s to %s: the longest request took %.0f ms", " and ".join(names),
                        get_version(keel_binary), 1000 * load.longest_seconds)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(controllers=len(CONTROLLERS), nodes=len(NODES))
    cluster.reconfigure_process("node-3", 'failure_domain = "node-0"')
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture
def load(cluster, start_process):
    cluster.create_volume("data", "8MiB", stripes=4)
    with QemuLoad(start_process, cluster.attach_volume("data")).run_in_background() as load:
        yield load


def test_cluster_upgrades_and_returns_until_the_level_is_raised(cluster, load):
    version, next_version = get_version(KEEL_BINARY), get_version(NEXT_BINARY)
    all_daemons = (len(CONTROLLERS), len(NODES), 1)
    assert cluster.query_json("cluster", "upgrade") == {"feature_level": 1}

    restart_daemons(cluster, load, STEPS, NEXT_BINARY)
    assert count_daemons(cluster) == {next_version: all_daemons}
    assert "can raise it to 2" in cluster.run_keel("cluster", "status").stdout
    assert list_level_2_formats(cluster) == set()

    restart_daemons(cluster, load, STEPS, KEEL_BINARY)
    assert count_daemons(cluster) == {version: all_daemons}

    # In this order, each kind of daemon is the first to differ from the others once.
    last_steps = [["node-1"], ["controller-0"]]
    restart_daemons(
        cluster, load, [names for names in reversed(STEPS) if names not in last_steps], NEXT_BINARY)
    assert count_daemons(cluster) == {version: (1, 1, 0), next_version: (2, 3, 1)}
    refusal = cluster.run_keel("cluster", "upgrade", expected_exit_code=1).stderr
    assert f'by controller "controller-0" ({version}), node "node-1" ({version});' in refusal
    restart_daemons(cluster, load, last_steps, NEXT_BINARY)
    assert list_level_2_formats(cluster) == set()

    load.longest_seconds = 0
    assert cluster.query_json("cluster", "upgrade") == {"feature_level": 2}
    wait_until(lambda: list_level_2_formats(cluster) == {"record", "store", "wire"},
               "all formats have level 2")
    load.wait_for_progress()
    logging.warning("level 2: the longest request took %.0f ms", 1000 * load.longest_seconds)
    restart_daemons(cluster, load, RACKS[:1], NEXT_BINARY)


def test_agent_upgrades_and_returns_with_the_descriptor_store(cluster, exit_stack, start_process):
    cluster.create_volume("data", "8MiB", stripes=4)
    cluster.run_dev("kill", "agent")
    arguments = ["agent", "run", "--config", cluster.get_config_path("agent")]
    agent = exit_stack.enter_context(
        run_service([KEEL_BINARY, *arguments], cluster.directory / "agent/log"))

    with QemuLoad(start_process, cluster.attach_volume("data")).run_in_background() as load:
        load.wait_for_progress()
        for keel_binary in NEXT_BINARY, KEEL_BINARY:
            version = get_version(keel_binary)
            load.longest_seconds = 0
            agent.command = [keel_binary, *arguments]
            agent.stop_process(signal.SIGTERM)
            assert agent.descriptors
            agent.start_process()
            load.wait_for_progress()
            logging.warning("agent to %s: the longest request took %.0f ms", version,
                            1000 * load.longest_seconds)
            wait_until(lambda: count_daemons(cluster).get(version, (0, 0, 0))[2] == 1,
                       f"the holder has version {version}")


def test_earlier_release_is_refused_after_the_upgrade(cluster, load, start_process):
    restart_daemons(cluster, load, [names for names in STEPS if names != ["node-1"]], NEXT_BINARY)
    stop_process(cluster, "node-1")
    wait_until(lambda: '"node-1" ({}, down)'.format(get_version(KEEL_BINARY)) in cluster.run_keel(
        "cluster", "upgrade", expected_exit_code=1).stderr, "node-1 is down")
    cluster.run_keel("cluster", "upgrade", "--ignore-down")
    wait_until(lambda: LEVEL_2_VALUE.encode() in read_superblock(cluster, "node-2"),
               "the store of node-2 has level 2")

    def check_refusal(name, expected_text):
        stop_process(cluster, name)
        role = name.partition("-")[0]
        log_path = cluster.directory / f"{name}.output"
        with log_path.open("w") as log:
            process = start_process(
                KEEL_BINARY, role, "run", "--config", cluster.get_config_path(name), stderr=log)
        wait_until(lambda: expected_text in log_path.read_text(), f"{name} logs its refusal")
        process.kill()
        process.wait()
        run_command(NEXT_BINARY, "dev", "start", name, "--directory", cluster.directory)

    check_refusal("node-1", "the cluster has feature level 2, but node")
    cluster.wait_until_healthy()
    check_refusal("controller-0", "the cluster has feature level 2, but this controller")
    store_version, = struct.unpack_from("<I", read_superblock(cluster, "node-2"), 12)
    check_refusal("node-2", f"the store has format version {store_version}")
    check_refusal("agent", "the cluster has feature level 2, but holder")
    cluster.wait_until_healthy()
    load.wait_for_progress()


@pytest.mark.parametrize("format_name", ["record", "store", "wire"])
def test_field_that_ignores_the_level_is_detected(cluster, load, monkeypatch, format_name):
    monkeypatch.setenv(f"KEEL_TEST_UNCONDITIONAL_{format_name.upper()}", "1")
    # The earlier controllers could not read such a record.
    for name in CONTROLLERS:
        stop_process(cluster, name)
    for name in [*CONTROLLERS, *NODES, "agent"]:
        stop_process(cluster, name)
        run_command(NEXT_BINARY, "dev", "start", name, "--directory", cluster.directory)
    wait_until(lambda: list_level_2_formats(cluster) == {format_name}, "the field has appeared")
