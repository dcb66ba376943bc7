"""Partitions the processes of one cluster, inside a network namespace of their own."""

import ctypes
import subprocess

from harness import run_command

CLONE_NEWNET = 0x40000000
PORT_PROTOCOLS = "meta l4proto { tcp, udp }"
LOOPBACK_ADDRESS = "127.0.0.1"
DISCARD_ADDRESS = "127.0.0.2"


class Network:
    """A connection's server is known by its port, and its client by the group id of its socket,
    which becomes the connection's mark. With AF_XDP, each shard is behind a veth of this namespace,
    and its address identifies the connections that it opens.
    """

    def __init__(self):
        """Moves the calling thread, and all that it starts later, to a new network namespace."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace for partitions")
        run_command("ip", "link", "set", "lo", "up")

    def mark_connections(self, processes):
        rules = "".join(f"ct state new meta skgid {process.group_id} ct mark set "
                        f"{process.group_id}\n" for process in processes)
        shard_rules = "".join(
            f"ct state new ip saddr {address} ct mark set {process.group_id}\n"
            for process in processes for address in process.addresses - {LOOPBACK_ADDRESS})
        run_command("nft", "-f", "-", input=format_table(
            "marks", output=rules, prerouting=f"ip daddr {DISCARD_ADDRESS} drop\n{shard_rules}"))

    def drop_packets(self, table_name, links):
        """Drops what each (sender, receiver) of `links` sends, whichever of them has connected."""
        matches = []
        for sender, receiver in links:
            matches += [f"ct mark {sender.group_id} {PORT_PROTOCOLS} th dport {port}"
                        for port in receiver.ports]
            matches += [f"ct mark {receiver.group_id} {PORT_PROTOCOLS} th sport {port}"
                        for port in sender.ports]
        rules = "".join(f"{match} drop\n" for match in matches)
        # A drop on output would be reported to the sender, and no filter precedes an XDP program.
        # So the packets for a veth are rerouted to lo, and dropped there.
        veth_rules = "".join(f"{match} oif != lo ip daddr set {DISCARD_ADDRESS}\n"
                             for match in matches)
        run_command("nft", "-f", "-", input=format_table(
            table_name, input=rules, forward=rules, reroute=veth_rules))

    def restore_packets(self, table_name):
        run_command("nft", "delete", "table", "ip", table_name)


def format_table(table_name, **rules_by_chain):
    """A chain is named after its hook, except `reroute`, which follows `output`."""
    chains = ""
    for name, rules in rules_by_chain.items():
        header = "route hook output priority 1" if name == "reroute" \
            else f"filter hook {name} priority 0"
        chains += f"chain {name}_rules {{\ntype {header}\n{rules}}}\n"
    return f"table ip {table_name} {{\n{chains}}}\n"


def can_partition():
    """Returns whether this process may create a network namespace and filter its connections."""
    command = ["unshare", "--net", "nft", format_table("probe", input="ct mark 1 drop\n")]
    return subprocess.run(command, capture_output=True).returncode == 0
