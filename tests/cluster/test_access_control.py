"""Tokens, roles, tenants, quotas and the audit log, with three controllers."""

import collections
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_client import ApiClient, create_tenant, create_token
from checked_disk import CheckedDisk
from conftest import run_cluster
from harness import MIB

CONTROLLER_INDEXES = range(3)

COMMON_ROUTES = {"get /v1/tiers", "get /v1/token", "get /v1/routes", "get /v1/openapi"}
TENANT_AND_HOST_ROUTES = {"get /v1/volumes", "get /v1/volume", "get /v1/volume/activity",
                          "get /v1/snapshots", "get /v1/snapshot", "post /v1/snapshots",
                          "get /v1/snapshot-groups", "get /v1/snapshot-group",
                          "post /v1/snapshot-groups", "get /v1/activity"}
LEASE_ROUTES = {"post /v1/leases/attach", "post /v1/leases/report", "get /v1/leases/digest",
                "post /v1/leases/detach", "get /v1/leases/watch", "post /v1/leases/barrier"}
NODE_ROUTES = {"post /v1/nodes/heartbeat", "post /v1/nodes/usage"}
HOST_ROUTES = TENANT_AND_HOST_ROUTES | LEASE_ROUTES | {"get /v1/status", "get /v1/nodes"}
TENANT_ROUTES = TENANT_AND_HOST_ROUTES | {
    "post /v1/volumes", "post /v1/volume/update", "delete /v1/volume", "delete /v1/snapshot",
    "post /v1/volume/rollback", "post /v1/volumes/preview", "get /v1/tenant",
    "get /v1/usage/volumes", "get /v1/usage/tenants", "get /v1/tenant/snapshots", "get /v1/images",
    "delete /v1/snapshot-group", "post /v1/snapshot-group/clone",
    "post /v1/backups", "get /v1/backups", "get /v1/backup", "post /v1/backup/restore",
    "post /v1/backup/verify", "post /v1/backup/delete", "get /v1/backup-jobs", "get /v1/backup-job",
    "post /v1/backup-job/cancel", "post /v1/backup-schedules", "get /v1/backup-schedules",
    "delete /v1/backup-schedule",
    "post /v1/snapshot-group/rollback"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("access") / "cluster"
    with run_cluster(directory, media="ram", controllers=len(CONTROLLER_INDEXES)) as cluster:
        yield cluster


def test_each_role_reaches_exactly_its_routes(cluster):
    _, paths = ApiClient(cluster).call_api("get", "/v1/routes")
    routes = {f"{method} {path}" for path, methods in paths.items() for method in methods}

    def list_allowed_routes(client):
        return {route for route in routes if client.call_api(*route.split())[0] not in (401, 403)}

    assert list_allowed_routes(ApiClient(cluster, "wrong")) == set()
    assert list_allowed_routes(create_tenant(cluster, "routes")) == COMMON_ROUTES | TENANT_ROUTES
    for role, expected_routes in {"admin": routes - LEASE_ROUTES - NODE_ROUTES,
                                  "host": COMMON_ROUTES | HOST_ROUTES,
                                  "node": COMMON_ROUTES | NODE_ROUTES}.items():
        assert list_allowed_routes(create_token(cluster, "routes", role=role)) == expected_routes


def test_volume_of_another_tenant_looks_absent(cluster):
    # With a slash as the separator, both volumes would be "a/b/c".
    observer, owner = create_tenant(cluster, "a"), create_tenant(cluster, "a/b")
    observer.run_keel("volume", "create", "b/c", "--size=1MiB")

    def observe_volume(volume_id):
        return [observer.call_api(method, path, body, **query, **scope)
                for scope in ({}, {"tenant": "a/b"})
                for method, path, body, query in [
                    ("get", "/v1/volumes", None, {}),
                    ("get", "/v1/tenant", None, {}),
                    ("get", "/v1/volume", None, {"name": "c"}),
                    ("get", "/v1/volume/activity", None, {"name": "c"}),
                    ("post", "/v1/volume/update", {"name": "c", "weight": 9}, {}),
                    ("delete", "/v1/volume", None, {"volume_id": volume_id})]]

    expected_responses = observe_volume("1" * 16)
    request = {"name": "c", "size_bytes": MIB, "request_id": "same"}
    _, volume = owner.call_api("post", "/v1/volumes", request)
    cluster.create_volume("c", "1MiB")
    assert observe_volume(volume["volume_id"]) == expected_responses
    assert owner.query_json("volume", "show", "c")["qos"] == volume["qos"]

    status, own_volume = observer.call_api("post", "/v1/volumes", request)
    assert (status, own_volume["tenant"]) == (200, "a")
    assert own_volume["volume_id"] != volume["volume_id"]


def test_snapshot_of_another_tenant_looks_absent(cluster):
    observer = create_tenant(cluster, "observer")

    def observe_snapshot(**identifiers):
        clone = {"name": "copy", "origin": "source@monday"}
        return [observer.call_api(method, path, body, **query, **scope)
                for scope in ({}, {"tenant": "default"})
                for method, path, body, query in [
                    ("post", "/v1/volumes", clone, {}),
                    ("post", "/v1/snapshots", {"volume_name": "source", "name": "mine"}, {}),
                    ("get", "/v1/snapshots", None, {"volume_name": "source"}),
                    ("get", "/v1/snapshot", None, {"volume_name": "source", "name": "monday"}),
                    ("delete", "/v1/snapshot", None, identifiers)]]

    expected_responses = observe_snapshot(volume_id="1" * 16, snapshot_id=1)
    cluster.create_volume("source", "1MiB")
    snapshot = cluster.query_json("snapshot", "create", "source", "monday")
    assert observe_snapshot(volume_id=snapshot["volume_id"],
                            snapshot_id=snapshot["snapshot_id"]) == expected_responses
    cluster.run_keel("volume", "clone", "source@monday", "copy")


def test_snapshots_and_clones_belong_to_their_tenant(cluster):
    tenant = create_tenant(cluster, "cloning", volumes=2, snapshots=1)
    tenant.run_keel("volume", "create", "data", "--size=1MiB")
    disk = CheckedDisk(cluster.attach_volume("data", "--tenant=cloning"))
    disk.fill_volume()
    tenant.run_keel("snapshot", "create", "data", "first")
    tenant.run_keel("volume", "clone", "data@first", "clone")
    assert "quota of snapshot_count" in tenant.get_error("snapshot", "create", "clone", "second")
    assert "quota of volume_count" in tenant.get_error("volume", "clone", "data@first", "third")
    for name in "clone", "data@first":
        disk.connect(cluster.attach_volume(name, "--tenant=cloning", "--tcp"))
        disk.verify_volume()


def test_only_an_administrator_lists_the_volumes_of_all_tenants(cluster):
    for name in "listed-1", "listed-2":
        tenant = create_tenant(cluster, name)
        tenant.run_keel("volume", "create", "listed", "--size=1MiB")
        assert "role admin" in tenant.get_error("volume", "list", "--all-tenants")
    assert [volume["tenant"] for volume in cluster.query_json("volume", "list", "--all-tenants")
            if volume["name"] == "listed"] == ["listed-1", "listed-2"]
    table = cluster.run_keel("volume", "list", "--all-tenants").stdout
    assert ["listed-2", "listed"] in [line.split()[:2] for line in table.splitlines()]


def test_only_a_host_attaches(cluster):
    tenants = {name: create_tenant(cluster, name) for name in ("first", "second")}
    disks = {}
    for name, tenant in tenants.items():
        tenant.run_keel("volume", "create", "data", "--size=1MiB")
        disks[name] = CheckedDisk(cluster.attach_volume("data", f"--tenant={name}"))
    disks["first"].fill_volume()
    for client in *tenants.values(), create_token(cluster, "no-host", role="admin"):
        for command in ["attach", "--force"], ["attach", "--tcp"], ["detach"]:
            assert "role host" in client.get_error("volume", *command, "data", "--tenant=first")

    for command in "kill", "start":
        cluster.run_dev(command, "agent")
    for name, disk in disks.items():
        disk.connect(cluster.attach_volume("data", f"--tenant={name}"))
        disk.verify_volume()


def test_volume_of_a_tenant_is_repaired(start_cluster):
    cluster = start_cluster(media="ram")
    volume = create_tenant(cluster, "acme").query_json("volume", "create", "data", "--size=1MiB")
    disk = CheckedDisk(cluster.attach_volume("data", "--tenant=acme"))
    disk.fill_volume()
    cluster.detach_volume("data", "--tenant=acme")
    for member in volume["stripes"][0]["members"][:2]:
        cluster.wipe_node(member["node_name"])
        cluster.wait_until_healthy()
    disk.connect(cluster.attach_volume("data", "--tenant=acme"))
    disk.verify_volume()


def test_node_token_speaks_only_for_its_node(cluster):
    node = ApiClient(cluster, (cluster.directory / "node-0/node.token").read_text().strip())
    status, error = node.call_api("post", "/v1/nodes/heartbeat", {"node_name": "node-1"})
    assert status == 403 and 'limited to node "node-0"' in error["message"]


def test_creation_and_revocation_apply_to_every_controller_at_once(cluster):
    administrator = ApiClient(cluster)
    for index in CONTROLLER_INDEXES:
        host = create_token(cluster, f"temporary-{index}", role="host")
        for other_index in CONTROLLER_INDEXES:
            status, token = host.call_api("get", "/v1/token", controller_index=other_index)
            assert status == 200
        assert "does not exist" in host.get_error("volume", "attach", "absent")
        administrator.call_api("post", "/v1/tokens/revoke", {"sha256": token["sha256"]}, index)
        for other_index in CONTROLLER_INDEXES:
            assert host.call_api("get", "/v1/volumes", None, other_index)[0] in (401, 403)
        assert "revoked" in host.get_error("volume", "attach", "absent")
        assert administrator.call_api("post", "/v1/tokens", token)[0] == 409


def test_revocation_overrides_the_tokens_file_after_a_restart(start_cluster):
    cluster = start_cluster()
    assert "cannot revoke itself" in ApiClient(cluster).get_error("token", "revoke", "admin")
    successor = create_token(cluster, "successor", role="admin")
    successor.run_keel("token", "revoke", "admin")
    for command in "kill", "start":
        cluster.run_dev(command, "controller-0")
    assert ApiClient(cluster).call_api("get", "/v1/tiers")[0] == 401
    assert "admin" not in [token["name"] for token in successor.query_json("token", "list")]


def post_concurrently(client, path, bodies):
    """Sends the requests to all controllers at once, and counts each HTTP status."""
    barrier = threading.Barrier(len(bodies))

    def post_body(index):
        status, reply = client.call_api(
            "post", path, bodies[index], index % len(client.urls), barrier)
        assert status == 200 or "quota" in reply["message"]
        return status

    with ThreadPoolExecutor(len(bodies)) as executor:
        return collections.Counter(executor.map(post_body, range(len(bodies))))


@pytest.mark.parametrize("quota", [{"volumes": 5}, {"size": "11MiB"}, {"reservation_iops": 1499}],
                         ids=lambda quota: next(iter(quota)))
def test_quota_holds_for_concurrent_creations(cluster, request, quota):
    tenant = create_tenant(cluster, request.node.name, **quota)
    bodies = [{"name": str(index), "size_bytes": 2 * MIB, "tier": "standard"}
              for index in range(30)]
    assert post_concurrently(tenant, "/v1/volumes", bodies) == {200: 5, 422: 25}
    assert tenant.query_json("tenant", "show")["usage"] == {
        "volume_count": 5, "size_bytes": 10 * MIB, "reservation_iops": 1250, "snapshot_count": 0}


def test_quota_holds_for_concurrent_growth(cluster):
    tenant = create_tenant(cluster, "concurrent-growth", size="10MiB")
    for index in range(9):
        tenant.run_keel("volume", "create", index, "--size=1MiB")
    bodies = [{"name": str(index), "size_bytes": 2 * MIB} for index in range(9)]
    assert post_concurrently(tenant, "/v1/volume/update", bodies) == {200: 1, 422: 8}


def test_concurrent_updates_of_different_quotas_all_take_effect(cluster):
    cluster.run_keel("tenant", "create", "updated")
    options = "--volumes", "--size", "--reservation-iops", "--snapshots"
    for limit in range(1, 6):
        with ThreadPoolExecutor(len(options)) as executor:
            list(executor.map(lambda flag: cluster.run_keel("tenant", "update", "updated", flag),
                              [f"{option}={limit * MIB}" for option in options]))
        quota = cluster.query_json("tenant", "show", "updated")["quota"]
        assert list(quota.values()) == [limit * MIB] * len(options)


def test_quota_limits_growth_until_it_is_raised(cluster):
    tenant = create_tenant(cluster, "growing", size="2MiB", volumes=1)
    tenant.run_keel("volume", "create", "data", "--size=2MiB")
    assert "quota of size_bytes" in tenant.get_error("volume", "resize", "data", "--size=3MiB")
    assert cluster.query_json("tenant", "update", "growing", "--size=unlimited")["quota"] == {
        "volume_count": 1}
    tenant.run_keel("volume", "resize", "data", "--size=3MiB")

    assert "1 volumes and 1 tokens" in ApiClient(cluster).get_error("tenant", "delete", "growing")
    tenant.run_keel("volume", "delete", "data")
    cluster.run_keel("token", "revoke", "growing")
    cluster.run_keel("tenant", "delete", "growing")
    assert "growing" not in cluster.run_keel("tenant", "list").stdout


def test_audit_log_has_changes_and_refusals(cluster):
    tenant = create_tenant(cluster, "audited")
    name = 'a "quoted" name'
    _, volume = tenant.call_api("post", "/v1/volumes", {"name": name, "size_bytes": MIB})
    tenant.call_api("get", "/v1/volumes")
    tenant.call_api("get", "/v1/nodes")
    tenant.call_api("delete", "/v1/volume", volume_id=volume["volume_id"])

    lines = (cluster.directory / "controller-0/audit.log").read_text().splitlines()
    creation, refusal, deletion = [event for event in map(json.loads, lines)
                                   if event.get("token", {}).get("name") == "audited"]
    assert (creation["body"]["name"], creation["status"]) == (name, 200)
    assert (creation["token"]["tenant"], creation["client"]) == ("audited", "127.0.0.1")
    assert (refusal["path"], refusal["status"]) == ("/v1/nodes", 403)
    assert (deletion["method"], deletion["object"]) == ("DELETE", name)
