"""Maintenance of a node, and a rolling restart of every process under load."""

import concurrent.futures
import contextlib
import itertools
import os
import signal
import subprocess
import threading
import time

from checked_disk import create_filled_volume
from harness import TIMEOUT_SECONDS, wait_until


def stop_process(cluster, name):
    os.kill(cluster.get_processes()[name]["pid"], signal.SIGTERM)
    wait_until(lambda: not cluster.get_processes()[name]["pid"], f"{name} has exited")


def test_maintenance_after_a_restart_does_not_stall_the_volume_of_a_dead_host(start_cluster):
    cluster = start_cluster(media="ram")
    cluster.reconfigure_process("controller-0", 'holder_timeout = "4s"')
    cluster.wait_until_healthy()
    disk = create_filled_volume(cluster, "4MiB")
    _, replica, witness = cluster.get_stripe_nodes("data")
    cluster.run_dev("kill", "agent")
    cluster.run_dev("kill", witness)
    cluster.run_dev("start", witness)

    cluster.maintain_node(replica)
    cluster.run_dev("kill", replica)
    cluster.run_dev("start", "agent")
    disk.connect(cluster.attach_volume("data"))
    disk.verify_volume()


def test_node_in_maintenance_gets_no_io_and_is_not_rebuilt(start_cluster):
    cluster = start_cluster(media="ram", repair_delay=3)
    disk = create_filled_volume(cluster, "32MiB")
    nodes = cluster.get_stripe_nodes("data")

    assert cluster.maintain_node(nodes[0])["dependent_stripe_count"] == 0
    refusal = cluster.run_keel("node", "maintain", nodes[2], expected_exit_code=1).stderr
    assert f'its member on node "{nodes[0]}" is in maintenance' in refusal
    failover_count = cluster.get_failover_count()
    # Without the maintenance, requests to a paused node would wait for a failover.
    cluster.run_dev("pause", nodes[0])
    disk.write_random_blocks(100)
    assert cluster.get_failover_count() == failover_count
    cluster.run_dev("kill", nodes[0])
    time.sleep(5)
    assert cluster.get_stripe_nodes("data") == nodes
    assert cluster.query_json("cluster", "status")["recovery"]["remaining_bytes"] >= 100 * 4096

    cluster.run_dev("start", nodes[0])
    cluster.run_keel("node", "activate", nodes[0])
    cluster.wait_until_healthy()
    cluster.run_dev("kill", nodes[1])
    disk.verify_volume()


class QemuLoad:
    """Rewrites and verifies a volume through QEMU's NBD client, which reconnects by itself."""

    def __init__(self, start_process, uri):
        image = (f"driver=nbd,server.type=unix,server.path={uri.partition('socket=')[2]},"
                 f"reconnect-delay={TIMEOUT_SECONDS}")
        self.qemu = start_process(
            "qemu-io", "--image-opts", image, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, text=True, bufsize=1)
        self.request_count = 0

    def execute_command(self, command):
        self.qemu.stdin.write(command + "\n")
        line = self.qemu.stdout.readline()
        assert "bytes at offset" in line, f"{command}: {line}"
        self.qemu.stdout.readline()
        self.request_count += 1

    def send_requests(self, stop_event):
        # Each range is read a whole pass after it was written.
        for pass_index, offset in ((index, offset) for index in itertools.count()
                                   for offset in range(0, 8192, 96)):
            if stop_event.is_set():
                return
            self.execute_command(f"read -P {pass_index % 256} {offset}k 32k")
            self.execute_command(f"write -P {(pass_index + 1) % 256} {offset}k 32k")

    @contextlib.contextmanager
    def run_in_background(self):
        stop_event = threading.Event()
        self.result = concurrent.futures.ThreadPoolExecutor().submit(self.send_requests, stop_event)
        yield self
        stop_event.set()
        self.result.result(TIMEOUT_SECONDS)

    def wait_for_progress(self):
        request_count = self.request_count + 200
        wait_until(lambda: self.request_count >= request_count or self.result.done(),
                   "I/O continues")


def test_rolling_restart_of_every_process_fails_no_request(start_cluster, start_process):
    cluster = start_cluster(controllers=3)
    cluster.create_volume("data", "8MiB", stripes=4)

    with QemuLoad(start_process, cluster.attach_volume("data")).run_in_background() as load:
        for name in cluster.get_processes():
            is_node = name.startswith("node")
            if is_node:
                cluster.maintain_node(name)
            else:
                cluster.wait_until_healthy()
            stop_process(cluster, name)
            if name != "agent":
                load.wait_for_progress()
            cluster.run_dev("start", name)
            if is_node:
                cluster.run_keel("node", "activate", name)
            load.wait_for_progress()
    cluster.wait_until_healthy()
