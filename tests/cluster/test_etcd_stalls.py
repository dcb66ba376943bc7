"""Repairs advance although etcd stalls repeatedly."""

import time

from harness import wait_until

REPAIR_DELAY_SECONDS = 10
STALL_SECONDS = 2.5  # A controller counts over 2 s as an interruption.
STALL_INTERVAL_SECONDS = 8  # Between node_timeout and REPAIR_DELAY_SECONDS.


def test_dead_node_is_replaced_although_etcd_stalls_repeatedly(start_cluster):
    cluster = start_cluster(media="ram", repair_delay=REPAIR_DELAY_SECONDS)
    cluster.create_volume("data", "4MiB", stripes=1)
    dead_node = cluster.get_stripe_nodes("data")[0]
    cluster.run_dev("kill", dead_node)
    stall_time = time.monotonic() + STALL_INTERVAL_SECONDS / 2

    def is_replaced():
        nonlocal stall_time
        if time.monotonic() >= stall_time:
            cluster.run_dev("pause", "etcd-0")
            time.sleep(STALL_SECONDS)
            cluster.run_dev("resume", "etcd-0")
            stall_time = time.monotonic() + STALL_INTERVAL_SECONDS
        return dead_node not in cluster.get_stripe_nodes("data")

    wait_until(is_replaced, f"the replica has left {dead_node}")
