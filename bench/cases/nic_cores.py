"""Lets spare CPUs stand in for the NICs of a development cluster's virtual network.

A veth delivers a packet on its sender's CPU, so a shard also pays for the client's receive path.
With a NAPI thread on the veth's peer, another CPU does that work, as a NIC and another host would.
A thread that polls without sleeping needs Linux 6.19.
"""

import os
import socket
import struct
import subprocess
import sys
import tomllib
from collections.abc import Sequence
from pathlib import Path

# From linux/netlink.h, linux/genetlink.h and linux/netdev.h.
NETLINK_GENERIC = 16
NLMSG_ERROR = 2
REQUEST_FLAGS, ACKNOWLEDGED_FLAGS, DUMP_FLAGS = 0x1, 0x5, 0x301
CONTROL_FAMILY, GET_FAMILY, FAMILY_ID, FAMILY_NAME = 16, 3, 1, 2
NAPI_GET, NAPI_SET = 11, 14
NAPI_IFINDEX, NAPI_ID, NAPI_PID, NAPI_THREADED = 1, 2, 4, 8
THREADED, BUSY_POLLING = 1, 2
HEADERS = struct.Struct("IHHIIBBH")  # nlmsghdr and genlmsghdr


def call_netlink(family: int, command: int, attributes: dict[int, int | bytes],
                 flags: int = REQUEST_FLAGS) -> dict[int, int]:
    """Sends one request, and returns the attributes of the first reply as integers."""
    body = b""
    for kind, value in attributes.items():
        data = struct.pack("I", value) if isinstance(value, int) else value
        body += struct.pack("HH", 4 + len(data), kind) + data + bytes(-len(data) % 4)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_GENERIC) as connection:
        connection.send(
            HEADERS.pack(HEADERS.size + len(body), family, flags, 0, 0, command, 1, 0) + body)
        reply = connection.recv(65536)
    reply_bytes, reply_type = struct.unpack_from("IH", reply)
    if reply_type == NLMSG_ERROR:
        if error := struct.unpack_from("i", reply, 16)[0]:
            sys.exit(f"cannot set up a polling NAPI thread, which needs Linux 6.19: netlink "
                     f"command {command}: {os.strerror(-error)}")
        return {}
    result, offset = {}, HEADERS.size
    while offset < reply_bytes:
        size, kind = struct.unpack_from("HH", reply, offset)
        result[kind] = int.from_bytes(reply[offset + 4:offset + size], sys.byteorder)
        offset += size + -size % 4
    return result


def start_napi_thread(interface_name: str, cpu: int) -> None:
    family = call_netlink(CONTROL_FAMILY, GET_FAMILY, {FAMILY_NAME: b"netdev\0"})[FAMILY_ID]
    napi_id = call_netlink(family, NAPI_GET, {NAPI_IFINDEX: socket.if_nametoindex(interface_name)},
                           DUMP_FLAGS)[NAPI_ID]
    call_netlink(family, NAPI_SET, {NAPI_ID: napi_id, NAPI_THREADED: THREADED}, ACKNOWLEDGED_FLAGS)
    os.sched_setaffinity(call_netlink(family, NAPI_GET, {NAPI_ID: napi_id})[NAPI_PID], {cpu})
    call_netlink(family, NAPI_SET, {NAPI_ID: napi_id, NAPI_THREADED: BUSY_POLLING},
                 ACKNOWLEDGED_FLAGS)


def start_nic_threads(directory: Path, cpus: Sequence[int]) -> None:
    """Gives each shard one of `cpus`. The threads end when the cluster's network is deleted."""
    cluster_id = tomllib.loads((directory / "dev-cluster.toml").read_text())["cluster_id"]
    for shard_number, cpu in enumerate(cpus):
        host_interface = f"keel{cluster_id[:7]}-{shard_number}"
        # A veth uses NAPI only if the receiver has GRO and the sender has no TSO.
        for command in (f"ip netns exec keel-dev-{cluster_id}-{shard_number} "
                        "ethtool --offload eth0 tso off",
                        f"ethtool --offload {host_interface} gro on"):
            subprocess.run(command.split(), stdout=subprocess.DEVNULL, check=True)
        start_napi_thread(host_interface, cpu)
