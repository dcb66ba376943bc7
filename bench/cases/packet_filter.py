"""Drops and counts packets with nft. The caller must have a network namespace of its own."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator

from harness import Json


@contextlib.contextmanager
def filter_packets(ports: list[str], port_fields: list[str], statement: str) -> Iterator[Json]:
    """Applies an nft `statement` to the packets that have one of `ports` in `port_fields`."""
    rules = [f"meta l4proto {{ tcp, udp }} th {field} {{ {','.join(ports)} }} {statement}"
             for field in port_fields]
    lines = ["table ip keel_bench {", "chain input {", "type filter hook input priority 0", *rules]
    subprocess.run(["nft", "-f", "-"], input="\n".join([*lines, "}", "}"]), text=True, check=True)
    try:
        yield {}
    finally:
        subprocess.run(["nft", "delete table ip keel_bench"], check=True)


def read_counters() -> tuple[int, float]:
    listing = json.loads(subprocess.check_output(["nft", "-j", "list table ip keel_bench"]))
    rules = [item["rule"] for item in listing["nftables"] if "rule" in item]
    return sum(rule["expr"][-1]["counter"]["packets"] for rule in rules), time.monotonic()


@contextlib.contextmanager
def count_packets(ports: list[str], port_fields: list[str]) -> Iterator[Json]:
    """Adds `packet_rate` to the dictionary that it yields, when it exits."""
    with filter_packets(ports, port_fields, "counter") as results:
        start_count, start_time = read_counters()
        yield results
        end_count, end_time = read_counters()
        results["packet_rate"] = (end_count - start_count) / (end_time - start_time)
