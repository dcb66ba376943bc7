#!/usr/bin/python3
"""Records the clients of one of two compute hosts, while something else injects faults.

Each host runs these commands in its own empty directory, and check_hosts.py judges both. That
directory must keep unsynced writes through the faults. KEEL_CONFIG must name an administrator's
client.toml, and KEEL_HOST_CONFIG the host's.

    create        Creates and fills this host's volumes.
    load PHASE    Runs timed load. While one host runs a phase with "aggressors" in its name,
                  the other must run the phase `aggressors`.
    record        Sends requests to the volumes of both hosts, takes them over by force, and takes
                  snapshots. Start it again after a power loss. SIGTERM ends it in order.
    outage        Sends writes for 2 s, in which at most one storage node may run. Ends when they
                  have completed. Only for the first host.
    scan          Reads the whole of each recorded volume that this host holds.
    agent_stopping, agent_stopped
                  Record that this host's agent may end from now on, and that it has ended. Only for
                  `check_hosts.py --strict`, and not needed if `record` ends at the same instant.
"""

import argparse
import contextlib
import dataclasses
import errno
import hashlib
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checked_disk import CheckedDisk
from harness import KEEL_BINARY, KIB, MIB, TIMEOUT_SECONDS, format_flags, wait_until
from record_history import BLOCK_SECTORS, Recorder, Request, format_runs
from record_load import Load
from workload import SCRIPT_DIRECTORY, start_child

VOLUME_BYTES = 8 * MIB
# The stripe counts. The last digit of a name, modulo 2, is the volume's first holder.
MOVING_VOLUMES = {"moving-0": 1, "moving-1": 1, "moving-2": 3, "moving-3": 8}
RECORDED_VOLUMES = MOVING_VOLUMES | {"fixed-0": 4, "fixed-1": 6}
RANDOM_RATE, SWEEP_RATE, READER_RATE = 80, 250, 30
SWEEP_READ_AHEAD_SECTORS = 32 * BLOCK_SECTORS
TAKEOVER_DELAY_SECONDS = 3, 12
KEPT_SNAPSHOT_COUNT = 2
OUTAGE_SECONDS = 2
HEARTBEAT_PORT = 7600
HEARTBEAT_INTERVAL_SECONDS = 0.1

LOAD_VOLUME_BYTES = 4 * MIB
# The default tier's figures.
RESERVATION_IOPS, LIMIT_IOPS, BUDGET_SECONDS = 250, 3000, 0.005
LOW_LIMIT_IOPS, LOW_LIMIT_BYTES_PER_SECOND = 500, 4 * MIB
VICTIMS = [f"victim-{index}" for index in range(4)]
# For each host, the flags of its volumes.
LOAD_VOLUMES = [
    {"iops": {}, "bytes": {"limit_bandwidth": LOW_LIMIT_BYTES_PER_SECOND},
     "busy": {"limit_iops": LOW_LIMIT_IOPS}, **dict.fromkeys(VICTIMS, {})},
    dict.fromkeys(["deep", "bulk"], {"tier": "premium", "reservation_iops": RESERVATION_IOPS})]
NATIVE_VOLUMES = {"iops", "busy", "deep"}
# The seconds of each phase, and the fields of each volume's Load.
PHASES = {
    "iops_cap": (8, {"iops": {"depth": 128}}),
    "low_caps": (6, {"bytes": {"depth": 32, "request_sizes": [32 * KIB]},
                     "busy": {"rate": 2 * LOW_LIMIT_IOPS}}),
    "victims_alone": (27, dict.fromkeys(VICTIMS, {"rate": 0.8 * RESERVATION_IOPS})),
    "victims_with_aggressors": (27, dict.fromkeys(VICTIMS, {"rate": 0.8 * RESERVATION_IOPS})),
    "reservations_with_aggressors": (10, dict.fromkeys(VICTIMS, {"depth": 32})),
    "aggressors": (46, {"deep": {"depth": 256}, "bulk": {"depth": 8, "request_sizes": [MIB]}})}


def append_event(file_name, *fields):
    with open(file_name, "a") as file:
        file.write(f"{time.time():.6f} {' '.join(map(str, fields))}\n")


def list_events(file_name, event):
    """Returns the first field of each such event."""
    Path(file_name).touch()
    lines = (line.split(maxsplit=3) for line in Path(file_name).read_text().splitlines())
    return [fields[2] for fields in lines if fields[1] == event]


