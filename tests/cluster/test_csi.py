"""keel-csi on a real cluster. installation/test_csi_guest.py has the calls that need a device."""

import contextlib
import http.server
import json
import os
import signal
import socket
import tempfile
import threading
import time
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from api_client import ApiClient, create_token, send_request
from checked_disk import CheckedDisk
from csi_client import CallError, CsiClient, expect_error, make_capability
from harness import GIB, KEEL_BINARY, MIB, TIMEOUT_SECONDS, wait_until
from nvme_host import OPERATION_DENIED, SUCCESS, Host
from test_host_assignments import start_hosts  # noqa: F401


class Plugin(CsiClient):
    def __init__(self, kind, config_path, socket_path, start_process, tenant):
        super().__init__(socket_path)
        environment = {**os.environ, "KEEL_CONFIG": str(config_path), "KEEL_TENANT": tenant}
        # gRPC is not instrumented, so ThreadSanitizer sees its calls of libc but not its locks.
        environment["TSAN_OPTIONS"] = (
            f"{os.environ.get('TSAN_OPTIONS', '')} ignore_interceptors_accesses=1")
        self.start_process = lambda: start_process(
            KEEL_BINARY.with_name("keel-csi"), kind, "--socket", socket_path, env=environment)
        self.start_plugin()

    def start_plugin(self):
        def is_listening():
            assert self.process.poll() is None
            with socket.socket(socket.AF_UNIX) as connection:
                return connection.connect_ex(str(self.socket_path)) == 0
        self.process = self.start_process()
        wait_until(is_listening, "the plugin listens")

    def list_ids(self, kind, **fields):
        """Returns the IDs of each page. `kind` is "volume" or "snapshot"."""
        pages, token = [], ""
        while token or not pages:
            response = self.call(f"List{kind.title()}s", starting_token=token, **fields)
            pages.append([getattr(getattr(entry, kind), f"{kind}_id")
                          for entry in response.entries])
            token = response.next_token
        return pages


@pytest.fixture
def start_plugin(exit_stack, start_process):
    # A short path, for the Unix sockets.
    directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
    plugins = []

    def start(kind, config_path, tenant=""):
        plugins.append(
            Plugin(kind, config_path, directory / f"{len(plugins)}.sock", start_process, tenant))
        return plugins[-1]
    yield start
    for plugin in plugins:
        plugin.process.send_signal(signal.SIGTERM)
        assert plugin.process.wait(TIMEOUT_SECONDS) == 0


