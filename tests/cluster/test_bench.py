"""`keel bench` against a cluster and against nbdkit. No test judges a speed."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import KEEL_BINARY, TIMEOUT_SECONDS, read_url, run_keel, wait_until

TENANTS = """
[[group]]
name = "tenant"
tier = "performance"
count = 3
stripes = 2
working_set = "1MiB"
reservation_share = 0.1
volume_skew = 1
block_skew = 1

[[group]]
name = "bulk"
role = "aggressor"
limit_bandwidth = "20MiB"
stripes = 4
working_set = "2MiB"
request_size = "256KiB"
depth = 4
workers = 1
"""

ONE_VOLUME = """
[[group]]
name = "disk"
role = "aggressor"
working_set = "1MiB"
request_size = "8KiB"
block_skew = 1
depth = 32
"""

SPARSE_VOLUME = """
[[group]]
name = "sparse"
role = "aggressor"
size = "512MiB"
stripes = 4
working_set = "64KiB"
sparse = true
read_share = 1
depth = 4
"""

AGED_VOLUME = """
[[group]]
name = "aged"
stripes = 4
rate_iops = 200

[[group]]
name = "runaway"
role = "aggressor"
stripes = 4
depth = 4
"""

SHORT_PHASE = """
[[phase]]
name = "short"
warm_up = "0"
duration = "300ms"
"""

LONG_PHASE = """
[[phase]]
name = "long"
duration = "1h"
"""

FAULT_PHASES = """
[[phase]]
name = "faults"
warm_up = "100ms"
duration = "5s"
fault = [
  { at = "200ms", action = "pause", node = 1 },
  { at = "400ms", action = "resume", node = 1 },
  { at = "600ms", action = "kill", node = 1 },
  { at = "1s", action = "start", node = 1 },
]

[[phase]]
name = "recovered"
baseline = "faults"
wait_healthy = "120s"
groups = ["tenant"]
warm_up = "0"
duration = "500ms"
"""

RESYNC_PHASES = """
[[phase]]
name = "outage"
warm_up = "0"
duration = "1s"
read_share = 0
fault = [{ at = "100ms", action = "kill", node = 0 }]

[[phase]]
name = "resync"
load_phase = "short"
load_share = 0.1
duration = "8s"
read_share = 1
fault = [{ at = "0", action = "start", node = 0 }]
"""


@pytest.fixture
def write_scenario(tmp_path):
    def write(*parts):
        path = tmp_path / "scenario.toml"
        path.write_text("".join(parts))
        return path
    return write


@pytest.fixture
def start_nbdkit(tmp_path, start_process):
    """A function that takes nbdkit's arguments, and returns the process and its URI."""
    def start(*arguments):
        socket_path, pid_path = tmp_path / "nbd.sock", tmp_path / "nbdkit.pid"
        process = start_process(
            "nbdkit", "--foreground", "--unix", socket_path, "--pidfile", pid_path, *arguments)
        wait_until(pid_path.exists, "nbdkit listens")
        return process, f"nbd+unix:///?socket={socket_path}"
    return start


def start_long_phase(start_process, *arguments):
    """Returns `keel bench` once it has started LONG_PHASE."""
    bench = start_process(KEEL_BINARY, "bench", *arguments, stdout=subprocess.DEVNULL,
                          stderr=subprocess.PIPE, text=True, env={**os.environ, "KEEL_CONFIG": ""})
    assert any("phase long" in line for line in bench.stderr)
    return bench


@pytest.mark.parametrize("interface", ["native", "nbd", "vhost"])
def test_scenario_with_faults_reads_correct_data(start_cluster, write_scenario, interface):
    cluster = start_cluster(media="ram")
    result = run_keel("bench", write_scenario(TENANTS, FAULT_PHASES), "--json",
                      "--interface", interface, "--directory", cluster.directory)

    report = json.loads(result.stdout)
    faults, recovered = report["phases"]
    tenant, bulk = faults["groups"]
    assert report["error_count"] == 0
    assert report["storage_core_count"] == 4
    assert [fault["action"] for fault in faults["faults"]] == ["pause", "resume", "kill", "start"]
    assert faults["total"]["failover_count"] > 0
    assert [volume["offered_iops"] for volume in tenant["volumes"]] == pytest.approx(
        [200, 100, 200 / 3])
    assert 0 < bulk["total"]["bandwidth_cap_ratio"] <= 1.05
    assert [group["name"] for group in recovered["groups"]] == ["tenant"]
    assert recovered["worst_read_pool"]["p99_budget_us"] == 2000
    assert recovered["worst_read_pool"]["baseline_ratio"] > 0
    assert cluster.query_json("volume", "list") == []


