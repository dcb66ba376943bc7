"""The output of `keel cluster init`, with a loopback address for each machine."""

import json
import random
import tomllib

from harness import KEEL_BINARY, TIMEOUT_SECONDS, run_command, run_keel

# Every path is within the machine's directory.
SETTINGS = """
etcd.data-dir = "etcd"
controller = { space_overcommit = inf, audit_log = "audit.log", backup_directory = "backup" }
node = { capacity_iops = 10000, shard = [{ path = "0.store" }, { path = "1.store" }] }
agent.state_directory = "state"
"""


class Deployment:
    """A host is the last byte of a machine's address."""

    def __init__(self, directory, start_process):
        self.directory = directory
        self.start_process = start_process
        # The ports are fixed, so concurrent runs differ in their addresses.
        self.prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.hosts = {"control": [1, 2, 3], "storage": [11, 12, 13], "compute": [21]}
        self.processes = {}

    def get_address(self, host):
        return f"{self.prefix}.{host}"

    def get_path(self, host, file_name=""):
        return self.directory / self.get_address(host) / file_name

    def read_config(self, host, role):
        return tomllib.loads(self.get_path(host, f"{role}.toml").read_text())

    def read_files(self):
        return {path: path.read_text() for path in self.directory.glob("*/*")}

    def write_files(self, settings=None, **options):
        (self.directory / "machines").write_text("".join(
            f"{role} {self.get_address(host)}\n"
            for role, hosts in self.hosts.items() for host in hosts))
        (self.directory / "settings").write_text(settings or "")
        flags = ["--settings=settings"] if settings else []
        return run_keel("cluster", "init", "machines", ".", *flags, cwd=self.directory, **options)

    def start_daemon(self, host, role):
        command = (["etcd", "--config-file=etcd.yaml"] if role == "etcd"
                   else [KEEL_BINARY, role, "run", f"--config={role}.toml"])
        self.processes[host, role] = self.start_process(*command, cwd=self.get_path(host))

    def kill_daemon(self, host, role):
        self.processes[host, role].kill()
        self.processes[host, role].wait()

    def start_cluster(self):
        for role, kind in ("etcd", "control"), ("controller", "control"), ("node", "storage"):
            for host in self.hosts[kind]:
                self.start_daemon(host, role)
        self.wait_until_healthy()

    def run_keel(self, *arguments, **options):
        return run_keel(*arguments, config_path=self.directory / "client.toml", **options)

    def get_status(self):
        return json.loads(self.run_keel("cluster", "status", "--json").stdout)

    def wait_until_healthy(self):
        self.run_keel("cluster", "status", "--wait-healthy", TIMEOUT_SECONDS - 10)

    def get_etcdctl_command(self, host):
        directory = self.get_path(host)
        return ["etcdctl", f"--cacert={directory}/ca.pem", f"--cert={directory}/tls.pem",
                f"--key={directory}/tls.key", f"--endpoints=https://{self.get_address(host)}:2379"]

    def run_etcdctl(self, host, *arguments):
        """Repeats the command until it succeeds: etcd refuses membership changes for 5 s after a
        member has connected.
        """
        return run_command("sh", "-c", 'until "$@"; do sleep 1; done', "sh",
                           *self.get_etcdctl_command(host), "--command-timeout=1m",
                           *arguments).stdout