class Tenant:
    """A new tenant of a cluster."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.name = str(uuid.uuid4())
        cluster.run_keel("tenant", "create", self.name)

    def query_json(self, *arguments):
        return self.cluster.query_json(*arguments, "--tenant", self.name)

    def get_volume(self, name):
        return self.query_json("volume", "show", name)

    def list_volume_names(self):
        return [volume["name"] for volume in self.query_json("volume", "list")]

    def attach_volume(self, name):
        return self.query_json("volume", "attach", name)["uri"]

    def detach_volume(self, name):
        self.query_json("volume", "detach", name, "--force")


@pytest.fixture
def tenant(shared_cluster):
    return Tenant(shared_cluster)


@pytest.fixture
def plugin(shared_cluster, tenant, start_plugin):
    return start_plugin("controller", shared_cluster.config_path, tenant.name)


def list_types(response):
    return [entry.service.type or -entry.volume_expansion.type for entry in response.capabilities]


def test_plugins_describe_themselves_and_refuse_other_calls(plugin, shared_cluster, start_plugin):
    info = plugin.call("GetPluginInfo")
    assert info.name == "csi.keel"
    assert info.vendor_version in shared_cluster.run_keel("--version").stdout
    assert list_types(plugin.call("GetPluginCapabilities")) == [1, 3, -1]
    assert list_types(plugin.call("GroupControllerGetCapabilities")) == [1]
    assert list_types(plugin.call("ControllerGetCapabilities")) == [
        1, 2, 3, 4, 5, 6, 7, 9, 10, 12, 13, 14, 15]
    with expect_error("UNIMPLEMENTED"):
        plugin.call("NodeGetInfo")
    with expect_error("INVALID_ARGUMENT", "malformed"):
        plugin.send_request("CreateVolume", b"\x0a\xff")
    plugin.call("Probe")
    assert plugin.socket_path.stat().st_mode & 0o077 == 0

    node = start_plugin("node", shared_cluster.config_path)
    assert list_types(node.call("NodeGetCapabilities")) == [1, 2, 3, 5]
    with expect_error("FAILED_PRECONDITION", "not limited to one host"):
        node.call("NodeGetInfo")
    with expect_error("UNIMPLEMENTED"):
        node.call("DeleteVolume", volume_id="data")
    for client, methods in (
            (plugin, "CreateVolume DeleteVolume ControllerPublishVolume ControllerUnpublishVolume "
                     "ValidateVolumeCapabilities ControllerExpandVolume ControllerModifyVolume "
                     "ControllerGetVolume CreateSnapshot GetSnapshot DeleteSnapshot "
                     "CreateVolumeGroupSnapshot GetVolumeGroupSnapshot DeleteVolumeGroupSnapshot"),
            (node, "NodeStageVolume NodeUnstageVolume NodePublishVolume NodeUnpublishVolume "
                   "NodeGetVolumeStats NodeExpandVolume")):
        for method in methods.split():
            with expect_error("INVALID_ARGUMENT", "is missing"):
                client.call(method)


def test_volume_has_its_parameters_and_can_change_them(plugin, tenant):
    parameters = {"tier": "premium", "stripes": "2", "limitBandwidth": "50 MiB/s",
                  "csi.storage.k8s.io/pvc/name": "orders", "csi.storage.k8s.io/pv/name": "data"}
    fields = {"parameters": parameters, "mutable_parameters": {"tier": "performance"}}
    volume = plugin.create_volume("data", MIB + 1, **fields)
    assert (volume.volume_id, volume.capacity_bytes) == ("data", MIB + 512)
    assert plugin.create_volume("data", MIB, **fields) == volume
    shown = tenant.get_volume("data")
    assert (shown["tier"], shown["stripe_count"]) == ("performance", 2)
    assert shown["qos"]["limit_bytes_per_second"] == 50 * MIB
    assert shown["labels"] == [{"key": "pvc/name", "value": "orders"}]
    for size_bytes, other_parameters in (2 * MIB, {}), (MIB, {"tier": "standard"}):
        with expect_error("ALREADY_EXISTS"):
            plugin.create_volume("data", size_bytes, parameters=other_parameters)

    def validate(capability, **parameters):
        return plugin.call("ValidateVolumeCapabilities", volume_id="data", parameters=parameters,
                           volume_capabilities=[capability]).HasField("confirmed")
    assert validate(make_capability("xfs")) and validate(make_capability("block"))
    assert not validate(make_capability(mode="MULTI_NODE_READER_ONLY"))
    assert not validate(make_capability(), tier="standard")

    for size_bytes in 4 * MIB, 4 * MIB, 2 * MIB:
        response = plugin.expand_volume("data", size_bytes)
        assert (response.capacity_bytes, response.node_expansion_required) == (4 * MIB, True)
    plugin.call("ControllerModifyVolume", volume_id="data",
                mutable_parameters={"tier": "standard", "limitBandwidth": "tier", "weight": "7"})
    for invalid in {"tier": "gold"}, {"stripes": "3", "weight": "8"}, {"weight": "-1"}:
        with expect_error("INVALID_ARGUMENT"):
            plugin.call("ControllerModifyVolume", volume_id="data", mutable_parameters=invalid)
    shown = tenant.get_volume("data")
    assert (shown["size_bytes"], shown["tier"]) == (4 * MIB, "standard")
    assert (shown["qos"]["limit_bytes_per_second"], shown["qos"]["weight"]) == (125 * MIB, 7)

    tenant.attach_volume("data")
    with expect_error("FAILED_PRECONDITION", "attached"):
        plugin.call("DeleteVolume", volume_id="data")
    tenant.detach_volume("data")
    for volume_id in "data", "data", "no\nname":
        plugin.call("DeleteVolume", volume_id=volume_id)
    assert tenant.list_volume_names() == []
    with expect_error("NOT_FOUND"):
        plugin.expand_volume("data", 8 * MIB)


@pytest.mark.parametrize("code, fields", [
    ("INVALID_ARGUMENT", {"parameters": {"teir": "standard"}}),
    ("INVALID_ARGUMENT", {"volume_capabilities": [make_capability("vfat")]}),
    ("INVALID_ARGUMENT",
     {"volume_capabilities": [make_capability(mode="MULTI_NODE_MULTI_WRITER")]}),
    ("INVALID_ARGUMENT", {"capacity_range": {"required_bytes": -1}}),
    ("OUT_OF_RANGE", {"capacity_range": {"required_bytes": 513, "limit_bytes": 1000}}),
    ("OUT_OF_RANGE", {"capacity_range": {"required_bytes": (1 << 63) - 1}}),
    ("RESOURCE_EXHAUSTED", {"parameters": {"reservationIops": "9000000", "limitIops": "9000000",
                                           "limitBandwidth": "64GiB"}}),
    ("NOT_FOUND", {"volume_content_source": {"snapshot": {"snapshot_id": "absent"}}}),
    ("NOT_FOUND", {"volume_content_source": {"volume": {"volume_id": "absent"}}}),
])
def test_refused_creation_leaves_nothing(plugin, tenant, code, fields):
    with expect_error(code):
        plugin.call("CreateVolume",
                    **{"name": "data", "volume_capabilities": [make_capability()], **fields})
    assert tenant.list_volume_names() == []


def test_any_names_give_distinct_ids_of_at_most_128_bytes(plugin):
    names = "a" * 63, "a" * 127 + "b", "a" * 128, "a@b", "line\nbreak", "名前"
    volume_ids = [plugin.create_volume(name, MIB).volume_id for name in names]
    assert len(set(volume_ids)) == len(names)
    for name in names[:2]:
        assert len(plugin.create_snapshot(volume_ids[0], name).snapshot_id) <= 128


def test_capacity_follows_admission_and_quotas(plugin, tenant):
    tenant.cluster.run_keel("tenant", "update", tenant.name, "--size=1GiB")
    plugin.create_volume("data", 300 * MIB)
    capacity = plugin.call("GetCapacity", parameters={"tier": "standard"})
    assert 724 * MIB * 63 // 64 <= capacity.maximum_volume_size.value <= 724 * MIB
    assert capacity.maximum_volume_size.value <= capacity.available_capacity <= 724 * MIB
    tenant.cluster.run_keel("tenant", "update", tenant.name, "--reservation-iops=1000")
    assert plugin.call("GetCapacity", parameters={"tier": "premium"}).available_capacity == 0
    plugin.create_volume("largest", capacity.maximum_volume_size.value)
    with expect_error("RESOURCE_EXHAUSTED", "quota"):
        plugin.expand_volume("data", GIB)


def test_class_with_an_image_provisions_its_clones(plugin, tenant, shared_cluster):
    shared_cluster.create_volume("golden", "2MiB")
    disk = CheckedDisk(shared_cluster.attach_volume("golden"))
    disk.fill_volume()
    shared_cluster.detach_and_wait_until_clean("golden")
    shared_cluster.run_keel("snapshot", "create", "golden@base")
    parameters = {"image": "debian"}
    with expect_error("NOT_FOUND"):
        plugin.create_volume("root", MIB, parameters=parameters)
    shared_cluster.run_keel("image", "publish", "golden@base", "debian")
    volume = plugin.create_volume("root", MIB, parameters=parameters)
    assert volume.capacity_bytes == 2 * MIB and not volume.HasField("content_source")
    assert plugin.create_volume("root", MIB, parameters=parameters) == volume
    disk.connect(tenant.attach_volume("root"))
    disk.verify_volume()
    tenant.detach_volume("root")
    shared_cluster.run_keel("image", "delete", "debian")
    shared_cluster.run_keel("volume", "delete", "golden", "--with-snapshots")


def test_snapshot_of_a_backup_is_unlisted_and_deleted_with_its_volume(plugin, tenant):
    plugin.create_volume("source", MIB)
    tenant.query_json("snapshot", "create", "source", "backup-0123456789abcdef")
    assert not plugin.call("ListSnapshots").entries
    plugin.call("DeleteVolume", volume_id="source")
    assert tenant.query_json("volume", "list") == []


def test_snapshots_and_clones_have_their_data_and_outlive_their_volume(plugin, tenant):
    plugin.create_volume("source", MIB)
    disk = CheckedDisk(tenant.attach_volume("source"))
    disk.fill_volume()
    snapshot = plugin.create_snapshot("source", "first")
    assert (snapshot.source_volume_id, snapshot.size_bytes) == ("source", MIB)
    assert snapshot.ready_to_use and abs(snapshot.creation_time.seconds - time.time()) < 600
    assert plugin.create_snapshot("source", "first") == snapshot
    assert plugin.call("GetSnapshot", snapshot_id=snapshot.snapshot_id).snapshot == snapshot
    snapshot_data = bytes(disk.expected_data)
    disk.fill_volume()

    from_volume = {"volume_content_source": {"volume": {"volume_id": "source"}}}
    with expect_error("OUT_OF_RANGE"):
        plugin.call("CreateVolume", name="clone", capacity_range={"limit_bytes": 512},
                    volume_capabilities=[make_capability()], **from_volume)
    assert tenant.get_volume("source")["snapshot_count"] == 1
    clone = plugin.create_volume("clone", 0, **from_volume)
    assert (clone.capacity_bytes, clone.content_source.volume.volume_id) == (MIB, "source")
    assert tenant.get_volume("source")["snapshot_count"] == 1
    with expect_error("ALREADY_EXISTS"):
        plugin.create_snapshot("clone", "first")
    with expect_error("FAILED_PRECONDITION", "attached"):
        plugin.call("DeleteVolume", volume_id="source")
    tenant.detach_volume("source")

    plugin.call("DeleteVolume", volume_id="source")
    assert plugin.list_ids("volume") == [["clone"]]
    assert tenant.get_volume("source")["qos"]["reservation_iops"] == 0
    with expect_error("NOT_FOUND"):
        plugin.create_snapshot("source", "second")
    with expect_error("ALREADY_EXISTS", "deleted"):
        plugin.create_volume("source", MIB)
    from_snapshot = {"volume_content_source": {"snapshot": {"snapshot_id": snapshot.snapshot_id}}}
    with expect_error("ALREADY_EXISTS"):
        plugin.create_volume("clone", MIB, **from_snapshot)
    plugin.create_volume("restored", 2 * MIB, **from_snapshot)
    assert tenant.get_volume("restored")["qos"]["reservation_iops"] == 250
    for snapshot_id in snapshot.snapshot_id, snapshot.snapshot_id, "invalid":
        plugin.call("DeleteSnapshot", snapshot_id=snapshot_id)
    assert tenant.list_volume_names() == ["clone", "restored"]

    disk.connect(tenant.attach_volume("clone"))
    disk.verify_volume()
    disk.connect(tenant.attach_volume("restored"))
    assert disk.read_range(0, 2 * MIB) == snapshot_data + bytes(MIB)


def select_group(group):
    return {"group_snapshot_id": group.group_snapshot_id,
            "snapshot_ids": [snapshot.snapshot_id for snapshot in group.snapshots]}


def test_group_is_created_restored_and_deleted_as_a_whole(plugin, tenant):
    for volume_id in "data", "log":
        plugin.create_volume(volume_id, MIB)
    disk = CheckedDisk(tenant.attach_volume("log"))
    disk.fill_volume()
    with expect_error("NOT_FOUND"):
        plugin.create_group("monday", "data", "absent")
    group = plugin.create_group("monday", "data", "log")
    assert group.ready_to_use and plugin.create_group("monday", "log", "data") == group
    assert [(snapshot.snapshot_id, snapshot.group_snapshot_id) for snapshot in group.snapshots] == [
        (snapshot_id, group.group_snapshot_id) for snapshot_id in ("data@monday", "log@monday")]
    assert plugin.call("GetVolumeGroupSnapshot", **select_group(group)).group_snapshot == group
    with expect_error("ALREADY_EXISTS"):
        plugin.create_group("monday", "data")
    with expect_error("INVALID_ARGUMENT", "belongs to a group"):
        plugin.call("DeleteSnapshot", snapshot_id="log@monday")
    with expect_error("INVALID_ARGUMENT", "snapshot_ids"):
        plugin.call("DeleteVolumeGroupSnapshot", group_snapshot_id=group.group_snapshot_id,
                    snapshot_ids=["log@monday"])

    plugin.call("DeleteVolume", volume_id="data")
    plugin.create_volume("restored", MIB,
                         volume_content_source={"snapshot": {"snapshot_id": "log@monday"}})
    for _ in range(2):
        plugin.call("DeleteVolumeGroupSnapshot", **select_group(group))
    with expect_error("NOT_FOUND"):
        plugin.call("GetVolumeGroupSnapshot", **select_group(group))
    assert (tenant.list_volume_names(), plugin.list_ids("snapshot")) == (["log", "restored"], [[]])
    disk.connect(tenant.attach_volume("restored"))
    disk.verify_volume()


def test_change_of_copies_succeeds_only_once_it_is_complete(start_cluster, start_plugin):
    cluster = start_cluster(media="ram", nodes=5)
    plugin = start_plugin("controller", cluster.config_path)
    plugin.create_volume("data", MIB)

    def try_modification():
        try:
            plugin.call("ControllerModifyVolume", volume_id="data",
                        mutable_parameters={"copies": "3"})
            return True
        except CallError as error:
            assert str(error).startswith("UNAVAILABLE")
    wait_until(try_modification, "the volume is converted")
    assert cluster.query_json("volume", "show", "data")["copy_count"] == 3


def test_pages_list_each_object_once(plugin):
    # "a" precedes "a-b", although "a@" follows it.
    for volume_id in "a", "a-b", "c":
        plugin.create_volume(volume_id, MIB)
    snapshot_ids = sorted(plugin.create_snapshot(*pair).snapshot_id
                          for pair in (("a", "3"), ("a", "1"), ("a", "2"))) + [
        plugin.create_snapshot("a-b", "0").snapshot_id]
    assert plugin.list_ids("volume", max_entries=2) == [["a", "a-b"], ["c"]]
    assert plugin.list_ids("snapshot") == [snapshot_ids]
    assert plugin.list_ids("snapshot", max_entries=2) == [snapshot_ids[:2], snapshot_ids[2:]]
    assert plugin.list_ids("snapshot", source_volume_id="a", max_entries=2) == [
        snapshot_ids[:2], snapshot_ids[2:3]]
    assert plugin.list_ids("snapshot", snapshot_id="a@2") == [["a@2"]]
    for fields in ({"snapshot_id": "a@2", "source_volume_id": "c"}, {"snapshot_id": "absent"},
                   {"source_volume_id": "absent"}):
        assert plugin.list_ids("snapshot", **fields) == [[]]
    for method in "ListVolumes", "ListSnapshots":
        with expect_error("ABORTED"):
            plugin.call(method, starting_token="invalid")


def test_unpublished_node_is_fenced(deployment, start_hosts, start_plugin):  # noqa: F811
    first, second = start_hosts()
    plugin = start_plugin("controller", deployment.directory / "client.toml")
    node = start_plugin("node", deployment.get_path(21, "client.toml"))
    assert node.call("NodeGetInfo").node_id == first.name
    plugin.create_volume("data", MIB)
    with expect_error("NOT_FOUND", "no token"):
        plugin.publish_volume("data", "unknown")
    for _ in range(2):
        plugin.publish_volume("data", first.name)
    with expect_error("FAILED_PRECONDITION", first.name):
        plugin.publish_volume("data", second.name)
    plugin.call("ControllerUnpublishVolume", volume_id="data", node_id=second.name)
    entry = plugin.call("ControllerGetVolume", volume_id="data")
    assert entry.status.published_node_ids == [first.name]
    assert list(plugin.call("ListVolumes").entries) == [entry]

    def connect(host):
        output = host.run_keel("volume", "attach", "data", "--nvme", "--json").stdout
        return Host(json.loads(output)["nvme"])
    with connect(first) as old_host:
        assert old_host.write(0, b"1" * 512) == SUCCESS
        agent = deployment.processes[21, "agent"]
        agent.send_signal(signal.SIGSTOP)
        for _ in range(2):
            plugin.call("ControllerUnpublishVolume", volume_id="data", node_id=first.name)
        plugin.publish_volume("data", second.name)
        with connect(second) as new_host:
            assert new_host.read(0) == (SUCCESS, b"1" * 512)
            assert new_host.write(0, b"2" * 512) == SUCCESS
            agent.send_signal(signal.SIGCONT)
            assert old_host.write(0, b"3" * 512) == OPERATION_DENIED
            assert new_host.read(0) == (SUCCESS, b"2" * 512)
    assert "not assigned" in first.get_error("volume", "attach", "data", "--nvme", "--force")
    # The node cleans up when it returns, without affecting its successor.
    node.call("NodeUnstageVolume", volume_id="data", staging_target_path="/nonexistent/staging")
    assert second.name in json.loads(
        deployment.run_keel("volume", "show", "data", "--json").stdout)["holder"]
    plugin.call("ControllerUnpublishVolume", volume_id="data")
    plugin.call("DeleteVolume", volume_id="data")
    plugin.call("ControllerUnpublishVolume", volume_id="data", node_id=second.name)


@contextlib.contextmanager
def run_proxy(cluster, handle_change):
    """Yields a client configuration. `handle_change` runs between a change and its reply."""
    client = ApiClient(cluster)

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "null")
            status, reply = send_request(client.urls[0], client.context, self.command, self.path,
                                         body, {"Authorization": self.headers["Authorization"]})
            if self.command != "GET":
                handle_change(json.dumps([self.path, {**(body or {}), "request_id": None}]))
            content = json.dumps(reply).encode()
            with contextlib.suppress(ConnectionError):
                self.send_response(status)
                self.send_header("Content-Length", str(len(content)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(content)

        do_POST = do_DELETE = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        config = tomllib.loads(client.config_path.read_text())
        client.config_path.write_text(f'controllers = ["http://127.0.0.1:{server.server_port}"]\n'
                                      f'token = "{config["token"]}"\n')
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield client.config_path
        finally:
            server.shutdown()


def test_each_call_completes_after_a_crash_at_each_of_its_changes(tenant, start_plugin, exit_stack):
    changes = set()

    def kill_plugin_once(change):
        if change not in changes:
            changes.add(change)
            plugin.process.kill()
            plugin.process.wait()

    def call_until_complete(method, *arguments, **fields):
        """Returns the number of crashes."""
        previous_count = len(changes)
        while True:
            try:
                method(*arguments, **fields)
                return len(changes) - previous_count
            except CallError:
                if plugin.process.wait(TIMEOUT_SECONDS) != -signal.SIGKILL:
                    raise
                plugin.start_plugin()

    config_path = exit_stack.enter_context(run_proxy(tenant.cluster, kill_plugin_once))
    plugin = start_plugin("controller", config_path, tenant.name)
    create_token(tenant.cluster, "crash", host="crash")
    assert call_until_complete(plugin.create_volume, "source", MIB) == 1
    assert call_until_complete(plugin.publish_volume, "source", "crash") == 1
    assert call_until_complete(plugin.call, "ControllerUnpublishVolume", volume_id="source") == 1
    assert call_until_complete(plugin.expand_volume, "source", 2 * MIB) == 1
    assert call_until_complete(plugin.call, "ControllerModifyVolume", volume_id="source",
                               mutable_parameters={"weight": "3"}) == 1
    assert call_until_complete(plugin.create_snapshot, "source", "first") == 1
    assert call_until_complete(plugin.create_volume, "clone", 0,
                               volume_content_source={"volume": {"volume_id": "source"}}) == 3
    source = tenant.get_volume("source")
    assert (source["snapshot_count"], source["host_names"], source["qos"]["weight"]) == (1, [], 3)
    assert call_until_complete(plugin.call, "DeleteVolume", volume_id="source") == 1
    assert call_until_complete(plugin.call, "DeleteSnapshot", snapshot_id="source@first") == 2
    assert tenant.list_volume_names() == ["clone"]
    assert tenant.get_volume("clone")["size_bytes"] == 2 * MIB
    assert call_until_complete(plugin.create_group, "group", "clone") == 1
    selector = select_group(plugin.create_group("group", "clone"))
    assert call_until_complete(plugin.call, "DeleteVolume", volume_id="clone") == 1
    assert call_until_complete(plugin.call, "DeleteVolumeGroupSnapshot", **selector) == 2
    assert tenant.list_volume_names() == []


def test_second_call_on_a_volume_is_aborted_and_others_proceed(tenant, start_plugin, exit_stack):
    has_started, may_finish = threading.Event(), threading.Event()

    def delay_reply(change):
        if "slow" in change:
            has_started.set()
            may_finish.wait(TIMEOUT_SECONDS)

    plugin = start_plugin(
        "controller", exit_stack.enter_context(run_proxy(tenant.cluster, delay_reply)), tenant.name)
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(plugin.create_volume, "slow", MIB)
        try:
            assert has_started.wait(TIMEOUT_SECONDS)
            with expect_error("ABORTED"):
                plugin.call("DeleteVolume", volume_id="slow")
            plugin.call("DeleteVolume", volume_id="other")
        finally:
            may_finish.set()
        assert creation.result().volume_id == "slow"
