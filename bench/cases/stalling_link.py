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
def divert_ports(number: int, udp_ports: list[str], tcp_ports: list[str]) -> Iterator[int]:
    """Sends the loopback packets from and to these ports through a process, and yields its pid.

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
        stack.callback(subprocess.check_call, ["ip", "rule", "del", "pref", str(number)])
        reflector = multiprocessing.Process(target=reflect_packets, args=(descriptor,))
        reflector.start()
        stack.callback(reflector.join)
        stack.callback(reflector.kill)
        rules = [f"{protocol} {field} {{ {','.join(ports)} }} meta mark set {number}"
                 for protocol, ports in (("udp", udp_ports), ("tcp", tcp_ports))
                 for field in ("sport", "dport")]
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="\n".join(
            [f"table ip {name} {{", "chain output {", "type route hook output priority -150",
             *rules, "}", "}"]))
        stack.callback(subprocess.check_call, ["nft", f"delete table ip {name}"])
        assert reflector.pid is not None
        yield reflector.pid


def allow_diversions() -> None:
    """Moves the rule for local addresses behind those of divert_ports."""
    subprocess.run(["ip", "-batch", "-"], text=True, check=True,
                   input="rule add pref 1000 lookup local\nrule del pref 0\n")


def list_udp_ports(pid: int) -> list[str]:
    lines = subprocess.check_output(["ss", "-Haunp"], text=True).splitlines()
    return [line.split()[3].rpartition(":")[2] for line in lines if f"pid={pid}," in line]
