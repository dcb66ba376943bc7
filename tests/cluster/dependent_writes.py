"""A chain of writes across volumes, in which each follows the acknowledgment of the previous one.

Write number N goes to slot N modulo the slot count, and consecutive slots are on different volumes.
So at any instant the slots hold consecutive numbers, and any other state violates the order.
"""

import contextlib
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd

from harness import KIB, wait_until

BLOCK_BYTES = 4 * KIB
# Consecutive chunks of 64 KiB are on different stripes.
SLOT_OFFSETS = range(0, 256 * KIB, 64 * KIB)
NUMBER_FORMAT = struct.Struct("=Q")


def connect(uri):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def write_number(handle, offset, number):
    handle.pwrite(NUMBER_FORMAT.pack(number).ljust(BLOCK_BYTES, b"\0"), offset)


def read_numbers(uri):
    """Returns the numbers in one volume's slots."""
    handle = connect(uri)
    return [NUMBER_FORMAT.unpack(handle.pread(NUMBER_FORMAT.size, offset))[0]
            for offset in SLOT_OFFSETS]


def check_numbers(numbers_by_volume, number_min, number_max):
    """Asserts that the slots are those after one write between the two numbers, inclusive."""
    numbers = [number for row in zip(*numbers_by_volume) for number in row]
    last_number = max(numbers)
    expected = [last_number - (last_number - slot) % len(numbers) for slot in range(len(numbers))]
    assert numbers == expected, f"the slots hold the writes {numbers}; expected {expected}"
    assert number_min <= last_number <= number_max, (
        f"the last write is {last_number}; expected {number_min} to {number_max}")


class WriteChain:
    def __init__(self, writers):
        """Each volume has a function writer(offset, number), which returns once it has written."""
        self.writers = writers
        self.acknowledged_number = -1
        for _ in range(len(writers) * len(SLOT_OFFSETS)):
            self.write_next()

    def write_next(self):
        number = self.acknowledged_number + 1
        row, volume_index = divmod(number, len(self.writers))
        self.writers[volume_index](SLOT_OFFSETS[row % len(SLOT_OFFSETS)], number)
        self.acknowledged_number = number

    def write_until(self, stop_event):
        while not stop_event.is_set():
            self.write_next()

    @contextlib.contextmanager
    def run_in_background(self):
        stop_event = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(self.write_until, stop_event)
            try:
                yield
            finally:
                stop_event.set()
            result.result()

    def wait_for_progress(self):
        """Returns when every slot has been written again."""
        number = self.acknowledged_number + len(self.writers) * len(SLOT_OFFSETS)
        wait_until(lambda: self.acknowledged_number >= number, "the chain of writes advances")
