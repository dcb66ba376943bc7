#!/usr/bin/python3
"""Compares the busiest second of an agent's NBD replies with that of their arrival at the client.

Usage: taskset -c CPUS run.py KEEL_BINARY BUSY_LOOP_COUNT RUN_COUNT
"""

import bisect
import itertools
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

CAP_IOPS = 2000
REPLY_BYTES = 8192 + 28
SCENARIO = f"""
phase = [{{ name = "run", warm_up = "0", duration = "3s", read_share = 1 }}]
[[group]]
name = "disk"
role = "aggressor"
working_set = "1MiB"
request_size = "8KiB"
depth = 1024
limit_iops = {CAP_IOPS}
"""


def compute_cap_ratio(log_path: Path, call: str, may_start_with_backlog: bool = True) -> float:
    transfers = sorted((float(seconds), max(int(result), 0), int(size))
                       for name, seconds, result, size
                       in map(str.split, log_path.read_text().splitlines()) if name == call)
    times = [seconds for seconds, _, _ in transfers]
    totals = [0, *itertools.accumulate(byte_count for _, byte_count, _ in transfers)]
    # The agent holds no reply after a complete send of less than its smallest slice.
    return max(totals[bisect.bisect_left(times, times[index] + 1)] - totals[index]
               for index, (_, byte_count, size) in enumerate(transfers[:-1], 1)
               if may_start_with_backlog or byte_count == size < 32768 and size % REPLY_BYTES == 0
               ) / REPLY_BYTES / CAP_IOPS


def run_experiment(directory: Path, binary: str, loop_count: int, run_count: int) -> None:
    def run_keel(log_name: str, *arguments: str | Path) -> bytes:
        return subprocess.check_output([binary, *arguments], env=os.environ | {
            "KEEL_CONFIG": f"{directory}/client.toml", "LD_PRELOAD": f"{directory}/log.so",
            "TRANSFER_LOG": f"{directory}/{log_name}"})

    subprocess.check_call(["cc", "-shared", "-fPIC", "-o", directory / "log.so",
                           Path(__file__).with_name("log_transfers.c")])
    (directory / "scenario.toml").write_text(SCENARIO)
    run_keel("sent", "dev", "up", "--directory", directory, "--media=ram", "--polling=block")
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(loop_count)]
    try:
        print("sent sent_without_backlog received reported")
        for _ in range(run_count):
            for log_name in "sent", "received":
                (directory / log_name).write_text("")
            report = json.loads(run_keel(
                "received", "bench", directory / "scenario.toml", "--interface=nbd", "--json"))
            print(f"{compute_cap_ratio(directory / 'sent', 'send'):.3f}",
                  f"{compute_cap_ratio(directory / 'sent', 'send', False):.3f}",
                  f"{compute_cap_ratio(directory / 'received', 'recv'):.3f}",
                  report["phases"][0]["groups"][0]["total"]["iops_cap_ratio"], flush=True)
    finally:
        for loop in loops:
            loop.kill()
        run_keel("sent", "dev", "down", "--delete", "--directory", directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_experiment(Path(temporary_directory), sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