def test_main_job_runs_on_aged_stores(write_scenario):
    scenario = write_scenario(AGED_VOLUME, SHORT_PHASE)
    cpu_list = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))  # Too few for spinning.
    result = subprocess.run(
        [Path(__file__).parents[2] / "bench/main-job", "--keel", KEEL_BINARY,
         "--scenario", scenario, "--json", "--data-gib=32", f"--cpus={cpu_list}"],
        stdout=subprocess.PIPE, check=True, timeout=TIMEOUT_SECONDS)
    figures = json.loads(result.stdout)
    assert figures["report"]["error_count"] == 0
    assert figures["report"]["checked_block_count"] > 100
    assert sum(figures["report"]["shard_used_gib"]) >= 2 * 32


def test_sparse_volume_is_verified_and_misses_the_map_cache(
        start_cluster, start_process, write_scenario):
    cluster = start_cluster(media="ram")
    node_names = [f"node-{index}" for index in range(4)]
    for name in node_names:
        cluster.reconfigure_process(name, 'map_cache = "64KiB"')
    cluster.wait_until_healthy()
    extent_count = 508
    result = run_keel("bench", write_scenario(SPARSE_VOLUME, SHORT_PHASE, "groups = []"),
                      "--json", "--directory", cluster.directory)
    report = json.loads(result.stdout)
    assert report["error_count"] == 0
    assert report["working_set_bytes"] == (16 + extent_count) * 4096
    assert report["checked_block_count"] == 16 + extent_count

    urls = [f"http://{process['metrics_address']}/metrics"
            for name, process in cluster.get_processes().items() if name in node_names]

    def count_misses():
        text = "".join(map(read_url, urls))
        return sum(map(float, re.findall(r"(?m)^keel_shard_map_misses_total\S* (\S+)", text)))

    # Only the phase's own reads can miss that often, once a checkpoint has written the leaves.
    start_long_phase(start_process, write_scenario(SPARSE_VOLUME, LONG_PHASE),
                     "--directory", cluster.directory)
    miss_count_min = count_misses() + 4 * extent_count
    wait_until(lambda: count_misses() >= miss_count_min, "reads miss the map cache")


def test_clients_without_backoff_return_to_a_restarted_node(start_cluster, write_scenario):
    """A bypass counts as a failover once its node has restarted, or has been silent for 3 s.

    Either passes here. LateReplicaTest checks that the clients detect the restart before that.
    """
    cluster = start_cluster(media="ram")
    scenario = write_scenario("""
        [[group]]
        name = "clients"
        count = 24
        own_client = true
        backoff = false
        stripes = 2
        working_set = "128KiB"
        rate_iops = 20
        [[phase]]
        name = "restart"
        duration = "6s"
        windows = true
        fault = [{ at = "0", action = "kill", node = 1 }, { at = "1s", action = "start", node = 1 }]
        """, SHORT_PHASE, f'wait_healthy = "{TIMEOUT_SECONDS}s"')
    report = json.loads(
        run_keel("bench", scenario, "--json", "--directory", cluster.directory).stdout)

    clients, = report["phases"][0]["groups"]
    assert clients["total"]["failover_count"] > 0
    assert len(clients["read_windows"]) == 51
    assert all(window["sample_count"] > 0 for window in clients["read_windows"])
    assert cluster.query_json("volume", "list") == []


@pytest.mark.parametrize("interface", ["native", "nbd"])
def test_overload_is_refused_or_held_back_without_an_error(
        shared_cluster, write_scenario, interface):
    scenario = write_scenario(ONE_VOLUME, """
        limit_iops = 2000
        [[group]]
        name = "neighbor"
        working_set = "1MiB"
        rate_iops = 100
        """, SHORT_PHASE, """
        [[phase]]
        name = "overload"
        duration = "1s"
        load_phase = "short"
        load_share = 100
        """)
    report = shared_cluster.query_json("bench", scenario, "--interface", interface)

    disk, neighbor = (group["total"] for group in report["phases"][1]["groups"])
    assert report["error_count"] == 0
    assert (disk["busy_latency"]["sample_count"] > 0) == (interface == "native")
    # NBD replies accumulate in the socket of a slow generator, so a window of their arrival times
    # says nothing about the gate. The next test bounds that accumulation.
    assert disk["iops_cap_ratio"] > 0
    assert interface == "nbd" or disk["iops_cap_ratio"] <= 1.05
    assert neighbor["busy_count"] == 0 and neighbor["iops"] > 0


def test_no_window_exceeds_the_cap_through_nbd(shared_cluster, write_scenario):
    scenario = write_scenario(ONE_VOLUME, "limit_iops = 1000", SHORT_PHASE.replace("300ms", "2s"))
    report = shared_cluster.query_json("bench", scenario, "--interface", "nbd")
    # However slow the generator is, at most its depth of 32 replies waits when a window starts.
    assert 0 < report["phases"][0]["groups"][0]["total"]["iops_cap_ratio"] <= 1.05 + 32 / 1000


