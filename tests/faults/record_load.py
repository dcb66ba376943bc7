#!/usr/bin/python3
"""Sends timed load to volumes, through the C API or NBD, and records the times of each request.

    record_load.py DIRECTORY LOADS

LOADS is a JSON list of Load objects, all for one interface. Once the volumes are open, the program
prints a line, and reads the start and the end of the load from standard input, in seconds of
CLOCK_MONOTONIC. It then writes DIRECTORY/VOLUME.load, with a Record on each line.
"""

import ctypes
import dataclasses
import gc
import itertools
import json
import os
import random
import select
import sys
import time
import typing
from pathlib import Path

import nbd

from harness import KEEL_BINARY, KIB, MIB

CHUNK_BYTES = 64 * KIB  # Consecutive chunks are on consecutive stripes.
POLL_TIMEOUT_SECONDS = 0.002
START_SPREAD_SECONDS = 0.1
DRAIN_TIMEOUT_SECONDS = 3
BUFFER = bytearray(os.urandom(MIB))  # All requests share it, because no data is checked.


@dataclasses.dataclass
class Load:
    volume: str
    working_set_bytes: int
    uri: str | None = None  # Selects NBD.
    rate: float | None = None  # Requests a second of an open loop, which repeats no request.
    burst_size: int = 1  # The requests of each arrival of an open loop.
    depth: int | None = None  # Requests in flight of a closed loop.
    request_sizes: typing.Sequence[int] = (4 * KIB,)
    read_share: float = 0.5
    chunk_stride: int = 1  # The volume's stripe count sends all requests to one stripe.
    seed: str = ""


@dataclasses.dataclass(slots=True)
class Record:
    is_read: bool
    size_bytes: int
    intended_time: float
    submit_time: float
    # The reply arrived between these times. They differ by more if the recorder has stalled.
    earliest_end_time: float = float("inf")
    end_time: float = float("inf")
    result: str = "pending"  # Or "ok", or the name of an error, such as "busy".


class NativeInterface:
    class Status(ctypes.Structure):
        _fields_ = [("code", ctypes.c_int), ("retry_delay_us", ctypes.c_uint64)]

    class Request(ctypes.Structure):
        _fields_ = [("operation", ctypes.c_int), ("offset_bytes", ctypes.c_uint64),
                    ("length_bytes", ctypes.c_uint64), ("data", ctypes.c_void_p),
                    ("callback", ctypes.c_void_p), ("user_data", ctypes.c_size_t)]

    class Error(ctypes.Structure):
        _fields_ = [("code", ctypes.c_int), ("message", ctypes.c_char * 512)]

    def __init__(self):
        self.library = ctypes.CDLL(KEEL_BINARY.parents[1] / "lib/libkeel.so")
        self.library.keel_submit.restype = self.Status
        self.library.keel_get_code_name.restype = ctypes.c_char_p
        self.context = self.open_handle(
            "keel_create_context", self.open_handle("keel_create_client", None), None)
        self.handlers = {}
        self.request_ids = itertools.count()
        self.callback = ctypes.CFUNCTYPE(None, self.Status, ctypes.c_size_t)(
            lambda status, request_id: self.handlers.pop(request_id)(self.get_result(status)))
        self.data_address = ctypes.addressof(ctypes.c_char.from_buffer(BUFFER))

    def open_handle(self, function_name, *arguments):
        function, error = getattr(self.library, function_name), self.Error()
        function.restype = ctypes.c_void_p
        handle = function(*arguments, ctypes.byref(error))
        assert handle, error.message
        return ctypes.c_void_p(handle)

    def get_result(self, status):
        return self.library.keel_get_code_name(status.code).decode()

    def open_volume(self, load):
        return self.open_handle("keel_attach", self.context, load.volume.encode(), None)

    def close_volume(self, volume):
        self.library.keel_detach(volume, None)

    def submit(self, volume, record, offset, on_end):
        request_id = next(self.request_ids)
        self.handlers[request_id] = on_end
        status = self.library.keel_submit(volume, ctypes.byref(self.Request(
            0 if record.is_read else 1, offset, record.size_bytes, self.data_address,
            ctypes.cast(self.callback, ctypes.c_void_p), request_id)))
        if status.code != 0:
            self.handlers.pop(request_id)(self.get_result(status))

    def poll(self, timeout_seconds):
        self.library.keel_wait(self.context, ctypes.c_uint64(int(timeout_seconds * 1e6)))


