"""bench/fleet-bundle, fleet-machine and fleet-report, with a loopback address for each machine."""

import json
import random
import shutil
import time
from pathlib import Path

from harness import KEEL_BINARY, TIMEOUT_SECONDS, run_command, wait_until

BENCH_DIRECTORY = Path(__file__).resolve().parents[2] / "bench"
# Each phase offers 100 IOPS from each of the two compute machines.
SCENARIO = """
group = [{ name = "tenant", count = 4, working_set = "256KiB", rate_iops = 5000, tier = "premium" }]
[[phase]]
name = "alone"
rate_share = 0.01
warm_up = "1s"
duration = "1s"
drain = "1s"
[[phase]]
name = "node-restart"
rate_share = 0.01
warm_up = "0s"
duration = "6s"
drain = "1s"
"""
SETTINGS = """
[node]
media = "file"
device_profile = {}
capacity_iops_min = {}
capacity_iops = 200000
shard = [{ path = "0.store", size = "256MiB" }]
"""


def test_report_has_the_probe_the_fault_and_a_lost_machine(start_process, tmp_path):
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    roles = {f"{prefix}.{host}": role for host, role in enumerate(
        ["control", *3 * ["storage"], *2 * ["compute"]], start=1)}
    (tmp_path / "machines").write_text(
        "".join(f"{role} {address}\n" for address, role in roles.items()))
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "settings.toml").write_text(SETTINGS)
    run_command(BENCH_DIRECTORY / "fleet-bundle", "machines", "scenario.toml", "bundle",
                "--settings=settings.toml", "--clients=2", "--keel", KEEL_BINARY, cwd=tmp_path)

    directories = [tmp_path / address for address in roles]
    machines = [start_process(tmp_path / "bundle/fleet-machine", directory.name, directory)
                for directory in directories]
    try:
        wait_until(lambda: all((directory / "state").exists() for directory in directories),
                   "all machines have set up")
        assert {(directory / "state").read_text() for directory in directories} == {"ready\n"}
        start_time = int(time.time()) + 2
        for directory in directories:
            (directory / "start-time").write_text(f"{start_time}\n")
        assert [machine.wait(TIMEOUT_SECONDS) for machine in machines] == [0] * len(machines)
    finally:
        for machine in machines:
            machine.terminate()  # Unlike a kill, it also stops the machine's daemons.
            machine.wait()
    shutil.rmtree(directories[-1] / "results")

    command = [BENCH_DIRECTORY / "fleet-report", "--keel", KEEL_BINARY, tmp_path / "bundle",
               *tmp_path.glob("*/results")]
    tables = run_command(*command).stdout
    assert "450 with checks" in tables and "mean ms in network" in tables
    output = json.loads(run_command(*command, "--json").stdout)
    figures = {figure["name"]: figure["value"] for figure in output["figures"]}
    assert figures["parts that missed a phase"] >= 1
    assert figures["wrong blocks and failed requests"] == 0
    assert "time from the fault's end until clean, s" in figures
    phase = output["reports"]["run"]["phases"][-1]
    assert phase["total"]["offered_iops"] == 200
    assert [part["is_missing"] for part in phase["parts"]] == [False, True]
    assert phase["counters"]["sent_packet_count"] > 0 and phase["counters"]["network_ns"] > 0
