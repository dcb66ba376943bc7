#!/usr/bin/python3
"""Sends random NBD requests to one volume, and appends each request and reply to a history.

    record_history.py --history FILE --seconds 60 URI   # fill, load for 60 s, then read everything
    record_history.py --history FILE --seconds 0 URI    # only read everything
    check_history.py FILE

The volume must read as zeros when FILE is created, and have no other writer. Connections are
reopened when they fail. SIGTERM ends the load early.

Without --seconds, each line of standard input is a command, which is echoed when it has finished.
Each URI is then a host, numbered from 0, and host 0 holds the lease at first.

    fill            Writes the whole volume.
    load, unload    Starts or stops the random requests.
    idle            Stops them, and waits for every reply.
    disconnect      Ends every connection without waiting, as the death of a client does.
    probe           Waits for the holder's requests, and for a write and a read on every stripe.
    scan            Reads the whole volume.
    attaching HOST  Records that the lease may move to HOST from now on.
    attached HOST   Records that it has moved.

    snapshotting NAME    Records that the snapshot NAME may be taken from now on.
    snapshotted NAME     Records that it has been taken.
    contents NAME FILE   Records that FILE is a raw image of it.

    begin CONDITION, end CONDITION    Record what the cluster is known to be in.

With commands, the loss of a connection to the holder is recorded as ECONNRESET, which is a
violation, unless that connection was open during an attach or the condition agent_stop.

check_history.py documents the history's format.
"""

import argparse
import collections
import contextlib
import errno
import itertools
import os
import random
import select
import signal
import socket
import struct
import sys
import time

import nbd

SECTOR_BYTES = 512
BLOCK_SECTORS = 8
CHUNK_SECTORS = 128
STRIPE_COUNT_MAX = 32
CONNECTIONS_PER_HOST = 2
BURST_REQUEST_COUNT_MAX = 8
HOT_BLOCK_COUNT = 2
RETRY_DELAY_SECONDS = 0.1
READ_OPERATIONS = "read", "scan"

# A sector repeats the id of its write and its own index.
STAMP = struct.Struct("<QQ")
STAMPS_PER_SECTOR = SECTOR_BYTES // STAMP.size
ZERO_SECTOR = bytes(SECTOR_BYTES)

Request = collections.namedtuple("Request", "operation first_sector sector_count")


def encode_sector(write_id, sector):
    return STAMP.pack(write_id, sector) * STAMPS_PER_SECTOR


def decode_sectors(data, first_sector):
    """Yields the value of each sector: the id of its write, "zeros" or "corrupt"."""
    for sector, offset in enumerate(range(0, len(data), SECTOR_BYTES), first_sector):
        content = data[offset:offset + SECTOR_BYTES]
        write_id, _ = STAMP.unpack_from(content)
        if content == encode_sector(write_id, sector) and write_id:
            yield write_id
        else:
            yield "zeros" if content == ZERO_SECTOR else "corrupt"


def format_runs(data, first_sector):
    return [f"{value}*{len(list(run))}"
            for value, run in itertools.groupby(decode_sectors(data, first_sector))]


def generate_burst(generator, volume_sector_count):
    """Returns requests to send at once. They often overlap, and most go to a few chunks."""
    requests = []
    for index in range(generator.randint(1, BURST_REQUEST_COUNT_MAX)):
        if index == 0 or generator.random() < 0.4:
            anchor = int(volume_sector_count * generator.random() ** 4)
        alignment, unit_count_max = generator.choices(
            [(BLOCK_SECTORS, 1), (BLOCK_SECTORS, 4), (1, 12), (1, 3 * CHUNK_SECTORS)],
            [55, 15, 26, 4])[0]
        sector_count = alignment * generator.randint(1, unit_count_max)
        first_sector = max(anchor - generator.randrange(sector_count), 0) // alignment * alignment
        operation = generator.choices(["read", "write", "trim", "zero"], [48, 47, 4, 1])[0]
        requests.append(
            Request(operation, first_sector, min(sector_count, volume_sector_count - first_sector)))
    return requests


def generate_hot_block_burst(generator):
    """Returns mostly writes to different sectors of one block, which the holder merges."""
    first_sector = generator.randrange(HOT_BLOCK_COUNT) * CHUNK_SECTORS
    return [generator.choices(
        [Request("write", sector, 1), Request("write", sector, 2), Request("zero", sector, 1),
         Request("read", sector, 1), Request("read", first_sector, BLOCK_SECTORS)],
        [70, 8, 4, 9, 9])[0] for sector in generator.sample(
            range(first_sector, first_sector + BLOCK_SECTORS), generator.randint(2, BLOCK_SECTORS))]


