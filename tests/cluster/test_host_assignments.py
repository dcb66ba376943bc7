"""Hosts of `keel cluster init`, whose tokens reach only the volumes that are assigned to them."""

import functools
import json
import re
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from api_client import ApiClient, create_token
from checked_disk import CheckedDisk
from deployment import SETTINGS
from harness import run_keel, wait_until
from restore_operator import Operator


class Host:
    def __init__(self, deployment, host):
        self.name = deployment.get_address(host)
        self.run_keel = functools.partial(
            run_keel, config_path=deployment.get_path(host, "client.toml"))

    def attach_volume(self, *arguments):
        return self.run_keel("volume", "attach", *arguments).stdout.strip()

    def list_volume_names(self):
        volumes = json.loads(self.run_keel("volume", "list", "--json").stdout)
        return [volume["name"] for volume in volumes]

    def get_error(self, *arguments):
        return self.run_keel(*arguments, expected_exit_code=1).stderr


@pytest.fixture
def start_hosts(deployment, exit_stack):
    """A function that starts the cluster, and returns its two compute hosts."""
    deployment.hosts |= {"control": [1], "compute": [21, 22]}
    # Short paths, for the Unix sockets.
    directory = exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
    deployment.write_files(SETTINGS + "".join(
        f'machine."{deployment.get_address(host)}".agent.socket_directory = "{directory}/{host}"\n'
        for host in deployment.hosts["compute"]))

    def start():
        deployment.start_cluster()
        for host in deployment.hosts["compute"]:
            deployment.start_daemon(host, "agent")
            wait_until(lambda: has_agent_socket(deployment, host), "the agent listens")
        return [Host(deployment, host) for host in deployment.hosts["compute"]]
    return start


def has_agent_socket(deployment, host):
    return deployment.get_path(host).joinpath(
        deployment.read_config(host, "client")["agent_socket"]).exists()


def list_host_volumes(deployment, host, *flags):
    volumes = json.loads(deployment.run_keel("host", "show", host.name, "--json", *flags).stdout)
    return [(volume["tenant"], volume["name"]) for volume in volumes]


def test_host_reaches_only_its_volumes_and_their_snapshots(deployment, start_hosts):
    host, other = start_hosts()
    deployment.run_keel("volume", "create", "data", "--size=1MiB")
    assert "keel volume assign" in host.get_error("volume", "attach", "data")
    deployment.run_keel("volume", "assign", "data", host.name)
    assert "role admin" in host.get_error("volume", "assign", "data", other.name)
    disk = CheckedDisk(host.attach_volume("data"))
    disk.fill_volume()
    host.run_keel("snapshot", "create", "data@first")
    deployment.run_keel("volume", "clone", "data@first", "clone")

    for command in (["volume", "attach", "data", "--force"], ["volume", "show", "data"],
                    ["volume", "attach", "data", "--standby"], ["snapshot", "list", "data"],
                    ["snapshot", "attach", "data@first"], ["snapshot", "create", "data@second"]):
        assert "not assigned" in other.get_error(*command)
    assert "not assigned" in host.get_error("volume", "attach", "clone")
    assert (host.list_volume_names(), other.list_volume_names()) == (["data"], [])
    disk.verify_volume()

    host.run_keel("volume", "detach", "data", "--force")
    deployment.run_keel("volume", "rollback", "data@first")
    for name in "data", "data@first":
        disk.connect(host.attach_volume(name))
        disk.verify_volume()
        assert f'"{name}" is attached on host' in deployment.run_keel(
            "volume", "unassign", "data", host.name, expected_exit_code=1).stderr
        host.run_keel("volume", "detach", name, "--force")
    deployment.run_keel("volume", "unassign", "data", host.name)
    assert "not assigned" in host.get_error("volume", "attach", "data")


