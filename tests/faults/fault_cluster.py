"""A cluster of `keel dev up` with a second agent, whose processes are children of this one.

`keel dev start` waits for readiness, which a process cannot reach during some faults.
"""

import collections
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from harness import (
    KEEL_BINARY, TIMEOUT_SECONDS, DevCluster, format_flags, read_url, run_command, run_keel)

FIRST_GROUP_ID = 60_000
HOST_NAMES = ["agent", "agent-1"]
CORE_CAPACITY_IOPS = 3900  # Only for agents with several cores.


class Process:
    def __init__(self, directory, arguments, endpoints, group_id):
        self.name = directory.name
        self.directory = directory
        self.arguments = arguments
        self.addresses = {endpoint.rpartition(":")[0] for endpoint in endpoints}
        self.ports = [int(endpoint.rpartition(":")[2]) for endpoint in endpoints]
        self.group_id = group_id  # None keeps the caller's.
        self.child = None
        self.log_offset = 0

    def __str__(self):
        return self.name

    def start(self):
        group_flags = [f"--regid={self.group_id}", "--keep-groups"] if self.group_id else []
        with (self.directory / "log").open("a") as log:
            self.log_offset = log.tell()
            self.child = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", *group_flags, *self.arguments], cwd=self.directory,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def has_logged(self, text):
        """Searches the log since the last start."""
        return text.encode() in (self.directory / "log").read_bytes()[self.log_offset:]

    def describe_exit(self):
        """Returns None unless the process has exited by itself."""
        if not self.child or self.child.poll() is None:
            return None
        last_line = (self.directory / "log").read_text(errors="replace").splitlines()[-1:]
        return f"{self} exited by itself with {self.child.returncode}, after logging {last_line}"

    def check_is_alive(self):
        assert not (description := self.describe_exit()), description

    def stop(self, signal_number=signal.SIGKILL):
        self.check_is_alive()
        self.child.send_signal(signal_number)
        exit_code = self.child.wait(TIMEOUT_SECONDS)
        self.child = None
        # A process that is still starting has no handler for SIGTERM.
        assert exit_code in (0, -signal_number), f"{self} exited with {exit_code}"

    def pause(self):
        self.child.send_signal(signal.SIGSTOP)

    def resume(self):
        self.child.send_signal(signal.SIGCONT)


def read_config(directory):
    for path in directory.glob("*.json"):
        return json.loads(path.read_text())
    path, = directory.glob("*.toml")
    return tomllib.loads(path.read_text())


def replace_in_config(directory, pattern, replacement):
    path, = directory.glob("*.toml")
    path.write_text(re.sub(pattern, replacement, path.read_text()))


def list_endpoints(config):
    return [table[key].rpartition("//")[2] for table in [config, *config.get("shard", [])]
            for key in table if key.startswith("listen")]


