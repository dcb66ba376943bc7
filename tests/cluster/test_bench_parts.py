"""`keel bench` as several processes that share one scenario."""

import json
import subprocess
import time

import pytest

from harness import GIB, KEEL_BINARY, TIMEOUT_SECONDS, run_keel

SCENARIO = """
[[group]]
name = "tenant"
count = 9
size = "1GiB"
size_max = "200GiB"
working_set = "256KiB"
rate_iops = 200

[[phase]]
name = "half"
rate_share = 0.5
warm_up = "20s"  # It absorbs the time that a part needs to start.
duration = "1s"
windows = true
"""


@pytest.fixture
def scenario(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    return path


def test_parts_cover_each_volume_once(shared_cluster, scenario, start_process, tmp_path):
    paths = [tmp_path / "0.part", tmp_path / "1.part"]
    start_time = int(time.time())
    parts = [start_process(KEEL_BINARY, "bench", scenario, "--directory", shared_cluster.directory,
                           f"--part={index}/2", f"--start-at={start_time}", "--output", path,
                           f"--clients={3 * index}") for index, path in enumerate(paths)]
    assert [part.wait(TIMEOUT_SECONDS) for part in parts] == [0, 0]

    report = json.loads(run_keel("bench", scenario, "--json", "--merge", *paths).stdout)
    group, = report["phases"][0]["groups"]
    assert [volume["name"] for volume in group["volumes"]] == [f"tenant-{n}" for n in range(9)]
    assert all(volume["iops"] > 0 for volume in group["volumes"])
    assert group["total"]["offered_iops"] == 900
    window, = group["read_windows"]
    assert window["sample_count"] == group["total"]["read_latency"]["sample_count"]
    assert report["checked_block_count"] > window["sample_count"]


def test_part_reads_its_start_time_after_the_prefill(shared_cluster, scenario, start_process,
                                                     tmp_path):
    def start_part(index, start_time, **options):
        return start_process(KEEL_BINARY, "bench", scenario, f"--part={index}/2",
                             "--directory", shared_cluster.directory, f"--start-at={start_time}",
                             "--output", tmp_path / f"{index}.part", **options)

    first = start_part(0, "-", stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert any("prefilling" in line for line in first.stderr)
    assert "reading the start time" in first.stderr.readline()
    start_time = int(time.time())
    second = start_part(1, start_time)
    first.communicate(f"{start_time}\r\n", TIMEOUT_SECONDS)
    assert [first.returncode, second.wait(TIMEOUT_SECONDS)] == [0, 0]
    # The merge refuses parts with different start times.
    report = run_keel("bench", scenario, "--json", "--merge", *tmp_path.glob("*.part")).stdout
    assert json.loads(report)["volume_count"] == 9


def test_late_part_fails_and_keeps_its_volume_set(shared_cluster, scenario, tmp_path):
    def run_late_part():
        return shared_cluster.run_keel(
            "bench", scenario, "--part=0/1", "--start-at=1", "--output", tmp_path / "0.part",
            "--volume-set=kept", expected_exit_code=1).stderr

    def get_volumes():
        return [shared_cluster.query_json("volume", "show", f"bench.kept.tenant.{index}")
                for index in range(9)]

    assert "choose a later --start-at" in run_late_part()
    merge = run_keel("bench", scenario, "--merge", tmp_path / "0.part", expected_exit_code=1)
    assert "1 parts did not finish" in merge.stderr
    sizes = {volume["volume_id"]: volume["size_bytes"] for volume in get_volumes()}
    assert min(sizes.values()) == GIB and 100 * GIB < max(sizes.values()) <= 200 * GIB

    assert "choose a later --start-at" in run_late_part()
    assert [volume["volume_id"] for volume in get_volumes()] == list(sizes)
    scenario.write_text(SCENARIO.replace("200GiB", "100GiB"))
    assert "exists with other settings" in run_late_part()


@pytest.mark.parametrize("options, exit_code, message", [
    (["--part=2/2", "--start-at=1", "--output=x"], 1, "expected an index from 0"),
    (["--part=0/2", "--start-at=now", "--output=x"], 1, "expected seconds since 1970"),
    (["--part=0/2", "--output=x"], 2, "--part requires --start-at"),
    (["--part=0/2", "--start-at=1"], 2, "--part requires --output"),
    (["--clients=2", "--interface=nbd"], 1, "--clients needs --interface native"),
])
def test_rejects_contradictory_options(scenario, options, exit_code, message):
    assert message in run_keel("bench", scenario, *options, expected_exit_code=exit_code).stderr