class Connection:
    """A libnbd handle that never blocks, and that is replaced when it fails."""

    def __init__(self, host, uri):
        self.host = host
        self.uri = uri
        self.handle = None
        self.retry_time = 0.0  # Delays the next connect or request after a failure.
        self.pending_ids = set()
        self.may_close = False  # Refers to the present handle.
        self.open_time = 0.0  # Likewise. A Unix time.

    def maintain(self, now):
        if self.handle and not self.is_open():
            self.handle = None
            self.retry_time = now + RETRY_DELAY_SECONDS
        if not self.handle and now >= self.retry_time:
            self.handle = nbd.NBD()
            self.may_close = False
            self.open_time = time.time()
            with contextlib.suppress(nbd.Error):
                self.handle.aio_connect_uri(self.uri)

    def is_open(self):
        return self.handle and not (
            self.handle.aio_is_created() or self.handle.aio_is_dead()
            or self.handle.aio_is_closed())

    def is_usable(self, now):
        return self.is_open() and not self.handle.aio_is_connecting() and now >= self.retry_time

    def abort(self):
        """Fails the pending requests at the next poll, and sends no NBD_CMD_DISC."""
        self.may_close = True
        if self.is_open():
            with socket.socket(fileno=os.dup(self.fileno())) as duplicate:
                duplicate.shutdown(socket.SHUT_RDWR)

    def fileno(self):
        return self.handle.aio_get_fd()


class Recorder:
    """One thread records everything, so the order of the lines is the order of the events."""

    def __init__(self, history_file, options, is_told_of_faults=False):
        self.is_told_of_faults = is_told_of_faults
        self.is_attaching = False
        self.is_agent_stopping = False
        self.history_file = history_file
        self.options = options
        self.generator = random.Random(options.seed)
        self.connections = [Connection(host, uri) for host, uri in enumerate(options.uris)
                            for _ in range(CONNECTIONS_PER_HOST)]
        # A random start keeps ids unique across volumes, and across runs that share a history.
        self.request_ids = itertools.count(random.SystemRandom().randrange(1, 1 << 48))
        self.holder = 0
        self.burst_time = None  # When the next burst is due, or None without load.
        self.required_requests = collections.deque()  # They are repeated until they succeed.
        self.awaited_ids = set()
        self.record_event("start")
        while not (connection := self.choose_connection(self.holder)):
            self.poll()
        self.sector_count = connection.handle.get_size() // SECTOR_BYTES

    def record_event(self, *fields):
        self.history_file.write(f"{time.time():.6f} {' '.join(map(str, fields))}\n")

    def format_error(self, connection, error_number):
        if error_number == errno.ENOTCONN and not connection.may_close:
            error_number = errno.ECONNRESET
        return errno.errorcode[error_number]

    def choose_connection(self, host):
        now = time.monotonic()
        connections = [connection for connection in self.connections
                       if connection.host == host and connection.is_usable(now)
                       and len(connection.pending_ids) < self.options.depth]
        return self.generator.choice(connections) if connections else None

    def send_request(self, connection, request, is_required=False):
        request_id = next(self.request_ids)
        offset = request.first_sector * SECTOR_BYTES
        byte_count = request.sector_count * SECTOR_BYTES
        # libnbd 1.14 never frees the memory of an nbd.Buffer.
        buffer = bytearray(byte_count if request.operation in READ_OPERATIONS else 0)

        def finish_request(error_number):
            connection.pending_ids.remove(request_id)
            self.awaited_ids.discard(request_id)
            if error_number:
                self.record_event("error", request_id, self.format_error(connection, error_number))
                connection.retry_time = time.monotonic() + RETRY_DELAY_SECONDS
                if is_required:
                    self.required_requests.append(request)
            else:
                self.record_event("ok", request_id, *format_runs(buffer, request.first_sector))
            return 1  # Tells libnbd to retire the command.

        self.record_event("send", request_id, connection.host, *request)
        # A write that is missing from the history would later look like corruption.
        self.history_file.flush()
        connection.pending_ids.add(request_id)
        if is_required:
            self.awaited_ids.add(request_id)
        options = {"offset": offset, "completion": lambda error: finish_request(error.value)}
        try:
            if request.operation in READ_OPERATIONS:
                connection.handle.aio_pread(buffer, **options)
            elif request.operation == "write":
                sectors = range(request.first_sector, request.first_sector + request.sector_count)
                connection.handle.aio_pwrite(
                    b"".join(encode_sector(request_id, sector) for sector in sectors), **options)
            elif request.operation == "trim":
                connection.handle.aio_trim(byte_count, **options)
            else:
                connection.handle.aio_zero(byte_count, flags=nbd.CMD_FLAG_NO_HOLE, **options)
        except nbd.Error:
            if connection.is_open():
                raise
            if request_id in connection.pending_ids:
                finish_request(errno.ENOTCONN)

    def send_due_requests(self):
        while self.required_requests and (connection := self.choose_connection(self.holder)):
            self.send_request(connection, self.required_requests.popleft(), is_required=True)
        if self.burst_time is None or time.monotonic() < self.burst_time:
            return
        # Every host gets requests, so a previous holder keeps trying.
        for host in range(len(self.options.uris)):
            fraction = self.options.hot_block_fraction
            for request in (generate_hot_block_burst(self.generator)
                            if fraction and self.generator.random() < fraction
                            else generate_burst(self.generator, self.sector_count)):
                if connection := self.choose_connection(host):
                    self.send_request(connection, request)
        bursts_per_second = self.options.rate / ((1 + BURST_REQUEST_COUNT_MAX) / 2)
        self.burst_time = (max(self.burst_time, time.monotonic() - RETRY_DELAY_SECONDS)
                           + self.generator.expovariate(bursts_per_second))

    def poll(self, *input_files):
        """Runs one iteration, and returns whether one of `input_files` is readable."""
        for connection in self.connections:
            connection.maintain(time.monotonic())
            connection.may_close |= (not self.is_told_of_faults or connection.host != self.holder
                                     or self.is_attaching or self.is_agent_stopping)
        self.send_due_requests()
        directions = {connection: connection.handle.aio_get_direction()
                      for connection in self.connections if connection.is_open()}
        readers, writers = (
            [connection for connection, direction in directions.items() if direction & flag]
            for flag in (nbd.AIO_DIRECTION_READ, nbd.AIO_DIRECTION_WRITE))
        timeout = RETRY_DELAY_SECONDS
        if self.burst_time is not None:
            timeout = min(timeout, max(self.burst_time - time.monotonic(), 0))
        readers, writers, _ = select.select([*readers, *input_files], writers, [], timeout)
        for connection in directions:
            # A failure completes every pending request with ENOTCONN.
            with contextlib.suppress(nbd.Error):
                if connection in readers:
                    connection.handle.aio_notify_read()
                elif connection in writers:
                    connection.handle.aio_notify_write()
        return any(file in readers for file in input_files)

    def complete_requests(self, operation, sector_count, first_sectors):
        self.required_requests.extend(
            Request(operation, sector, min(sector_count, self.sector_count - sector))
            for sector in first_sectors if sector < self.sector_count)
        self.wait_for_replies([])

    def wait_for_replies(self, hosts):
        for connection in self.connections:
            if connection.host in hosts:
                self.awaited_ids |= connection.pending_ids
        while self.required_requests or self.awaited_ids:
            self.poll()

    def run_command(self, command, *arguments):
        if command in ("fill", "scan"):
            self.complete_requests("write" if command == "fill" else "scan", 4 * CHUNK_SECTORS,
                                   range(0, self.sector_count, 4 * CHUNK_SECTORS))
        elif command == "load":
            self.burst_time = time.monotonic()
        elif command == "unload":
            self.burst_time = None
        elif command == "disconnect":
            for connection in self.connections:
                connection.abort()
        elif command == "idle":
            self.burst_time = None
            self.wait_for_replies(range(len(self.options.uris)))
        elif command == "probe":
            self.wait_for_replies([self.holder])
            for operation in "write", "read":
                self.complete_requests(operation, BLOCK_SECTORS,
                                       range(0, STRIPE_COUNT_MAX * CHUNK_SECTORS, CHUNK_SECTORS))
        elif command in ("attaching", "attached"):
            self.holder = int(arguments[0])
            self.is_attaching = command == "attaching"
            self.record_event(command, *arguments)
        elif command in ("snapshotting", "snapshotted", "begin", "end"):
            if command in ("begin", "end") and arguments == ("agent_stop",):
                self.is_agent_stopping = command == "begin"
            self.record_event(command, *arguments)
        elif command == "contents":
            name, image_path = arguments
            with open(image_path, "rb") as image:
                self.record_event(command, name, *format_runs(image.read(), 0))
        else:
            raise ValueError(f"unknown command {command!r}")


