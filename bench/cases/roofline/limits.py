"""The roofline: the rates that remain if a 4 KiB request costs only its unavoidable work."""

import argparse
import functools
import json
import subprocess
import sys
from collections.abc import Iterator

import harness
from harness import Figure, Json

PROBE_PATH = harness.BENCH_DIRECTORY.parent / "build/bin/keel_probe"
COPY_COUNTS = {"read": 1, "write": 2}


@functools.cache
def run_probe(client_cpu: int, server_cpu: int) -> Json:
    if not PROBE_PATH.is_file():
        sys.exit(f"{PROBE_PATH} does not exist; run scripts/build keel_probe")
    with harness.exclude_other_runs():
        output = subprocess.check_output([PROBE_PATH, str(client_cpu), str(server_cpu)])
    report: Json = json.loads(output)
    return report


def get_probe_report(arguments: argparse.Namespace) -> Json:
    return run_probe(arguments.cpus[-1], arguments.cpus[(len(arguments.cpus) - 1) // 2])


def compute_storage_iops(probe: Json, read_share: float) -> float:
    """Each copy takes its share of two packets, a checksum, and a copy to or from the media."""
    read_us, write_us = (
        copy_count * (probe[operation]["batched"]["server_us"] + probe["block"]["checksum_us"]
                      + probe["block"][f"{operation}_us"])
        for operation, copy_count in COPY_COUNTS.items())
    return float(1e6 / (read_share * read_us + (1 - read_share) * write_us))


def compute_client_iops(probe: Json, operation: str) -> float:
    """A request takes a cipher pass, a checksum, and a share of two packets for each copy."""
    return float(1e6 / (COPY_COUNTS[operation] * probe[operation]["batched"]["client_us"]
                        + probe["block"]["checksum_us"] + probe["block"]["cipher_us"]))


def measure_limits(arguments: argparse.Namespace) -> Iterator[Figure]:
    probe = get_probe_report(arguments)
    for name, value in probe["block"].items():
        yield Figure("limits", f"one block: {name}", value)
    for operation in COPY_COUNTS:
        for packing, times in probe[operation].items():
            for name, value in times.items():
                yield Figure("limits", f"bare TCP, {packing} {operation}s: {name}", value)
        yield Figure("limits", f"{operation}: roofline IOPS per storage core",
                     compute_storage_iops(probe, operation == "read"))
        yield Figure("limits", f"{operation}: roofline IOPS per client core",
                     compute_client_iops(probe, operation))