class NbdInterface:
    def __init__(self):
        self.handles = {}

    def open_volume(self, load):
        handle = nbd.NBD()
        handle.connect_uri(load.uri)
        self.handles[handle.aio_get_fd()] = handle
        return handle

    def close_volume(self, volume):
        del self.handles[volume.aio_get_fd()]

    def submit(self, volume, record, offset, on_end):
        def finish_request(error):
            on_end(os.strerror(error.value).replace(" ", "_") if error.value else "ok")
            return 1  # Tells libnbd to retire the command.
        send = volume.aio_pread if record.is_read else volume.aio_pwrite
        send(memoryview(BUFFER)[:record.size_bytes], offset, completion=finish_request)

    def poll(self, timeout_seconds):
        writers = [descriptor for descriptor, handle in self.handles.items()
                   if handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE]
        readers, writers, _ = select.select(self.handles, writers, [], timeout_seconds)
        for descriptor in readers:
            # A reply that is left in the socket would seem later than it is.
            while select.select([descriptor], [], [], 0)[0]:
                self.handles[descriptor].aio_notify_read()
        for descriptor in set(writers) - set(readers):
            self.handles[descriptor].aio_notify_write()


class VolumeRecorder:
    def __init__(self, interface, load):
        self.interface = interface
        self.load = load
        self.volume = interface.open_volume(load)
        self.generator = random.Random(f"{load.seed}/{load.volume}")
        self.records = []
        self.pending_count = 0
        self.due_time = 0.0  # Of the next arrival, or of a closed loop's retry.
        self.previous_poll_time = 0.0

    def submit_request(self, intended_time):
        load, generator = self.load, self.generator
        size_bytes = generator.choice(load.request_sizes)
        unit_bytes = max(size_bytes, CHUNK_BYTES) * load.chunk_stride
        # Low offsets are far more frequent.
        offset = int(load.working_set_bytes // unit_bytes * generator.random() ** 2) * unit_bytes
        offset += generator.randrange(0, max(size_bytes, CHUNK_BYTES), size_bytes)
        record = Record(
            generator.random() < load.read_share, size_bytes, intended_time, time.monotonic())

        def finish_request(result):
            record.result, record.end_time = result, time.monotonic()
            record.earliest_end_time = max(self.previous_poll_time, record.submit_time)
            self.pending_count -= 1
        self.records.append(record)
        self.pending_count += 1
        self.interface.submit(self.volume, record, offset, finish_request)
        return record

    def submit_due_requests(self, now):
        while self.load.rate and self.due_time <= now:
            for _ in range(self.load.burst_size):
                self.submit_request(self.due_time)
            interval = self.load.burst_size / self.load.rate
            is_poisson = self.load.burst_size == 1  # Two close bursts would be one large burst.
            self.due_time += self.generator.expovariate(1 / interval) if is_poisson else interval
        while self.load.depth and self.due_time <= now and self.pending_count < self.load.depth:
            if self.submit_request(now).result not in ("ok", "pending"):
                self.due_time = now + POLL_TIMEOUT_SECONDS


def run_load(interface, recorders, start_time, end_time):
    for recorder in recorders:
        recorder.due_time = start_time + recorder.generator.random() * START_SPREAD_SECONDS
    while (now := time.monotonic()) < end_time or (
            now < end_time + DRAIN_TIMEOUT_SECONDS
            and any(recorder.pending_count for recorder in recorders)):
        timeout = POLL_TIMEOUT_SECONDS
        for recorder in recorders if now < end_time else []:
            recorder.submit_due_requests(now)
            if recorder.load.rate:
                timeout = min(timeout, recorder.due_time - time.monotonic())
        poll_time = time.monotonic()
        interface.poll(max(timeout, 0))
        for recorder in recorders:
            recorder.previous_poll_time = poll_time


def main():
    directory, loads = Path(sys.argv[1]), [Load(**fields) for fields in json.loads(sys.argv[2])]
    interface = NbdInterface() if loads[0].uri else NativeInterface()
    recorders = [VolumeRecorder(interface, load) for load in loads]
    gc.disable()  # A collection would stall the load.
    print(flush=True)
    run_load(interface, recorders, *map(float, input().split()))
    for recorder in recorders:
        (directory / f"{recorder.load.volume}.load").write_text("".join(
            json.dumps(dataclasses.astuple(record)) + "\n" for record in recorder.records))
    for recorder in recorders:
        interface.close_volume(recorder.volume)


if __name__ == "__main__":
    main()