def test_forced_unassignment_takes_only_that_volume_from_its_host(deployment, start_hosts):
    host, other = start_hosts()
    disks = {}
    for name in "taken", "kept":
        deployment.run_keel("volume", "create", name, "--size=1MiB", "--host", host.name)
        disks[name] = CheckedDisk(host.attach_volume(name))
        disks[name].fill_volume()
    host.run_keel("snapshot", "create", "taken@first")
    host.attach_volume("taken@first")

    deployment.run_keel("volume", "unassign", "taken", other.name, "--force")
    assert len(list_host_volumes(deployment, host)) == 3
    deployment.run_keel("volume", "unassign", "taken", host.name, "--force")
    assert list_host_volumes(deployment, host) == [("default", "kept")]
    deployment.run_keel("volume", "assign", "taken", other.name)
    uri = other.attach_volume("taken")
    with pytest.raises(nbd.Error):
        disks["taken"].write_random_blocks(1)
    disks["taken"].connect(uri)
    for disk in disks.values():
        disk.verify_volume()


def test_documented_evacuation_fails_no_request(deployment, start_hosts):
    source, destination = start_hosts()
    deployment.run_keel("tenant", "create", "acme")
    disks = {}
    for tenant, name in ("acme", "data"), ("default", "data"), ("default", "stopped"):
        deployment.run_keel("volume", "create", name, "--size=1MiB", f"--tenant={tenant}")
        deployment.run_keel("volume", "assign", name, source.name, f"--tenant={tenant}")
        if name == "data":
            disks[tenant, name] = CheckedDisk(source.attach_volume(name, f"--tenant={tenant}"))

    def run_machine(disk, destination_uri, is_moved):
        """Writes until it gets a URI, and continues there, as a migrating QEMU does."""
        while not destination_uri:
            disk.write_random_blocks(1)
        disk.handle.shutdown()
        disk.connect(destination_uri[0])
        while not is_moved.is_set():
            disk.write_random_blocks(1)

    uris, is_moved = {key: [] for key in disks}, threading.Event()
    with ThreadPoolExecutor() as executor:
        machines = [executor.submit(run_machine, disks[key], uris[key], is_moved) for key in disks]
        try:
            attached = list_host_volumes(deployment, source)
            assert attached == list(disks)
            for tenant, name in list_host_volumes(deployment, source, "--assigned"):
                arguments = name, f"--tenant={tenant}"
                deployment.run_keel("volume", "assign", *arguments, destination.name)
                if (tenant, name) in attached:
                    assert "--force" in source.get_error("volume", "detach", *arguments)
                    uris[tenant, name].append(destination.attach_volume(*arguments, "--standby"))
                    wait_until(lambda: destination.name in json.loads(deployment.run_keel(
                        "volume", "show", *arguments, "--json").stdout)["holder"],
                        "the destination has the lease")
                    source.run_keel("volume", "detach", *arguments)
                deployment.run_keel("volume", "unassign", *arguments, source.name)
            assert list_host_volumes(deployment, source) == []
            assert list_host_volumes(deployment, source, "--assigned") == []
            deployment.kill_daemon(21, "agent")
        finally:
            is_moved.set()
            for destination_uri in uris.values():
                destination_uri.append("")
    for machine, disk in zip(machines, disks.values()):
        machine.result()
        disk.verify_volume()
    destination.attach_volume("stopped")


