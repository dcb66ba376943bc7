#!/usr/bin/env python3
"""Runs bench/main-job with these arguments, and prints the figures of journal/aged-cluster.md.

In the middle of each phase, it asks where a premium volume's time goes. With PERF=1 in the
environment, it also samples one shard's thread. Each phase also has the machine's steal time.
"""

import collections
import glob
import json
import os
import re
import subprocess
import sys
import tempfile
import time

KEEL = "build/bin/keel_aged"
CATEGORIES = {"kernel": "kernel", "aged device": r"keel::bench::", "store": r"keel::store::",
              "keel": r"keel::", "libraries": ""}


def explain_volume(directory: str) -> str:
    text = subprocess.run(
        [KEEL, "volume", "explain", "bench.aged.premium.0"], capture_output=True, text=True,
        env=os.environ | {"KEEL_CONFIG": f"{directory}/client.toml"}, check=False).stdout
    return " ".join(re.findall(r"(?:Client queue|Network|Shard queue|Media): +([\d.]+) ms", text))


def sample_shard(directory: str) -> str:
    status = subprocess.check_output([KEEL, "dev", "status", "--directory", directory], text=True)
    process_id = re.findall(r"node-0 +running +(\d+)", status)[0]
    path = f"{directory}/perf.data"
    subprocess.run(["perf", "record", "-qF999", "-o", path, "-p", process_id, "sleep", "2"],
                   check=False)
    shares: dict[str, float] = collections.defaultdict(float)
    report = subprocess.run(["perf", "report", "-i", path, "--stdio", "--sort=dso,sym"],
                            capture_output=True, text=True, check=False).stdout
    for share, name in re.findall(r"(?m)^ +([\d.]+)% +(.*)$", report):
        shares[next(key for key, pattern in CATEGORIES.items()
                    if re.search(pattern, name))] += float(share)
    return ", ".join(f"{key} {share:.0f}%" for key, share in shares.items())


def read_steal_seconds() -> float:
    with open("/proc/stat", encoding="ascii") as file:
        return int(file.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    notes = {}
    steal_seconds = []  # At each line of the progress log.
    with tempfile.TemporaryFile() as output, subprocess.Popen(
            ["bench/main-job", "--json", *sys.argv[1:]], stdout=output, stderr=subprocess.PIPE,
            text=True) as job:
        line = ""
        for line in job.stderr or []:
            print(line, end="", file=sys.stderr, flush=True)
            steal_seconds.append((line.partition("] ")[2].strip(), read_steal_seconds()))
            if match := re.search(r"phase ((?:alone|contended)\S+)", line):
                time.sleep(4)
                directory, = glob.glob(f"{tempfile.gettempdir()}/keel-bench-*")
                notes[match[1]] = explain_volume(directory)
                if os.environ.get("PERF") and match[1].startswith("contended"):
                    notes[match[1]] += "; " + sample_shard(directory)
        if job.wait() != 0:
            sys.exit(line)
        output.seek(0)
        report = json.load(output)["report"]
    print("GiB", report.get("shard_used_gib"), "checked", report["checked_block_count"],
          "errors", report["error_count"])
    step_steal = {name: end - start
                  for (name, start), (_, end) in zip(steal_seconds, steal_seconds[1:])}
    for phase in report["phases"]:
        pool = max(phase["worst_read_pool"], phase["worst_write_pool"],
                   key=lambda pool: float(pool["budget_ratio"]))
        latency = phase["groups"][0]["total"]["read_latency"]
        print(f"{phase['name']}: budgets {pool['budget_ratio']:.2f} ({pool['group']}),",
              f"kIOPS {phase['total']['iops'] / 1000:.0f},",
              f"MiB/s {phase['total']['bytes_per_second'] / 2**20:.0f}, premium reads",
              *(round(latency[f"{key}_us"]) for key in ("p50", "p99", "max")),
              f"late {phase['generator_lateness']['p99_us']:.0f}",
              f"steal {step_steal['phase ' + phase['name']]:.1f} s",
              *phase.get("stores", {}).values(), "|", notes.get(phase["name"]))


if __name__ == "__main__":
    main()
