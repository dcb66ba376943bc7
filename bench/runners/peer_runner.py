"""Starts another storage system on given cores, and runs loads on it with fio."""

import argparse
import contextlib
import dataclasses
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

import harness
from harness import CpuPlan
from runners import fio_runner
from runners.fio_runner import Load, Result

PEER_DIRECTORY = harness.BENCH_DIRECTORY / "peers"


@dataclasses.dataclass(frozen=True)
class Peer:
    """Has a `program` that starts it, or a `volume_pattern` in which {} is a volume's index."""

    name: str
    program: Path | None = None
    volume_pattern: str = ""


def parse_peer(text: str) -> Peer:
    name, _, volume_pattern = text.partition("=")
    if volume_pattern:
        return Peer(name, volume_pattern=volume_pattern)
    program = Path(text).absolute() if "/" in text else PEER_DIRECTORY / text
    if not (program.is_file() and os.access(program, os.X_OK)):
        raise argparse.ArgumentTypeError(
            f"{program} is not an executable file; expected a program, NAME=URI or NAME=OPTIONS")
    return Peer(program.name, program)


@contextlib.contextmanager
def run_peer(peer: Peer, cpu_plan: CpuPlan, volume_count: int) -> Iterator[list[str]]:
    """Yields the volumes. The peer gets the CPUs of Keel's nodes, and a directory on tmpfs."""
    if peer.program is None:
        yield [peer.volume_pattern.replace("{}", str(index)) for index in range(volume_count)]
        return
    storage_cpus = harness.format_cpu_list(cpu_plan.cluster[-cpu_plan.node_count:])
    with (tempfile.TemporaryDirectory(prefix="keel-peer-", dir="/dev/shm") as directory,
          harness.run_process([peer.program, directory, storage_cpus, str(volume_count),
                               str(fio_runner.WORKING_SET_BYTES)],
                              cpu_plan.control, stdout=subprocess.PIPE) as process):
        assert process.stdout is not None
        volumes = [process.stdout.readline().decode().strip() for _ in range(volume_count)]
        if not all(volumes):
            sys.exit(f"{peer.program} ended before it had printed {volume_count} volumes")
        yield volumes


def run_loads(peer: Peer, cpu_plan: CpuPlan, loads: Sequence[Load], volume_count: int,
              seconds: int) -> dict[str, Result]:
    client_cpus = cpu_plan.workers or cpu_plan.cluster
    with harness.exclude_other_runs(), run_peer(peer, cpu_plan, volume_count) as volumes:
        fio_runner.prefill_volumes(volumes, client_cpus)
        return {load.name: fio_runner.run_load(load, volumes, client_cpus, seconds)
                for load in loads}
