"""The transport on real sockets: IPv6, and networks that block, lose or repeat packets."""

import os
import re
import socket
import struct
import tomllib

import pytest

from checked_disk import create_filled_volume
from harness import TIMEOUT_SECONDS, read_url, wait_until
from namespaces import get_kernel_counter, run_in_namespaces

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

# See src/data_plane/rpc/packet.h.
DATA_PACKET_TYPE = 5


def drop_packets(cluster, match):
    """Makes the shards' kernels drop the packets of an nftables `match`, in both directions."""
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}\n"
        for hook in ("input", "output"))
    run_in_namespaces(cluster, "nft", "--file=-", input=f"table inet test {{\n{chains}}}\n")


def sum_metric(cluster, process_name, pattern):
    address = cluster.get_processes()[process_name]["metrics_address"]
    return sum(float(line.rpartition(" ")[2])
               for line in read_url(f"http://{address}/metrics").splitlines()
               if re.match(pattern, line))


def get_shard_endpoint(cluster, node_name):
    shard, = tomllib.loads(cluster.get_config_path(node_name).read_text())["shard"]
    return shard["listen"]


def resync_replica(cluster, disk):
    """One replica misses writes and pulls them from the other, which then dies."""
    first, second, _ = cluster.get_stripe_nodes("data")
    cluster.run_dev("kill", first)
    disk.fill_volume()
    cluster.run_dev("start", first)
    cluster.detach_and_wait_until_clean("data")
    disk.connect(cluster.attach_volume("data"))
    cluster.run_dev("kill", second)
    disk.verify_volume()


@needs_root
def test_tcp_carries_io_and_recovery_until_udp_is_unblocked(start_cluster):
    cluster = start_cluster(network="udp", mtu=1500, media="ram")
    disk = create_filled_volume(cluster)
    drop_packets(cluster, "meta l4proto udp")
    disk.verify_volume()
    resync_replica(cluster, disk)

    run_in_namespaces(cluster, "nft", "delete", "table", "inet", "test")

    def reads_without_tcp():
        segment_count = get_kernel_counter(cluster, "Tcp", "OutSegs")
        disk.verify_volume()
        return get_kernel_counter(cluster, "Tcp", "OutSegs") - segment_count < 100
    wait_until(reads_without_tcp, "the reads have returned to UDP")


@needs_root
def test_lossy_network_with_an_mtu_of_1500_needs_no_ip_fragments(start_cluster):
    cluster = start_cluster(network="udp", mtu=1500, media="ram")
    drop_packets(cluster, "meta l4proto udp numgen inc mod 50 == 0")
    resync_replica(cluster, create_filled_volume(cluster))
    assert sum_metric(cluster, "agent", "keel_network_lost_packets_total") > 0
    for counter_name in "FragCreates", "ReasmReqds":
        assert get_kernel_counter(cluster, "Ip", counter_name) == 0


def test_shards_on_ipv6_serve_beside_shards_on_ipv4(start_cluster):
    cluster = start_cluster(nodes=3)
    for node_name in "node-0", "node-1":
        cluster.run_dev("kill", node_name)
        endpoint = get_shard_endpoint(cluster, node_name)
        path = cluster.get_config_path(node_name)
        path.write_text(path.read_text().replace(endpoint, endpoint.replace("127.0.0.1", "[::1]")))
        assert get_shard_endpoint(cluster, node_name).startswith("[::1]:")
        cluster.run_dev("start", node_name)
    resync_replica(cluster, create_filled_volume(cluster))


def capture_write(interface, disk, port):
    """Returns the packet of a new write to the shard behind `interface`."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        capture.bind((interface, 3))  # ETH_P_ALL
        capture.settimeout(TIMEOUT_SECONDS)
        disk.write_random_blocks(1)
        while True:
            frame = capture.recv(1 << 16)
            if len(frame) < 4096 or frame[9] != socket.IPPROTO_UDP:
                continue
            destination_port, = struct.unpack_from("!H", frame, 22)
            packet_type, packet_bytes = struct.unpack_from("<BxH", frame, 28)
            if (destination_port, packet_type) == (port, DATA_PACKET_TYPE):
                return frame[28:28 + packet_bytes]


@needs_root
@pytest.mark.parametrize("network", ["udp", "xdp"])
def test_forged_replayed_and_truncated_packets_are_only_counted(start_cluster, network):
    cluster = start_cluster(network=network, mtu=9000, media="ram")
    disk = create_filled_volume(cluster)
    node_name, other_replica, _ = cluster.get_stripe_nodes("data")
    host, _, port = get_shard_endpoint(cluster, node_name).rpartition(":")
    interface = f"keel{cluster.get_cluster_id()[:7]}-{node_name.removeprefix('node-')}"
    packet = capture_write(interface, disk, int(port))
    disk.fill_volume()

    packets = {"replayed": packet, "truncated": packet[:-1],
               "forged": packet[:2000] + bytes([packet[2000] ^ 1]) + packet[2001:]}

    def count_drops(reason):
        pattern = f'keel_network_dropped_packets_total.*role="server",reason="{reason}"'
        return sum_metric(cluster, node_name, pattern)
    expected_counts = {reason: count_drops(reason) + 10 for reason in packets}
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for payload in 10 * list(packets.values()):
            sender.sendto(payload, (host, int(port)))
    wait_until(lambda: all(count_drops(reason) >= expected_counts[reason] for reason in packets),
               f"the shard has counted {expected_counts}")
    cluster.run_dev("kill", other_replica)
    disk.verify_volume()
