"""Partitions the processes of one cluster, inside a network namespace of their own."""

import ctypes
import subprocess

from harness import run_command

CLONE_NEWNET = 0x40000000
PORT_PROTOCOLS = "meta l4proto { tcp, udp }"


class Network:
    """Every process uses 127.0.0.1. A connection's server is known by its port, and its client by
    the group id of its socket, which becomes the connection's mark.
    """

    def __init__(self):
        """Moves the calling thread, and all that it starts later, to a new network namespace."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace for partitions")
        run_command("ip", "link", "set", "lo", "up")

    def mark_connections(self, processes):
        rules = "".join(f"ct state new meta skgid {process.group_id} ct mark set "
                        f"{process.group_id}\n" for process in processes)
        run_command("nft", "-f", "-", input=format_table("marks", "output", rules))

    def drop_packets(self, table_name, links):
        """Drops what each (sender, receiver) of `links` sends, whichever of them has connected."""
        rules = ""
        for sender, receiver in links:
            for port in receiver.ports:
                rules += f"ct mark {sender.group_id} {PORT_PROTOCOLS} th dport {port} drop\n"
            for port in sender.ports:
                rules += f"ct mark {receiver.group_id} {PORT_PROTOCOLS} th sport {port} drop\n"
        # A drop on output would be reported to the sender.
        run_command("nft", "-f", "-", input=format_table(table_name, "input", rules))

    def restore_packets(self, table_name):
        run_command("nft", "delete", "table", "ip", table_name)


def format_table(table_name, hook, rules):
    return f"table ip {table_name} {{\nchain rules {{\ntype filter hook {hook} priority 0\n" \
           f"{rules}}}\n}}\n"


def can_partition():
    """Returns whether this process may create a network namespace and filter its connections."""
    command = ["unshare", "--net", "nft", format_table("probe", "input", "ct mark 1 drop\n")]
    return subprocess.run(command, capture_output=True).returncode == 0
