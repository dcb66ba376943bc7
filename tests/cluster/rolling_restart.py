"""Restarts the processes of a cluster as the manual describes, under a verified load."""

import concurrent.futures
import contextlib
import itertools
import os
import signal
import subprocess
import threading
import time

from harness import KEEL_BINARY, TIMEOUT_SECONDS, run_command, wait_until


class QemuLoad:
    """Rewrites and verifies a volume through QEMU's NBD client, which reconnects by itself."""

    def __init__(self, start_process, uri):
        image = (f"driver=nbd,server.type=unix,server.path={uri.partition('socket=')[2]},"
                 f"reconnect-delay={TIMEOUT_SECONDS}")
        self.qemu = start_process(
            "qemu-io", "--image-opts", image, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, text=True, bufsize=1)
        self.request_count = 0
        self.longest_seconds = 0.0

    def execute_command(self, command):
        start_time = time.monotonic()
        self.qemu.stdin.write(command + "\n")
        line = self.qemu.stdout.readline()
        assert "bytes at offset" in line, f"{command}: {line}"
        self.qemu.stdout.readline()
        self.longest_seconds = max(self.longest_seconds, time.monotonic() - start_time)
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
        try:
            yield self
        finally:
            stop_event.set()
        self.result.result(TIMEOUT_SECONDS)

    def wait_for_progress(self):
        request_count = self.request_count + 200
        wait_until(lambda: self.request_count >= request_count or self.result.done(),
                   "I/O continues")


def stop_process(cluster, name):
    if pid := cluster.get_processes()[name]["pid"]:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not cluster.get_processes()[name]["pid"], f"{name} has exited")


def restart_processes(cluster, load, names, keel_binary=KEEL_BINARY):
    """Stops processes of one kind together, and starts them from `keel_binary`."""
    node_names = [name for name in names if name.startswith("node")]
    for name in node_names[:1]:
        cluster.maintain_node(name)
    for name in node_names[1:]:
        cluster.run_keel("node", "maintain", name)
    if not node_names:
        cluster.wait_until_healthy()
    for name in names:
        stop_process(cluster, name)
    if "agent" not in names:
        load.wait_for_progress()
    for name in names:
        run_command(keel_binary, "dev", "start", name, "--directory", cluster.directory)
    for name in node_names:
        cluster.run_keel("node", "activate", name)
    load.wait_for_progress()
