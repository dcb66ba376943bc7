"""Shards behind network namespaces of their own, on AF_XDP and on kernel UDP."""

import json
import os

import pytest

from checked_disk import CheckedDisk
from harness import KEEL_BINARY, run_command
from namespaces import get_kernel_counter, list_interfaces, list_namespaces

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

SCENARIO = """
[[group]]
name = "tenant"
tier = "performance"
count = 4
working_set = "1MiB"
reservation_iops = 200
rate_iops = 200
own_client = true

[[phase]]
name = "steady"
duration = "1s"
"""
RESTART_FAULTS = """
fault = [{ at = "100ms", action = "kill", node = 1 }, { at = "300ms", action = "start", node = 1 }]
"""


def count_kernel_datagrams(cluster):
    return get_kernel_counter(cluster, "Udp", "InDatagrams")


def count_packets_to_shards(cluster):
    links = [json.loads(run_command("ip", "-json", "-stats", "link", "show", name).stdout)[0]
             for name in list_interfaces(cluster.get_cluster_id())]
    return sum(link["stats64"]["tx"]["packets"] for link in links)


def has_xdp_program(namespace):
    return "xdp" in json.loads(
        run_command("ip", "-json", "-netns", namespace, "link", "show", "eth0").stdout)[0]


@pytest.mark.parametrize("network, mtu", [("xdp", None), ("xdp", 1500), ("udp", 1500)])
def test_data_survives_the_restart_of_each_node_and_of_the_cluster(start_cluster, network, mtu):
    cluster = start_cluster(network=network, mtu=mtu, media="ram")
    cluster_id = cluster.get_cluster_id()
    namespaces = list_namespaces(cluster_id)
    assert [has_xdp_program(name) for name in namespaces] == [network == "xdp"] * 4
    cluster.create_volume("data", "16MiB", stripes=4)
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()

    for node_number, namespace in enumerate(namespaces):
        cluster.run_dev("kill", node_number)
        assert not has_xdp_program(namespace)
        disk.write_random_blocks(100)
        cluster.run_dev("start", node_number)
        cluster.detach_and_wait_until_clean("data")
        disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()

    cluster.detach_volume("data")
    cluster.run_dev("down")
    assert list_namespaces(cluster_id) == list_interfaces(cluster_id) == []
    cluster.run_dev("up")
    assert list_namespaces(cluster_id) == namespaces
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_requests_bypass_the_kernel_only_with_xdp(start_cluster, tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    cluster = start_cluster(network="xdp", media="ram", nodes=3, cores_per_node=2)
    cluster.run_dev("add-node")
    assert len(list_namespaces(cluster.get_cluster_id())) == 8
    cluster.run_keel("bench", scenario_path, "--directory", cluster.directory)
    # The CPU calibration and the shards' own clients use kernel sockets on any network.
    datagram_count = count_kernel_datagrams(cluster)
    packet_count = count_packets_to_shards(cluster)
    cluster.run_keel("bench", scenario_path, "--directory", cluster.directory)
    assert count_packets_to_shards(cluster) - packet_count > 800
    xdp_datagram_count = count_kernel_datagrams(cluster) - datagram_count

    cluster.run_dev("down")
    cluster.run_dev("up", "--network=udp", "--mtu=9000")
    datagram_count = count_kernel_datagrams(cluster)
    cluster.run_keel("bench", scenario_path, "--directory", cluster.directory)
    assert count_kernel_datagrams(cluster) - datagram_count > 2 * xdp_datagram_count


@pytest.mark.parametrize("interface", ["native", "nbd", "vhost"])
def test_bench_verifies_its_blocks_while_it_restarts_a_node(start_cluster, tmp_path, interface):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO + RESTART_FAULTS)
    cluster = start_cluster(network="xdp")
    process_id = cluster.get_processes()["node-1"]["pid"]
    cluster.run_keel("bench", scenario_path, "--directory", cluster.directory,
                     f"--interface={interface}")
    assert cluster.get_processes()["node-1"]["pid"] not in (None, process_id)


def test_cluster_moves_between_loopback_and_xdp(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.create_volume("data", "4MiB")
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    assert "the running cluster" in cluster.run_dev(
        "up", "--network=xdp", expected_exit_code=1).stderr
    for network, namespace_count in ("xdp", 4), ("udp", 0):
        cluster.detach_volume("data")
        cluster.run_dev("down")
        cluster.run_dev("up", f"--network={network}")
        assert len(list_namespaces(cluster.get_cluster_id())) == namespace_count
        disk.connect(cluster.attach_volume("data"))
        disk.verify_volume()


def test_node_names_a_missing_privilege_or_queue(start_cluster):
    cluster = start_cluster(network="xdp", media="ram")
    cluster.run_dev("kill", 0)
    config_path = cluster.get_config_path("node-0")
    command = [KEEL_BINARY, "node", "run", "--config", config_path]

    result = run_command("setpriv", "--bounding-set=-net_raw", *command, expected_exit_code=1)
    assert "AF_XDP needs CAP_BPF, CAP_NET_ADMIN and CAP_NET_RAW" in result.stderr
    config_path.write_text(config_path.read_text() + "xdp_queue = 1000\n")
    result = run_command(*command, expected_exit_code=1)
    assert "queue 1000 on eth0" in result.stderr and "the queue must exist" in result.stderr


@pytest.mark.parametrize("network", ["udp", "xdp"])
def test_cores_sell_less_if_a_block_needs_several_packets(start_cluster, network):
    """Each shard reads the MTU of its own interface, in its own network namespace."""
    cluster = start_cluster(network=network, mtu=1500, media="ram", nodes=3)
    assert cluster.query_json("cluster", "status")["capacity_iops"] <= 3 * 60_000
