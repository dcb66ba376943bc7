"""The network namespaces of a cluster with `--network xdp` or `--mtu`, one for each shard."""

import socket
from pathlib import Path

from harness import run_command


def list_namespaces(cluster_id):
    return sorted(path.name for path in Path("/run/netns").glob(f"keel-dev-{cluster_id}-*"))


def list_interfaces(cluster_id):
    return [name for _, name in socket.if_nameindex() if name.startswith(f"keel{cluster_id[:7]}")]


def run_in_namespaces(cluster, *arguments, **options):
    return [run_command("ip", "netns", "exec", name, *arguments, **options).stdout
            for name in list_namespaces(cluster.get_cluster_id())]


def get_kernel_counter(cluster, protocol, counter_name):
    """Returns the sum of a counter in /proc/net/snmp."""
    total = 0
    for text in run_in_namespaces(cluster, "cat", "/proc/net/snmp"):
        names, values = (line.split() for line in text.splitlines()
                         if line.startswith(f"{protocol}:"))
        total += int(values[names.index(counter_name)])
    return total
