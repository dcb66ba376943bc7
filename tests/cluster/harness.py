"""Drives the `keel` binary that the environment variable KEEL_BINARY names."""

import http.client
import itertools
import json
import os
import re
import socket
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path

KEEL_BINARY = Path(
    os.environ.get("KEEL_BINARY", Path(__file__).parents[2] / "build/bin/keel")).resolve()

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30

# Generous, because it only ends a test that hangs. No test measures speed.
TIMEOUT_SECONDS = 180

CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|assertion.* failed|terminate called", re.I)


def run_command(*arguments, expected_exit_code=0, **options):
    """Returns the CompletedProcess with text output. An `expected_exit_code` of None allows any."""
    result = subprocess.run(
        [str(argument) for argument in arguments], capture_output=True, text=True,
        errors="replace", timeout=TIMEOUT_SECONDS, **options)
    assert expected_exit_code in (None, result.returncode), (
        f"{result.args} exited with {result.returncode}, expected {expected_exit_code}\n"
        f"{result.stdout}\n{result.stderr}")
    assert not CRASH_PATTERN.search(result.stderr), result.stderr
    return result


def run_keel(*arguments, config_path=None, **options):
    environment = {**os.environ, "KEEL_CONFIG": str(config_path or "")}
    return run_command(KEEL_BINARY, *arguments, env=environment, **options)


def wait_until(get_value, description):
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)
    return value


def read_url(url, token_path=None):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    if token_path:
        opener.addheaders = [("Authorization", f"Bearer {token_path.read_text().strip()}")]
    with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
        return response.read().decode()


def start_load(start_process, uri):
    return start_process("fio", "--name=load", "--thread", "--ioengine=nbd", f"--uri={uri}",
                         "--rw=randrw", "--iodepth=16", "--time_based", "--runtime=1h",
                         "--output=/dev/null")


def format_flags(options):
    """Turns {"limit_iops": 5} into ["--limit-iops=5"], and omits options that are None."""
    return [f"--{name.replace('_', '-')}={value}"
            for name, value in options.items() if value is not None]


