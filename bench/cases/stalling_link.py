"""A link that can be stopped. The caller must have a network namespace of its own."""

import contextlib
import fcntl
import multiprocessing
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
PACKET_BYTES_MAX = 9000
QUEUE_PACKET_COUNT = 30_000


def reflect_packets(descriptor: int) -> None:
    while True:
        os.write(descriptor, os.read(descriptor, PACKET_BYTES_MAX))


@contextlib.contextmanager
def divert_ports(number: int, ports: list[str]) -> Iterator[int]:
    """Sends the loopback packets from and to `ports` through a process, and yields its pid.

    They wait while that process is stopped. Links that exist together need different `number`s.
    """
    name = f"link{number}"
    with contextlib.ExitStack() as stack:
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        stack.callback(os.close, descriptor)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
        for setting in ("route_localnet", "accept_local"):
            Path(f"/proc/sys/net/ipv4/conf/{name}/{setting}").write_text("1")
        subprocess.run(["ip", "-batch", "-"], text=True, check=True, input=(
            f"link set {name} up mtu {PACKET_BYTES_MAX} txqueuelen {QUEUE_PACKET_COUNT}\n"
            f"route add 127.0.0.1 dev {name} table {number}\n"
            f"rule add pref {number} fwmark {number} lookup {number}\n"))
        stack.callback(subprocess.run, ["ip", "rule", "del", "pref", str(number)], check=True)
        reflector = multiprocessing.Process(target=reflect_packets, args=(descriptor,))
        reflector.start()
        stack.callback(reflector.join)
        stack.callback(reflector.kill)
        rules = [f"meta l4proto {{ tcp, udp }} th {field} {{ {','.join(ports)} }} "
                 f"meta mark set {number}" for field in ("sport", "dport")]
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="\n".join(
            [f"table ip {name} {{", "chain output {", "type route hook output priority -150",
             *rules, "}", "}"]))
        stack.callback(subprocess.run, ["nft", f"delete table ip {name}"], check=True)
        assert reflector.pid is not None
        yield reflector.pid


def allow_diversions() -> None:
    """Moves the rule for local addresses behind those of divert_ports."""
    subprocess.run(["ip", "-batch", "-"], text=True, check=True,
                   input="rule add pref 1000 lookup local\nrule del pref 0\n")


def list_ports(pid: int, peer_ports: set[str]) -> list[str]:
    """Returns the UDP ports of a process, and those of its TCP connections to `peer_ports`."""
    rows = [line.split() for line in subprocess.check_output(["ss", "-Hautnp"], text=True)
            .splitlines() if f"pid={pid}," in line]
    return [row[4].rpartition(":")[2] for row in rows
            if row[0] == "udp" or row[5].rpartition(":")[2] in peer_ports]