def serve_commands(recorder):
    # Unbuffered, so that select sees every line that has not been read.
    with open(sys.stdin.fileno(), "rb", buffering=0, closefd=False) as commands:
        while True:
            if not recorder.poll(commands):
                continue
            if not (line := commands.readline().decode()):
                return
            recorder.run_command(*line.rstrip().split(maxsplit=2))
            print(line, end="", flush=True)


def run_for_duration(recorder, seconds, is_new_history):
    signals = []
    signal.signal(signal.SIGTERM, lambda signal_number, _: signals.append(signal_number))
    if seconds > 0:
        if is_new_history:
            recorder.run_command("fill")
        recorder.run_command("load")
    deadline = time.monotonic() + seconds
    while not signals and time.monotonic() < deadline:
        recorder.poll()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    recorder.run_command("idle")
    recorder.run_command("scan")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("uris", nargs="+", metavar="URI")
    parser.add_argument("--history", required=True, metavar="FILE")
    parser.add_argument("--seconds", type=float, help="duration of the load")
    parser.add_argument("--rate", type=float, default=300, help="requests a second (default: 300)")
    parser.add_argument("--depth", type=int, default=16,
                        help="requests in flight on each of a host's 2 connections (default: 16)")
    parser.add_argument("--hot-block-fraction", type=float, default=0,
                        help="this fraction of the bursts writes the sectors of one block")
    parser.add_argument("--seed", default="0")
    options = parser.parse_args()
    is_new_history = not os.path.exists(options.history)
    with open(options.history, "a") as history_file:
        recorder = Recorder(history_file, options, is_told_of_faults=options.seconds is None)
        if options.seconds is None:
            serve_commands(recorder)
        else:
            run_for_duration(recorder, options.seconds, is_new_history)


if __name__ == "__main__":
    main()
