"""Once a connection has ended, none of its requests takes effect after a later connection's."""

import subprocess
import sys
import time

import nbd
import pytest

from harness import KIB, MIB

# Sends writes of b"A" as far as the server takes them, and then waits to be killed.
CLIENT_SCRIPT = """
import nbd, sys, time
uri, write_count, write_bytes = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
handle = nbd.NBD()
handle.set_uri_allow_local_file(True)
handle.connect_uri(uri)
data = nbd.Buffer.from_bytearray(bytearray(b"A" * write_bytes))
for index in range(write_count):
    handle.aio_pwrite(data, index * write_bytes)
deadline = time.monotonic() + 1
while time.monotonic() < deadline:
    handle.poll(100)
print(flush=True)
time.sleep(600)
"""


@pytest.mark.parametrize("flags", [[], ["--tcp"]], ids=["unix", "tcp"])
@pytest.mark.parametrize("obstacle, write_count, write_bytes", [
    ("lease", 8, 4 * KIB), ("lease", 24, MIB), ("cap", 32, MIB)])
def test_writes_of_a_killed_client_do_not_replace_its_successors(
        start_cluster, start_process, flags, obstacle, write_count, write_bytes):
    cluster = start_cluster(media="ram", nodes=3)
    cluster.create_volume("data", "32MiB", limit_bandwidth="10MiB" if obstacle == "cap" else "1GiB")
    uri = cluster.attach_volume("data", *flags)
    if obstacle == "lease":
        for command in ("pause", "controller-0"), ("kill", "agent"), ("start", "agent"):
            cluster.run_dev(*command)
    client = start_process(sys.executable, "-c", CLIENT_SCRIPT, uri, write_count, write_bytes,
                           stdout=subprocess.PIPE)
    assert client.stdout.readline()
    client.kill()
    client.wait()

    successor = nbd.NBD()
    successor.set_uri_allow_local_file(True)
    successor.connect_uri(uri)
    block = b"B" * 4 * KIB
    offsets = [index * write_bytes for index in reversed(range(write_count))]
    cookies = [successor.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), offset,
                                    flags=nbd.CMD_FLAG_FUA) for offset in offsets]
    if obstacle == "lease":
        cluster.run_dev("resume", "controller-0")
    for cookie in cookies:
        while not successor.aio_command_completed(cookie):
            successor.poll(-1)
    time.sleep(1)  # A late write needs time to take effect.

    assert [offset for offset in offsets if successor.pread(len(block), offset) != block] == []