def try_keel(*arguments):
    is_host_command = arguments[1] in ("attach", "detach")
    config_path = os.environ["KEEL_HOST_CONFIG" if is_host_command else "KEEL_CONFIG"]
    result = subprocess.run([KEEL_BINARY, *arguments], capture_output=True, text=True,
                            env=os.environ | {"KEEL_CONFIG": config_path}, timeout=TIMEOUT_SECONDS)
    append_event("commands.log", result.returncode, *arguments, repr(result.stderr))
    return result


def repeat_keel(*arguments, final_error=None):
    """Runs `keel` until it succeeds or prints `final_error`, and returns its output."""
    def try_command():
        result = try_keel(*arguments)
        return (result.returncode == 0 or final_error and final_error in result.stderr) and result
    return wait_until(try_command, f"keel {arguments} succeeds").stdout.strip()


def get_first_holder(volume):
    return int(volume[-1]) % 2


def generate_sweep(generator, sector_count):
    """Reads each block shortly before it overwrites it, so that no lost write is hidden."""
    for sector in itertools.count(generator.randrange(0, sector_count, BLOCK_SECTORS),
                                  BLOCK_SECTORS):
        yield Request("scan", (sector + SWEEP_READ_AHEAD_SECTORS) % sector_count, BLOCK_SECTORS)
        yield Request("write", sector % sector_count, BLOCK_SECTORS)


def generate_reads(generator, sector_count):
    """A client without writes goes on reading on a host that is cut off from a majority."""
    while True:
        sector = int(sector_count * generator.random() ** 4) // BLOCK_SECTORS * BLOCK_SECTORS
        yield Request("read", sector, BLOCK_SECTORS)


class HostRecorder(Recorder):
    def format_error(self, connection, error_number):
        """Appends the connection's open time to ENOTCONN: only the checker knows all attaches."""
        if error_number == errno.ENOTCONN:
            return f"ENOTCONN {connection.open_time:.6f}"
        return super().format_error(connection, error_number)


