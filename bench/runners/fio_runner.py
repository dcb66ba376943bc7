"""Runs closed-loop loads with fio, on any storage that fio has an engine for."""

import dataclasses
import json
import os
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Sequence

import harness
from harness import Json

WORKING_SET_BYTES = 256 << 20  # Of each volume.
WARM_UP_SECONDS = 1


@dataclasses.dataclass(frozen=True)
class Load:
    """Uniform random requests of `job_count` jobs, which are assigned to the volumes."""

    name: str
    read_share: float
    depth: int
    job_count: int = 1
    request_bytes: int = 4096


@dataclasses.dataclass(frozen=True)
class Result:
    iops: float
    p50_us: float
    client_core_count: float  # The client's CPU time / the elapsed time.


def parse_volume(volume: str) -> tuple[list[str], list[str]]:
    """Returns the environment variables and the options of fio that select `volume`.

    `volume` is an NBD URI, or words such as `CEPH_CONF=ceph.conf ioengine=rbd rbdname=disk`.
    """
    words = ["ioengine=nbd", f"uri={volume}"] if volume.startswith("nbd") else shlex.split(volume)
    return ([word for word in words if word[0].isupper()],
            [f"--{word}" for word in words if not word[0].isupper()])


def run_jobs(job_volumes: Sequence[str], cpus: Sequence[int], options: Sequence[str]) -> Json:
    """Runs a job for each entry of `job_volumes`, and returns their combined report."""
    with tempfile.NamedTemporaryFile("r") as output:
        command = ["fio", "--output-format=json", f"--output={output.name}", "--thread",
                   "--group_reporting", "--direct=1", f"--size={WORKING_SET_BYTES}", *options]
        for index, volume in enumerate(job_volumes):
            variables, volume_options = parse_volume(volume)
            command = [*variables, *command, f"--name=job-{index}",
                       f"--cpus_allowed={cpus[index % len(cpus)]}", *volume_options]
        with harness.run_process(["env", *command], cpus, stdout=subprocess.DEVNULL) as fio:
            if fio.wait() != 0:
                sys.exit(f"fio failed with exit code {fio.returncode}: {shlex.join(command)}")
        text = output.read()
    # Engines may print messages before the report.
    report: Json = json.loads(text[text.index("{"):])["jobs"][0]
    return report


def prefill_volumes(volumes: Sequence[str], cpus: Sequence[int]) -> None:
    run_jobs(volumes, cpus, ["--rw=write", "--bs=1M", "--iodepth=4"])


def run_load(load: Load, volumes: Sequence[str], cpus: Sequence[int], seconds: int) -> Result:
    start = os.times()
    report = run_jobs(
        [volumes[index % len(volumes)] for index in range(load.job_count)], cpus,
        ["--rw=randrw", f"--rwmixread={round(100 * load.read_share)}", "--norandommap",
         "--randrepeat=0", f"--bs={load.request_bytes}", f"--iodepth={load.depth}", "--time_based",
         f"--ramp_time={WARM_UP_SECONDS}", f"--runtime={seconds}", "--lat_percentiles=1"])
    end = os.times()
    cpu_seconds = (end.children_user + end.children_system
                   - start.children_user - start.children_system)
    latency = report["read" if load.read_share >= 0.5 else "write"]["lat_ns"]
    return Result(iops=report["read"]["iops"] + report["write"]["iops"],
                  p50_us=latency["percentile"]["50.000000"] / 1000,
                  client_core_count=cpu_seconds / (end.elapsed - start.elapsed))