class DevCluster:
    """A cluster of `keel dev`. A process is a node's number, or a name such as "agent"."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.config_path = self.directory / "client.toml"

    def run_keel(self, *arguments, **options):
        return run_keel(*arguments, config_path=self.config_path, **options)

    def query_json(self, *arguments):
        return json.loads(self.run_keel(*arguments, "--json").stdout)

    def run_dev(self, *arguments, **options):
        return self.run_keel("dev", *arguments, "--directory", self.directory, **options)

    def get_processes(self):
        status = json.loads(self.run_dev("status", "--json").stdout)
        return {process["name"]: process for process in status["processes"]}

    def read_settings(self):
        return tomllib.loads((self.directory / "dev-cluster.toml").read_text())

    def get_cluster_id(self):
        return self.read_settings()["cluster_id"]

    def create_volume(self, name, size, **options):
        """Returns the volume. `options` are flags, and by default the caps are out of the way."""
        options = {"limit_iops": 10_000_000, "limit_bandwidth": "64GiB", **options}
        return self.query_json("volume", "create", name, f"--size={size}", *format_flags(options))

    def attach_volume(self, name, *flags):
        """Returns the NBD URI."""
        return self.run_keel("volume", "attach", name, *flags).stdout.rstrip("\n")

    def detach_volume(self, name, *flags):
        """Also disconnects the volume's NBD clients."""
        self.run_keel("volume", "detach", name, "--force", *flags)

    def get_stripe_nodes(self, volume_name, stripe_index=0):
        """Returns the node names of the two replicas, the witness and any candidate."""
        stripe = self.query_json("volume", "show", volume_name)["stripes"][stripe_index]
        return [member["node_name"] for member in stripe["members"]]

    def get_node_counter(self, node_name, counter_name):
        """Returns a ShardStatistics counter from the node's last heartbeat, summed over shards."""
        node, = [node for node in self.query_json("node", "list") if node["name"] == node_name]
        return sum(store["heartbeat"]["statistics"][counter_name] for store in node["stores"])

    def call_agent(self, method, path, body=""):
        """Returns the HTTP status and the decoded response."""
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(tomllib.loads(self.config_path.read_text())["agent_socket"])
            token = (self.directory / "agent/host.token").read_text().strip()
            connection.sendall(f"{method} {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n"
                               f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
            response = http.client.HTTPResponse(connection)
            response.begin()
            return response.status, json.load(response)

    def list_attachments(self):
        return self.call_agent("GET", "/v1/attachments")[1]

    def get_failover_count(self):
        """Returns the sum over the agent's attachments."""
        return sum(attachment["failover_count"] for attachment in self.list_attachments())

    def wipe_node(self, node_name):
        """Restarts a running node with empty stores."""
        for command in "kill", "wipe", "start":
            self.run_dev(command, node_name)

    def get_config_path(self, process_name):
        config_path, = (self.directory / process_name).glob("*.toml")
        return config_path

    def reconfigure_process(self, process_name, first_lines="", last_lines=""):
        """Restarts a process with more lines in its configuration."""
        self.run_dev("kill", process_name)
        path = self.get_config_path(process_name)
        path.write_text(f"{first_lines}\n{path.read_text()}\n{last_lines}\n")
        self.run_dev("start", process_name)

    def run_etcdctl(self, *arguments, **options):
        """Returns the output of etcdctl, which gets the first controller's access."""
        config_path = self.get_config_path("controller-0")
        config = tomllib.loads(config_path.read_text())
        flags = {"endpoints": config["etcd_urls"][0], "command_timeout": "1m", "dial_timeout": "1m"}
        if flags["endpoints"].startswith("https"):
            flags |= {"cacert": config["ca_file"], "cert": config["certificate_file"],
                      "key": config["key_file"]}
        return run_command(
            "etcdctl", *format_flags(flags), *arguments, cwd=config_path.parent, **options).stdout

    def get_store_path(self, node_name):
        """Returns the file of the node's first shard."""
        config = tomllib.loads(self.get_config_path(node_name).read_text())
        return self.directory / node_name / config["shard"][0]["path"]

    def wait_until_healthy(self):
        self.run_keel("cluster", "status", "--wait-healthy", TIMEOUT_SECONDS - 10)

    def maintain_node(self, node_name, *flags):
        """Starts a maintenance once the cluster is healthy, and returns the command's JSON output.

        A busy machine can cause a failover between the two commands, and the maintenance must then
        be refused. So each failover of the agent's attachments excuses one refusal.
        """
        for refusal_count in itertools.count(1):
            self.wait_until_healthy()
            result = self.run_keel("node", "maintain", node_name, "--json", *flags,
                                   expected_exit_code=None)
            if result.returncode == 0:
                return json.loads(result.stdout)
            assert "is not yet current" in result.stderr, result.stderr
            assert refusal_count <= self.get_failover_count(), result.stderr

    def wait_until_healthy_except(self, *process_names):
        """Waits until the only problems are that these controllers or etcd members are down."""
        def has_no_other_problem():
            # During an election of etcd, the command prints no status.
            output = self.run_keel(
                "cluster", "status", "--wait-healthy=1", "--json", expected_exit_code=1).stdout
            problems = json.loads(output)["problems"] if output else []
            return len(problems) == len(process_names) and all(
                any(f'"{name}" is down' in problem for problem in problems)
                for name in process_names)
        wait_until(has_no_other_problem, f"the cluster is healthy except for {process_names}")

    def detach_and_wait_until_clean(self, volume_name, run_keel=None):
        """Completes the resync after any false failover, which a busy disk causes. Unlike periodic
        reports, a detach is synchronous, so the health cannot be out of date.
        """
        (run_keel or self.run_keel)("volume", "detach", volume_name, "--force")

        def is_clean_and_released():
            volume = self.query_json("volume", "show", volume_name)
            return volume["health"] == "clean" and not volume["is_held_for_repair"]
        wait_until(is_clean_and_released, f"{volume_name} is clean and has no repair lease")

    def destroy(self):
        """Deletes the cluster, and fails if a log shows a crash or a sanitizer's report."""
        if not (self.directory / "dev-cluster.toml").exists():
            return
        try:
            # An orderly stop lets LeakSanitizer run.
            self.run_dev("down")
            logs = {path: path.read_text(errors="replace") for path in self.directory.glob("*/log")}
        finally:
            self.run_dev("down", "--delete")
        for path, log in sorted(logs.items()):
            # pytest shows this output only if the test failed.
            print(f"==== {path}", *log.splitlines()[-30:], sep="\n")
        for path, log in logs.items():
            crash = CRASH_PATTERN.search(log)
            assert not crash, f"{path}:\n{log[max(crash.start() - 500, 0):][:10_000]}"