@pytest.mark.parametrize("interface", ["native", "nbd", "vhost"])
def test_each_kind_of_aggressor_reads_correct_data(start_cluster, write_scenario, interface):
    behaviors = {
        "first-writes": "prefill = false",
        "overwritten": "overwrites = 1",
        "sub-block": "request_size = 512",
        "bursts": 'rate_iops = 1000\nburst_interval = "50ms"',
        "connections": "own_context = true\nconnections = 4\nflush = true",
    } | {action: f'action = "{action}"\naction_interval = "50ms"'
         for action in ("trim", "reconnect", "stall")}
    template = ONE_VOLUME.replace('request_size = "8KiB"', "")
    groups = [template.replace("disk", name) + keys for name, keys in behaviors.items()]
    cluster = start_cluster(media="ram", nodes=3)
    result = run_keel("bench", write_scenario(*groups, SHORT_PHASE.replace("300ms", "2s")),
                      "--json", "--interface", interface, "--directory", cluster.directory)

    report = json.loads(result.stdout)
    assert report["error_count"] == 0
    for group in report["phases"][0]["groups"]:
        assert group["total"]["latency"]["sample_count"] > 0
        assert (group["total"]["action_count"] > 0) == ("action" in behaviors[group["name"]])


def test_resync_is_measured_under_scaled_load(start_cluster, write_scenario):
    cluster = start_cluster(media="ram", nodes=3)
    scenario = write_scenario(ONE_VOLUME, "count = 3\nstripes = 1\n", SHORT_PHASE, RESYNC_PHASES)
    result = run_keel("bench", scenario, "--json", "--directory", cluster.directory)

    peak, outage, resync = json.loads(result.stdout)["phases"]
    changed_bytes = sum(volume["changed_bytes"] for volume in outage["groups"][0]["volumes"]
                        if "node-0" in volume["replica_nodes"])
    assert outage["recovery"] is None
    assert outage["in_flight_latency"]["sample_count"] > 0
    assert resync["total"]["offered_iops"] == pytest.approx(0.1 * peak["total"]["iops"])
    assert resync["recovery"]["duration_seconds"] > 0
    assert 0 < resync["recovery"]["resync_bytes"] <= 1.2 * changed_bytes


def test_partition_needs_a_command(shared_cluster, write_scenario):
    fault = 'fault = [{ at = "0", action = "isolate", node = 0 }]'
    result = run_keel("bench", write_scenario(TENANTS, SHORT_PHASE, fault),
                      "--directory", shared_cluster.directory, expected_exit_code=1)
    assert "--partition-command" in result.stderr


def test_refused_volumes_are_reported(shared_cluster, write_scenario):
    oversized = ONE_VOLUME + "count = 2\nreservation_iops = 10_000_000\nlimit_iops = 10_000_000\n"
    oversized += 'limit_bandwidth = "64GiB"\n'
    result = shared_cluster.run_keel("bench", write_scenario(TENANTS, oversized, SHORT_PHASE))
    assert "Volumes: 4." in result.stdout
    assert "Admission refused 2 further volumes" in result.stdout


@pytest.mark.parametrize("interface", ["native", "nbd"])
def test_interrupted_run_deletes_its_volumes(
        shared_cluster, write_scenario, start_process, interface):
    bench = start_long_phase(start_process, write_scenario(TENANTS, LONG_PHASE),
                             "--interface", interface, "--directory", shared_cluster.directory)
    assert len(shared_cluster.query_json("volume", "list")) == 4
    bench.send_signal(signal.SIGINT)
    assert "interrupted" in bench.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert bench.returncode == 1
    assert shared_cluster.query_json("volume", "list") == []


def test_faults_need_a_cluster_directory(write_scenario):
    result = run_keel("bench", write_scenario(TENANTS, FAULT_PHASES), expected_exit_code=1)
    assert "--directory" in result.stderr


def test_correct_nbd_server_passes(write_scenario, start_nbdkit):
    _, uri = start_nbdkit("memory", "1M")
    result = run_keel("bench", write_scenario(ONE_VOLUME, SHORT_PHASE), "--uri", uri, "--json")
    report = json.loads(result.stdout)
    assert report["error_count"] == 0
    assert report["checked_block_count"] >= 256


@pytest.mark.parametrize("nbdkit_arguments, expected_error", [
    (["null", "1M"], "zero block"),
    (["--filter=error", "memory", "1M", "error=ENOSPC", "error-pwrite-rate=1"], "no_space"),
    (["memory", "512K"], "working_set"),
])
def test_defective_nbd_server_fails(write_scenario, start_nbdkit, nbdkit_arguments, expected_error):
    _, uri = start_nbdkit(*nbdkit_arguments)
    result = run_keel("bench", write_scenario(ONE_VOLUME, SHORT_PHASE), "--uri", uri,
                      expected_exit_code=1)
    assert expected_error in result.stderr


def test_lost_nbd_connection_fails(write_scenario, start_nbdkit, start_process):
    nbdkit, uri = start_nbdkit("memory", "1M")
    bench = start_long_phase(start_process, write_scenario(ONE_VOLUME, LONG_PHASE), "--uri", uri)
    nbdkit.kill()
    assert "status=unavailable" in bench.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert bench.returncode == 1
