"""Caps on a real cluster. The bounds on rates are upper ones, which a slow machine meets."""

import concurrent.futures
import contextlib
import itertools
import json
import time

import nbd
import pytest

from harness import KIB

CAP_IOPS = 200

MISBEHAVING_CLIENTS = """
phase = [{ name = "run", warm_up = "4s", duration = "2s", read_share = 1 }]
""" + "".join(f"""
[[group]]
name = "{name}"
role = "aggressor"
limit_iops = {CAP_IOPS}
stripes = 8
working_set = "1MiB"
depth = 32
own_client = true
{keys}
""" for name, keys in {"honest": 'hot_share = 0.9\nhot_interval = "300ms"',
                       "unpaced": "pacing = false",
                       "lying": "pacing = false\ntrue_counters = false"}.items())


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(media="ram")


def count_reads_until_failure(uri):
    read_count = 0
    handle = nbd.NBD()
    with contextlib.suppress(nbd.Error):
        handle.connect_uri(uri)
        for offset in itertools.cycle(range(0, handle.get_size(), 64 * KIB)):
            handle.pread(4 * KIB, offset)
            read_count += 1
    return read_count


@pytest.mark.parametrize("is_detaching", [False, True], ids=["takeover", "detach"])
def test_successive_holders_share_one_cap(cluster, run_on_second_host, is_detaching):
    cluster.create_volume("data", "4MiB", stripes=8, limit_iops=CAP_IOPS)
    hosts = [cluster.run_keel, run_on_second_host] * 10
    readers = []
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(len(hosts)) as executor:
        for run_keel in hosts:
            uri = run_keel("volume", "attach", "data", "--force").stdout.strip()
            readers.append(executor.submit(count_reads_until_failure, uri))
            time.sleep(0.05)
            if is_detaching or len(readers) == len(hosts):
                run_keel("volume", "detach", "data", "--force")
    read_count = sum(reader.result() for reader in readers)
    cap_ratio = read_count / (time.monotonic() - start_time) / CAP_IOPS
    print(f"cap_ratio={cap_ratio:.3f}")
    assert 0 < cap_ratio <= 1.01


def test_only_clients_that_exceed_their_cap_are_confined(start_cluster, tmp_path):
    cluster = start_cluster(media="ram", controllers=3)
    cluster.run_dev("kill", "controller-0")  # The nodes must agree on another auditor.
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(MISBEHAVING_CLIENTS)
    report = json.loads(cluster.run_keel("bench", scenario_path, "--json").stdout)

    log = "".join(path.read_text() for path in cluster.directory.glob("controller-*/log"))
    assert log.count("is confined") == 2
    # Unconfined, they would get the cap from each of the four shards.
    for group in report["phases"][0]["groups"]:
        assert 0 < group["total"]["iops"] <= 1.2 * CAP_IOPS, group["name"]
        assert group["total"]["submission_cap_ratio"] > 0


@pytest.mark.parametrize("killed_count", [0, 1], ids=["three_members", "four_members"])
def test_writes_to_three_copies_count_once(start_cluster, tmp_path, killed_count):
    """A degraded quorum has two replicas and both witnesses."""
    cluster = start_cluster(media="ram", nodes=5)
    faults = killed_count * '{ at = "0s", action = "kill", node = 0 }'
    scenario = MISBEHAVING_CLIENTS.replace("read_share = 1", f"read_share = 0, fault = [{faults}]")
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(scenario.replace("stripes = 8", "stripes = 8\ncopies = 3"))
    report = cluster.query_json("bench", scenario_path, "--directory", cluster.directory)

    assert (cluster.directory / "controller-0/log").read_text().count("is confined") == 2
    for group in report["phases"][0]["groups"]:
        assert 0 < group["total"]["iops"] <= 1.2 * CAP_IOPS, group["name"]