class Host:
    def __init__(self, options):
        self.index = options.index
        self.addresses = options.addresses.split(",")
        self.seed = options.seed
        self.volumes = [volume for volume in RECORDED_VOLUMES
                        if volume in MOVING_VOLUMES or get_first_holder(volume) == self.index]
        self.stop_event = threading.Event()
        self.attach_counts = {volume: len(list_events(f"{volume}.attaches.history", "attached"))
                              for volume in MOVING_VOLUMES}
        self.peer_attach_counts = dict.fromkeys(MOVING_VOLUMES, 0)

    def create_volume(self, volume, **options):
        repeat_keel("volume", "create", volume, *format_flags(options),
                    final_error="already exists")
        for address in self.addresses:
            repeat_keel("volume", "assign", volume, address)
        uri = repeat_keel("volume", "attach", volume)
        Path("socket_directory_uri").write_text(uri.rpartition("/")[0])
        return uri

    def create_volumes(self):
        for volume, stripe_count in RECORDED_VOLUMES.items():
            if get_first_holder(volume) == self.index:
                self.create_volume(volume, size=VOLUME_BYTES, stripes=stripe_count)
                with self.open_recorder(volume, "writer") as recorder:
                    recorder.run_command("fill")
        for volume, options in LOAD_VOLUMES[self.index].items():
            CheckedDisk(self.create_volume(
                volume, size=LOAD_VOLUME_BYTES, stripes=8, **options)).fill_volume()
            if volume in NATIVE_VOLUMES:
                repeat_keel("volume", "detach", volume, "--force")

    def get_uri(self, volume):
        """Needs a controller only at the first call, and no attachment."""
        path = Path(f"{volume}.uri")
        if not path.exists():
            volume_id = json.loads(repeat_keel("volume", "show", volume, "--json"))["volume_id"]
            path.write_text(f"{Path('socket_directory_uri').read_text()}/{volume_id}.sock")
        return path.read_text()

    def run_phase(self, phase):
        seconds, volumes = PHASES[phase]
        Path(phase).mkdir()
        loads = [Load(volume, LOAD_VOLUME_BYTES, seed=f"{self.seed}/{phase}", **fields,
                      uri=None if volume in NATIVE_VOLUMES else self.get_uri(volume))
                 for volume, fields in volumes.items()]
        recorders = [
            start_child(sys.executable, SCRIPT_DIRECTORY / "record_load.py", phase,
                        json.dumps(list(map(dataclasses.asdict, group))), stdin=subprocess.PIPE,
                        env=os.environ | {"KEEL_CONFIG": os.environ["KEEL_HOST_CONFIG"]})
            for _, group in itertools.groupby(loads, lambda load: load.uri is None)]
        assert all(recorder.stdout.readline() for recorder in recorders), "a recorder has failed"
        start_time = time.monotonic()
        append_event("phases.log", phase, seconds)
        for recorder in recorders:
            print(start_time, start_time + seconds, file=recorder.stdin, flush=True)
        assert not any(recorder.wait(TIMEOUT_SECONDS) for recorder in recorders)

    @contextlib.contextmanager
    def open_recorder(self, volume, client):
        # Line-buffered, so that a power loss discards no acknowledgement.
        with open(f"{volume}.{client}.history", "a", buffering=1) as file:
            yield HostRecorder(file, argparse.Namespace(
                uris=[self.get_uri(volume)], rate=RANDOM_RATE, depth=16, hot_block_fraction=0,
                seed=f"{self.seed}/{self.index}/{file.name}/{file.tell()}"))

    def run_client(self, volume, client):
        with self.open_recorder(volume, client) as recorder:
            generate_requests, rate = generate_reads, READER_RATE
            if client != "reader":
                generate_requests, rate = generate_sweep, SWEEP_RATE
                recorder.run_command("load")
            requests = generate_requests(recorder.generator, recorder.sector_count)
            due_time = 0
            while not self.stop_event.is_set():
                now = time.monotonic()
                while due_time <= now and (connection := recorder.choose_connection(0)):
                    recorder.send_request(connection, next(requests))
                    due_time = max(due_time, now - 0.1) + 1 / rate
                recorder.poll()
            recorder.run_command("idle")

    def run_takeovers(self, volume):
        """The hosts alternate, so that no two attaches of a volume overlap."""
        history = f"{volume}.attaches.history"
        while not self.stop_event.wait(HEARTBEAT_INTERVAL_SECONDS):
            count = self.attach_counts[volume]
            if self.peer_attach_counts[volume] < count + (get_first_holder(volume) == self.index):
                continue
            if len(list_events(history, "attaching")) == count:
                generator = random.Random(f"{self.seed}/{self.index}/{volume}/{count}")
                if self.stop_event.wait(generator.uniform(*TAKEOVER_DELAY_SECONDS)):
                    return
                append_event(history, "attaching", self.index)
            repeat_keel("volume", "attach", volume, "--force")
            append_event(history, "attached", self.index)
            self.attach_counts[volume] += 1

    def read_copy(self, kind, name, snapshot):
        """Returns the data of `snapshot` or of a clone of it, and records its digest."""
        def try_read():
            start_time = time.time()
            result = subprocess.run(["nbdcopy", repeat_keel(kind, "attach", name), "-"],
                                    stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
            if result.returncode != 0:
                append_event("failed_copies.log", name, f"{start_time:.6f}")
            return result.returncode == 0 and result.stdout
        data = wait_until(try_read, f"a read of {name} succeeds")
        append_event("digests.log", kind, snapshot, hashlib.sha256(data).hexdigest())
        repeat_keel(kind, "detach", name, final_error="is not attached")
        return data

    def take_snapshot(self, snapshot):
        def try_creation():
            try_keel("snapshot", "create", snapshot)
            output = try_keel("snapshot", "show", snapshot, "--json").stdout
            return output and not json.loads(output)["is_pending"]

        history = f"{snapshot.partition('@')[0]}.snapshots.history"
        if snapshot not in list_events(history, "snapshotting"):
            append_event(history, "snapshotting", snapshot)
        if snapshot not in list_events(history, "snapshotted"):
            wait_until(try_creation, f"{snapshot} is taken")
            append_event(history, "snapshotted", snapshot)
        if snapshot not in list_events(history, "contents"):
            append_event(history, "contents", snapshot,
                         *format_runs(self.read_copy("snapshot", snapshot, snapshot), 0))

    def read_snapshot_and_clone(self, snapshot):
        self.read_copy("snapshot", snapshot, snapshot)
        clone = snapshot.replace("@", "-")
        repeat_keel("volume", "clone", snapshot, clone, final_error="already exists")
        repeat_keel("volume", "assign", clone, self.addresses[self.index])
        self.read_copy("volume", clone, snapshot)

    def delete_snapshot_and_clone(self, snapshot):
        for kind, name in ("snapshot", snapshot), ("volume", snapshot.replace("@", "-")):
            repeat_keel(kind, "delete", name, final_error="does not exist")

    def generate_snapshot_steps(self):
        generator = random.Random(f"{self.seed}/{self.index}")
        snapshots = []
        for number in itertools.count():
            snapshots.append(f"{generator.choice(list(RECORDED_VOLUMES))}@{self.index}-{number}")
            yield self.take_snapshot, snapshots[-1]
            if len(snapshots) > KEPT_SNAPSHOT_COUNT:
                yield self.read_snapshot_and_clone, snapshots[0]
                yield self.delete_snapshot_and_clone, snapshots.pop(0)

    def run_snapshots(self):
        """Repeats the step that a power loss has interrupted."""
        finished_count = len(list_events("snapshots.log", "finished"))
        for run_step, snapshot in itertools.islice(
                self.generate_snapshot_steps(), finished_count, None):
            if self.stop_event.wait(1):
                return
            run_step(snapshot)
            append_event("snapshots.log", "finished", run_step.__name__, snapshot)

    def exchange_heartbeats(self):
        """A heartbeat has the sender's time and attach counts."""
        with socket.socket(type=socket.SOCK_DGRAM) as port:
            port.bind((self.addresses[self.index], HEARTBEAT_PORT))
            port.connect((self.addresses[1 - self.index], HEARTBEAT_PORT))
            port.settimeout(HEARTBEAT_INTERVAL_SECONDS)
            due_time = 0
            while True:
                with contextlib.suppress(OSError):
                    if due_time <= time.monotonic():
                        due_time = time.monotonic() + HEARTBEAT_INTERVAL_SECONDS
                        port.send(json.dumps([time.time(), self.attach_counts]).encode())
                    send_time, counts = json.loads(port.recv(KIB))
                    append_event("heartbeats.log", send_time)
                    self.peer_attach_counts = {volume: max(count, counts[volume])
                                               for volume, count in self.peer_attach_counts.items()}

    def record_clients(self):
        def exit_on_exception(arguments):
            traceback.print_exception(arguments.exc_value)
            append_event("recorder.log", "failed", repr(arguments.exc_value))
            os._exit(1)

        threading.excepthook = exit_on_exception
        signal.signal(signal.SIGTERM, lambda *_: self.stop_event.set())
        append_event("recorder.log", "started", os.getpid())
        for volume in self.volumes:
            self.get_uri(volume)
        tasks = [(self.run_snapshots,),
                 *itertools.product([self.run_takeovers], MOVING_VOLUMES),
                 *itertools.product([self.run_client], self.volumes, ["writer", "reader"])]
        threads = [threading.Thread(target=task[0], args=task[1:]) for task in tasks]
        threading.Thread(target=self.exchange_heartbeats, daemon=True).start()
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        append_event("recorder.log", "stopped", os.getpid())

    def record_outage(self):
        """Needs clients of its own, because the others soon have their maximum in flight."""
        append_event("conditions.history", "begin", "outage")
        with ThreadPoolExecutor(len(self.volumes)) as executor:
            results = executor.map(self.run_client, self.volumes, itertools.repeat("outage"))
            time.sleep(OUTAGE_SECONDS)
            append_event("conditions.history", "end", "outage")
            self.stop_event.set()
            list(results)

    def scan_volume(self, volume):
        holder = json.loads(repeat_keel("volume", "show", volume, "--json"))["holder"]
        if f"@{self.addresses[self.index]}/" in holder:
            with self.open_recorder(volume, "scanner") as recorder:
                recorder.run_command("scan")
            append_event("recorder.log", "scanned", volume)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--addresses", required=True, metavar="FIRST,SECOND",
                        help="both hosts, as `keel cluster init` got them")
    parser.add_argument("--index", type=int, choices=[0, 1], required=True, help="of this host")
    parser.add_argument("--seed", required=True, help="the same for all commands")
    parser.add_argument("command", choices=["create", "load", "record", "outage", "scan",
                                            "agent_stopping", "agent_stopped"])
    parser.add_argument("phase", nargs="?", choices=PHASES)
    options = parser.parse_args()
    host = Host(options)
    if options.command == "create":
        host.create_volumes()
    elif options.command == "load":
        host.run_phase(options.phase or parser.error("load needs a phase"))
    elif options.command == "record":
        host.record_clients()
    elif options.command == "outage":
        host.record_outage()
    elif options.command in ("agent_stopping", "agent_stopped"):
        append_event("agent_stops.log", options.command)
    else:
        list(ThreadPoolExecutor(len(RECORDED_VOLUMES)).map(host.scan_volume, RECORDED_VOLUMES))


if __name__ == "__main__":
    main()
