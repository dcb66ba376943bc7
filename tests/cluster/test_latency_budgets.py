"""Known issues of the premium tier's p99 budget that only real processes show.

The results depend on the machine and its load, so no test here is strict.
"""

import random
import time

import nbd
import pytest

from harness import KIB, wait_until

PREMIUM_BUDGET_US = 1000

# The premium volumes of bench/scenarios/main-job-databases.toml, and one aggressor of each kind.
# The whole scenario needs 18 CPUs.
DATABASES = """
[[group]]
name = "premium"
tier = "premium"
count = 6
stripes = 4
working_set = "16MiB"
reservation_share = 0.8
volume_skew = 0.5
block_skew = 0.99
request_size_max = "16KiB"
large_request_size = "1MiB"
large_request_share = 0.001
burst_interval = "5ms"
depth = 64
own_context = true
workers = "0-1"

[[group]]
name = "runaway"
role = "aggressor"
stripes = 4
limit_iops = 10_000_000
limit_bandwidth = "64GiB"
working_set = "4MiB"
depth = 256
workers = 2

[[group]]
name = "import"
role = "aggressor"
stripes = 4
limit_iops = 10_000_000
limit_bandwidth = "64GiB"
working_set = "16MiB"
request_size = "1MiB"
read_share = 0
sequential = true
depth = 16
workers = 2

[[phase]]
name = "contended"
read_share = 0.3
duration = "1s"
"""


@pytest.mark.xfail(reason="the bursts leave no margin in the budget, even on dedicated CPUs",
                   strict=False)
def test_bursty_databases_keep_their_budget(start_cluster, tmp_path):
    cluster = start_cluster(media="ram", device_profile="nvme", capacity_iops_min=160_000)
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(DATABASES)
    phase, = cluster.query_json("bench", scenario_path)["phases"]
    p99_us = max(phase[pool]["latency"]["p99_us"]
                 for pool in ("worst_read_pool", "worst_write_pool"))
    assert p99_us <= PREMIUM_BUDGET_US


def measure_read_p99_us(handle, duration_seconds):
    """Reads 4 KiB at depth 1 and at most 1,000 IOPS."""
    latencies = []
    deadline = time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < deadline:
        handle.pread(4 * KIB, random.randrange(4096) * 4 * KIB)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.001)
    return sorted(latencies)[len(latencies) * 99 // 100] * 1e6


@pytest.mark.xfail(reason="threads without CPUs of their own wait in the kernel's run queues",
                   strict=False)
def test_neighbor_of_a_hot_block_keeps_its_budget_on_a_sleeping_core(start_cluster, start_process):
    cluster = start_cluster(media="ram", agent_cores=1, capacity_iops_min=50_000)
    for name in "victim", "aggressor":
        cluster.run_keel("volume", "create", name, "--size=1GiB", "--tier=premium")
    victim = nbd.NBD()
    victim.connect_uri(cluster.attach_volume("victim"))
    start_process("fio", "--name=load", "--thread", "--ioengine=nbd",
                  f"--uri={cluster.attach_volume('aggressor')}", "--rw=randrw", "--rwmixread=99",
                  "--bs=512", "--size=4k", "--norandommap", "--iodepth=256", "--numjobs=4",
                  "--time_based", "--runtime=1h", "--output=/dev/null")
    replica = cluster.get_stripe_nodes("aggressor")[0]
    wait_until(lambda: cluster.get_node_counter(replica, "write_count") > 10,
               "the aggressor's requests complete")
    p99_us = measure_read_p99_us(victim, duration_seconds=2)
    assert p99_us <= PREMIUM_BUDGET_US