def test_upgrade_limits_the_tokens_of_running_hosts(deployment, start_hosts):
    def edit_tokens(pattern, replacement):
        for path in deployment.directory.glob("**/tokens.toml"):
            path.write_text(re.sub(pattern, replacement, path.read_text()))
    # Version 0.1.0 wrote no host_name, and treated each token like one with another name.
    edit_tokens(r"host_name = .*\n", "")
    edit_tokens("host@", "unlimited@")
    host, other = start_hosts()
    for name in "data", "detached", "other":
        deployment.run_keel("volume", "create", name, "--size=1MiB")
    host.attach_volume("detached")
    disk = CheckedDisk(uri := host.attach_volume("data"))
    disk.fill_volume()

    # Without any step of the operator, a host keeps its attachments, and gets no other volume.
    edit_tokens("unlimited@", "host@")
    wait_until(lambda: not other.list_volume_names(), "the controller has read tokens.toml")
    assert "not assigned" in other.get_error("volume", "attach", "data", "--force")
    assert "not assigned" in host.get_error("volume", "attach", "other")
    host.run_keel("volume", "detach", "detached")
    deployment.kill_daemon(21, "agent")
    deployment.get_path(21).joinpath(deployment.read_config(21, "client")["agent_socket"]).unlink()
    deployment.start_daemon(21, "agent")
    wait_until(lambda: has_agent_socket(deployment, 21), "the agent listens")
    assert host.attach_volume("data") == uri
    disk.connect(uri)
    disk.verify_volume()
    assert "--limit-host-tokens" in deployment.write_files().stdout

    deployment.run_keel("host", "assign", host.name)
    deployment.run_keel("cluster", "init", "machines", ".", "--limit-host-tokens",
                        cwd=deployment.directory)
    assert "--limit-host-tokens" not in deployment.write_files().stdout
    assert "not assigned" in host.get_error("volume", "attach", "other")
    # Only a holder that gets grants takes a snapshot.
    deployment.run_keel("snapshot", "create", "data@first")
    disk.verify_volume()


def test_reports_of_another_host_get_no_grants_and_change_nothing(shared_cluster):
    cluster = shared_cluster
    cluster.create_volume("reported", "1MiB", stripes=1)
    disk = CheckedDisk(cluster.attach_volume("reported"))
    volume = cluster.query_json("volume", "show", "reported")
    report = {"volume_id": volume["volume_id"], "lease_epoch": volume["lease_epoch"],
              "attach_epoch": volume["lease_epoch"], "report_number": 1000, "stripes": [
                  {"lost_member_ids": [volume["stripes"][0]["members"][0]["member_id"]]}]}
    client = create_token(cluster, "other", host="other")

    for changes in {}, {"lease_epoch": 0}, {"suspension": {"holder": "other", "is_standby": True}}:
        _, (update,) = client.call_api("post", "/v1/leases/report", [{"report": report | changes}])
        assert update["grants"] == []
    assert client.call_api("post", "/v1/leases/detach", report)[0] == 403
    assert "another host" in client.get_error("volume", "detach", "reported", "--force")
    disk.fill_volume()
    wait_until(lambda: ApiClient(cluster).call_api("get", "/v1/activity")[1]["volumes"],
               "the holder has reported its activity")
    assert client.call_api("get", "/v1/activity")[1]["volumes"] == []
    current = cluster.query_json("volume", "show", "reported")
    assert (current["lease_epoch"], current["holder"]) == (volume["lease_epoch"], volume["holder"])
    assert current["stripes"][0]["members"] == volume["stripes"][0]["members"]
    disk.verify_volume()


def test_restore_keeps_later_assignments_and_those_of_claims(start_cluster, tmp_path):
    cluster = start_cluster(media="ram")
    tokens_path = cluster.directory / "credentials/tokens.toml"
    tokens_path.write_text(re.sub(r"name = .host@agent.", r'\g<0>\nhost_name = "agent"',
                                  tokens_path.read_text()))
    operator = Operator(cluster, tmp_path / "backup")
    cluster.create_volume("moved", "1MiB")
    cluster.run_keel("volume", "assign", "moved", "source")
    operator.run_controller("backup")
    cluster.run_keel("volume", "assign", "moved", "destination")
    cluster.run_keel("volume", "unassign", "moved", "source")
    cluster.create_volume("new", "1MiB")
    assert "not assigned" in ApiClient(cluster).get_error("volume", "attach", "new")
    cluster.run_keel("volume", "assign", "new", "agent")
    disk = CheckedDisk(cluster.attach_volume("new"))
    disk.fill_volume()

    operator.restore_and_finish(claimed_volume_count=1)
    assert {name: volume["host_names"] for name, volume in operator.get_volumes().items()} == {
        "moved": ["destination"], "new": ["agent"]}
    cluster.run_keel("snapshot", "create", "new@first")
    disk.verify_volume()