class FaultCluster(DevCluster):
    def __init__(self, directory, network):
        """`network` is None if there are no partitions."""
        super().__init__(directory)
        self.network = network
        self.group_ids = itertools.count(FIRST_GROUP_ID) if network else itertools.repeat(None)
        self.processes = []
        # By volume name. Held from a change of an assignment until the attach that depends on it.
        self.assignment_locks = collections.defaultdict(threading.Lock)
        # One for each fault that has closed NBD connections. It is set when the fault has ended.
        self.disconnect_events = []

    @contextlib.contextmanager
    def expect_disconnects(self):
        event = threading.Event()
        self.disconnect_events.append(event)
        yield
        event.set()

    def watch_disconnects(self):
        """Returns a function that says whether expect_disconnects has been active since."""
        ended_count = sum(event.is_set() for event in self.disconnect_events)
        return lambda: len(self.disconnect_events) > ended_count

    def start(self, store_size, agent_core_count=None, **options):
        """`store_size` is None for stores without a limit."""
        defaults = {"polling": "block", "controllers": 3, "capacity_iops_min": 40_000}
        self.run_dev("up", *format_flags(defaults | options))
        # Release 0.1.0 has neither assignments nor the drain of a disk.
        self.has_assignments = "assign" in self.run_keel("volume", "--help").stdout
        # The recorder outlives attachments. Earlier releases let it reconnect without this flag.
        self.reconnect_flags = ["--allow-reconnect"] * (
            "--allow-reconnect" in self.run_keel("volume", "attach", "--help").stdout)
        tokens = [self.create_host_token(name) for name in HOST_NAMES]
        (self.directory / "agent/host.token").write_text(tokens[0])
        for name, status in reversed(self.get_processes().items()):
            arguments = Path(f"/proc/{status['pid']}/cmdline").read_text().split("\0")[:-1]
            self.add_process(self.directory / name, arguments)
            self.run_dev("kill", name)
        self.add_second_agent(tokens[1])
        self.processes.sort(key=str)
        self.agents, self.controllers, self.etcd_members, self.nodes = (
            [process for process in self.processes if process.name.startswith(prefix)]
            for prefix in ("agent", "controller", "etcd", "node"))
        for node in self.nodes if store_size else []:
            replace_in_config(node.directory, r"\[\[shard]]", f"[[shard]]\nsize = '{store_size}'")
        for agent in self.agents if agent_core_count else []:
            replace_in_config(agent.directory, r"core_(capacity_iops|count) = .*", "")
            replace_in_config(agent.directory, r"\A", f"core_count = {agent_core_count}\n"
                              f"core_capacity_iops = {CORE_CAPACITY_IOPS}\n")
        if self.network:
            self.network.mark_connections(self.processes)
        for process in self.processes:
            process.start()

    def add_process(self, directory, arguments):
        self.processes.append(Process(
            directory, arguments, list_endpoints(read_config(directory)), next(self.group_ids)))

    def create_host_token(self, host_name):
        scope = f"--host={host_name}" if self.has_assignments else "--role=host"
        return self.run_keel("token", "create", f"limited-{host_name}", scope).stdout.strip()

    def add_second_agent(self, token):
        directory = self.directory / HOST_NAMES[1]
        directory.mkdir()
        client_config = tomllib.loads(self.config_path.read_text())
        access = "".join(f"{key} = {json.dumps(client_config[key])}\n"
                         for key in ("controllers", "ca_file"))
        (directory / "agent.toml").write_text(
            f'{access}token = "{token}"\nname = "{directory.name}"\nstate_directory = "."\n'
            "core_capacity_iops = 1_000_000\n")
        (self.directory / "client-1.toml").write_text(
            f'{access}token = "{client_config["token"]}"\n'
            f'agent_socket = "{directory.name}/agent.sock"\n')
        self.add_process(directory, [KEEL_BINARY, "agent", "run", "--config", "agent.toml"])

    def wait_until_healthy(self):
        """Asks as a host without an agent. The recorder stays connected to a previous holder, and
        that host reports its fenced exports as a problem.
        """
        config_path = self.directory / "client-without-agent.toml"
        config_path.write_text(re.sub(
            r"agent_socket = .*", 'agent_socket = "absent.sock"', self.config_path.read_text()))
        run_keel("cluster", "status", "--wait-healthy", TIMEOUT_SECONDS - 10,
                 config_path=config_path)

    def count_helpers(self):
        """Returns the number of helper cores of the first agent's volumes."""
        address = read_config(self.agents[0].directory)["metrics_listen"]
        metrics = read_url(f"http://{address}/metrics")
        return int(re.search(r"(?m)^keel_agent_helper_cores (\d+)", metrics)[1])

    def copy_node(self, node):
        """Returns a process with a copy of a stopped node's directory, and other ports."""
        directory = node.directory.with_name(f"copy-of-{node}")
        run_command("cp", "--archive", node.directory, directory)
        replace_in_config(directory, r"(listen = .*):\d+", r"\1:0")
        # An interface takes only one XDP program.
        replace_in_config(directory, r"(network = .)xdp", r"\1udp")
        return Process(directory, [KEEL_BINARY, "node", "run", "--config", "config.toml"], [],
                       node.group_id)

    def kill_processes(self):
        for process in self.processes:
            if process.child:
                process.child.kill()
                process.child.wait()

    def try_keel(self, *arguments, host=0):
        """Runs `keel` with the agent of `host`, and returns the CompletedProcess."""
        config_path = self.directory / ("client-1.toml" if host else "client.toml")
        return subprocess.run(
            [KEEL_BINARY, *map(str, arguments)], capture_output=True, text=True,
            env={**os.environ, "KEEL_CONFIG": str(config_path)}, timeout=TIMEOUT_SECONDS)

    def repeat_keel(self, *arguments, host=0, final_error=None):
        """Runs `keel` until it succeeds or prints `final_error`, and returns its output."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (result := self.try_keel(*arguments, host=host)).returncode != 0:
            if final_error and final_error in result.stderr:
                break
            assert time.monotonic() < deadline, f"keel {arguments} fails: {result.stderr}"
            time.sleep(0.2)
        return result.stdout

    def attach_volume(self, name, *flags, host=0, tenant="default"):
        """Also attaches a snapshot. Repeats each command until it succeeds, and returns the URI."""
        volume_name, is_snapshot, _ = name.partition("@")
        with self.assignment_locks[volume_name]:
            if self.has_assignments:
                self.repeat_keel("volume", "assign", volume_name, HOST_NAMES[host],
                                 f"--tenant={tenant}")
            command = ["snapshot", "attach"] if is_snapshot else [
                "volume", "attach", *self.reconnect_flags]
            return self.repeat_keel(*command, name, f"--tenant={tenant}", *flags, host=host).strip()

    def list_uris(self, first_agent_uri):
        """Returns a volume's URI on each host."""
        socket_path = self.agents[1].directory / Path(first_agent_uri).name
        return [first_agent_uri, f"nbd+unix:///?socket={socket_path}"]

    def list_store_paths(self, node):
        return [node.directory / shard["path"] for shard in read_config(node.directory)["shard"]]
