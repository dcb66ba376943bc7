"""A command that takes long tells on a terminal what it waits for."""

import os
import pty
import re
import subprocess

from checked_disk import create_filled_volume
from harness import KEEL_BINARY, TIMEOUT_SECONDS, wait_until
from test_monitoring import scrape_daemons

WAIT_OPTION = f"--wait={TIMEOUT_SECONDS}"


def wait_for_progress(cluster, pattern, *arguments):
    """Returns the match in the command's progress line, and kills the command."""
    reader_descriptor, writer_descriptor = pty.openpty()
    with open(reader_descriptor, errors="replace") as reader, subprocess.Popen(
            [KEEL_BINARY, *arguments], stdout=subprocess.DEVNULL, stderr=writer_descriptor,
            env={**os.environ, "KEEL_CONFIG": str(cluster.config_path)}) as process:
        os.close(writer_descriptor)
        try:
            # Each update starts a line. After the command's exit, the read raises OSError.
            for line in reader:
                print(line)
                if match := re.search(rf"\[ *\d+ s\] .*?{pattern}", line):
                    return match
        finally:
            process.kill()


def test_commands_name_the_process_that_they_wait_for(start_cluster, tmp_path):
    cluster = start_cluster(media="ram")
    create_filled_volume(cluster, "1MiB")
    replica = cluster.get_stripe_nodes("data")[0]

    cluster.run_dev("pause", "agent")
    for pattern, *arguments in [
            ("holder has not yet confirmed", "volume", "resize", "data", "--size=2M", WAIT_OPTION),
            ("holder to take the snapshot", "snapshot", "create", "data@first"),
            ("1 stripes still use the node", "node", "maintain", replica, WAIT_OPTION),
            ("stripes degraded", "cluster", "status", f"--wait-healthy={TIMEOUT_SECONDS}"),
            ("agent to get the lease", "volume", "attach", "data"),
            ("agent to close the export", "volume", "detach", "data")]:
        assert wait_for_progress(cluster, pattern, *arguments)

    cluster.run_dev("pause", "etcd-0")
    assert wait_for_progress(cluster, "records from etcd", "controller", "backup",
                             tmp_path / "backup", "--config",
                             cluster.get_config_path("controller-0"))


def test_drain_shows_its_progress_with_an_estimate(start_cluster):
    cluster = start_cluster(media="ram")
    # The rebalancer would move the other replica too, once its node has the lower capacity.
    cluster.reconfigure_process("controller-0", "rebalance = false")
    create_filled_volume(cluster, "64MiB")
    source, drained, _ = cluster.get_stripe_nodes("data")
    # The copy runs at 1% of 10,000 IOPS, so it takes minutes.
    cluster.reconfigure_process(source, "capacity_iops = 10000")
    cluster.wait_until_healthy()
    cluster.run_keel("cluster", "recovery", "--reservation-percent=1", "--limit-percent=1",
                     "--limit-min=0")
    wait_until(lambda: re.search(r"recovery_limit.* 409600\n", scrape_daemons(cluster)[source]),
               "the source has received the limit")

    pattern = r"1 members left; about ([\d.]+) MiB to copy at .*/s, \w+ left"
    match = wait_for_progress(cluster, pattern, "node", "drain", drained, WAIT_OPTION)
    assert 32 < float(match[1]) < 66

    def get_remaining_bytes():
        return cluster.query_json("cluster", "status")["recovery"]["remaining_bytes"]
    remaining_bytes = get_remaining_bytes()
    wait_until(lambda: get_remaining_bytes() < remaining_bytes, "the estimate decreases")
    cluster.run_keel("cluster", "recovery", "--limit-min=1GiB")
    cluster.wait_until_healthy()
    assert "nothing to copy" in cluster.run_keel("cluster", "status").stdout
