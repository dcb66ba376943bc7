"""The cases of bench/roofline that the network and the CPU limit."""

import argparse
from collections.abc import Callable, Iterable, Iterator

import keel_runner
import peer_runner
from fio_runner import Load
from harness import Figure

NODE_COUNT = 4
CLIENT_COUNT = 4
READ_SHARES = {"read": 1.0, "mixed": 0.7, "write": 0.0}


def measure_peak(arguments: argparse.Namespace) -> Iterator[Figure]:
    loads = [Load(name, share, 128, CLIENT_COUNT) for name, share in READ_SHARES.items()]
    plan = keel_runner.plan_native_cpus(arguments.cpus, NODE_COUNT, CLIENT_COUNT)
    keel = keel_runner.run_native_loads(arguments, plan, loads)
    for name, result in keel.items():
        yield Figure("peak", f"{name}: IOPS per storage core", result.iops / NODE_COUNT)
    for peer in arguments.peers:
        results = peer_runner.run_loads(peer, plan, loads, CLIENT_COUNT, arguments.seconds)
        for name, result in results.items():
            yield Figure("peak", f"{name}: {peer.name}'s IOPS per storage core",
                         result.iops / NODE_COUNT)
            yield Figure("peak", f"{name}: Keel / {peer.name}", keel[name].iops / result.iops,
                         minimum=5)


CASES: dict[str, Callable[[argparse.Namespace], Iterable[Figure]]] = {"peak": measure_peak}
