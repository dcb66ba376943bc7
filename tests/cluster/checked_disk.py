"""An NBD client that remembers what it wrote."""

import random
import time

import nbd

from harness import MIB, TIMEOUT_SECONDS

BLOCK_BYTES = 4096


class CheckedDisk:
    """Wraps a new volume. Requests raise nbd.Error if they fail, and time out if they hang."""

    def __init__(self, uri):
        self.connect(uri)
        self.expected_data = bytearray(self.handle.get_size())
        self.generator = random.Random(1)

    def connect(self, uri):
        """Replaces the connection, and keeps the expected data."""
        self.handle = nbd.NBD()
        self.handle.set_uri_allow_local_file(True)  # For the key of a URI with TLS.
        self.handle.connect_uri(uri)

    def wait_for_request(self, cookie):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not self.handle.aio_command_completed(cookie):
            assert time.monotonic() < deadline, "an NBD request timed out"
            self.handle.poll(1000)

    def check_request_waits(self, cookie):
        """Fails if the request completes or fails within 3 s."""
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            self.handle.poll(100)
            assert not self.handle.aio_command_completed(cookie), "an NBD request did not wait"

    def read_range(self, offset, byte_count):
        buffer = bytearray(byte_count)
        self.wait_for_request(self.handle.aio_pread(buffer, offset))
        return buffer

    def write_range(self, offset, byte_count):
        """Writes new random data."""
        data = self.generator.randbytes(byte_count)
        self.wait_for_request(self.handle.aio_pwrite(data, offset))
        self.expected_data[offset:offset + byte_count] = data

    def fill_volume(self):
        for offset in range(0, len(self.expected_data), MIB):
            self.write_range(offset, MIB)

    def write_random_blocks(self, block_count):
        """Overwrites `block_count` distinct blocks."""
        blocks = range(len(self.expected_data) // BLOCK_BYTES)
        for block in self.generator.sample(blocks, block_count):
            self.write_range(block * BLOCK_BYTES, BLOCK_BYTES)

    def verify_volume(self):
        data = b"".join(self.read_range(offset, MIB)
                        for offset in range(0, len(self.expected_data), MIB))
        wrong_offsets = [
            offset for offset in range(0, len(self.expected_data), BLOCK_BYTES)
            if data[offset:offset + BLOCK_BYTES] != self.expected_data[offset:offset + BLOCK_BYTES]]
        assert not wrong_offsets, f"{len(wrong_offsets)} blocks differ: {wrong_offsets[:10]}"


def create_filled_volume(cluster, size="8MiB", stripes=1, **options):
    """Creates and attaches the volume "data", and returns its CheckedDisk."""
    cluster.create_volume("data", size, stripes=stripes, **options)
    disk = CheckedDisk(cluster.attach_volume("data"))
    disk.fill_volume()
    return disk
