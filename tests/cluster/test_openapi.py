"""Compares the OpenAPI document with a running controller.

An operation needs a successful call in one of the `call_*` functions, unless it is a GET without
required parameters.
"""

import itertools
import json
from pathlib import Path

import jsonschema
import pytest

from api_client import ApiClient
from harness import GIB, MIB, wait_until

OPENAPI_SCHEMA_PATH = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")


class ValidatingClient(ApiClient):
    """Knows the API only from the document, and validates each request and response."""

    def __init__(self, cluster):
        super().__init__(cluster)
        _, self.document = self.call_api("get", "/v1/openapi")
        self.operations = {
            operation["operationId"]: {"method": method, "path": path, **operation}
            for path, methods in self.document["paths"].items()
            for method, operation in methods.items()}
        self.succeeded_operations = set()
        # Clients must tolerate unknown keys, but this controller must not send any.
        for schema in self.document["components"]["schemas"].values():
            schema["additionalProperties"] = False

    def validate_body(self, body, description):
        resolver = jsonschema.RefResolver.from_schema(self.document)
        if "$ref" in description:
            _, description = resolver.resolve(description["$ref"])
        schema = description["content"]["application/json"]["schema"]
        jsonschema.Draft4Validator(schema, resolver=resolver).validate(body)

    def call_operation(self, operation_id, body=None, expected_status=200, **query):
        operation = self.operations[operation_id]
        parameters = {entry["name"]: entry["schema"] for entry in operation.get("parameters", [])}
        jsonschema.validate(query, {"properties": parameters, "additionalProperties": False,
                                    "required": list_required_parameters(operation)})
        if body is not None or "requestBody" in operation:
            self.validate_body(body, operation["requestBody"])
        status, result = self.call_api(operation["method"], operation["path"], body, **query)
        assert status == expected_status, (operation_id, result)
        responses = operation["responses"]
        self.validate_body(result, responses.get(str(status), responses["default"]))
        if status == 200:
            self.succeeded_operations.add(operation_id)
        return result


def list_required_parameters(operation):
    return [entry["name"] for entry in operation.get("parameters", []) if entry["required"]]


@pytest.fixture
def client(shared_cluster):
    return ValidatingClient(shared_cluster)


def call_volume_operations(call):
    volume = call("create_volume", {"name": "orders/ü", "size_bytes": MIB, "limit_iops": 500})
    call("preview_creation", {"name": "next", "size_bytes": MIB})
    call("update_volume", {"name": volume["name"], "labels": [{"key": "a", "value": "b"}]})
    call("update_volume", {"name": volume["name"], "weight": 2, "reset_rates": ["limit_iops"]})
    for operation_id in "assign_volume", "unassign_volume":
        call(operation_id, {"volume_id": volume["volume_id"], "host_name": "host"})
    call("get_volume", name=volume["name"])
    assert call("list_lost_stripes", volume_id=volume["volume_id"]) == []
    call("salvage_volume", {"volume_id": volume["volume_id"]})
    call("get_volume_activity", name=volume["name"])
    call("get_cluster_activity", sort="p99", limit=1)
    assert len(call("list_volumes", start_after="a", limit=1)["volumes"]) == 1
    call("delete_volume", volume_id=volume["volume_id"])


def call_lease_operations(call):
    call("create_volume", {"name": "leased", "size_bytes": MIB, "stripe_count": 1})
    lease = call("attach_volume", {"volume_name": "leased", "holder": "test"})
    report = {
        "volume_id": lease["volume_id"], "lease_epoch": lease["lease_epoch"], "report_number": 1,
        "is_releasable": False, "is_exclusive": False,
        "stripes": [{"is_clean": True, "is_available": True, "lost_member_ids": [],
                     "excluded_slots": 4, "confirmed_generations": [0] * 5,
                     "snapshot": {"snapshot_id": 0, "previous_snapshot_id": 0, "sequence": "0" * 16,
                                  "allocated_block_count": 0, "added_block_count": 0}}]}
    update, = call("report_leases", [{"report": report, "grants_revision": 0}])
    assert update["grants"]
    call("get_lease_digest", holder="test")
    call("detach_volume", {**report, "report_number": 2, "is_releasable": True})


def call_snapshot_operations(call):
    call("create_volume", {"name": "parent", "size_bytes": MIB})
    for name in "first", "second":
        request = {"volume_name": "parent", "name": name, "request_id": name}
        wait_until(lambda: not call("create_snapshot", request)["is_pending"], "it is taken")
    assert call("attach_volume", {"volume_name": "parent@second", "holder": "h"})["base_snapshots"]
    call("create_volume", {"name": "clone", "size_bytes": 0, "origin": "parent@second"})
    first, _ = call("list_snapshots", volume_name="parent")
    assert call("get_snapshot", volume_name="parent", name="first") == first
    assert call("list_tenant_snapshots", name="first")["snapshots"] == [first]
    call("roll_back_volume", {"volume_id": first["volume_id"], "snapshot_id": first["snapshot_id"],
                              "snapshot_volume_id": first["volume_id"]})
    call("delete_snapshot", volume_id=first["volume_id"], snapshot_id=first["snapshot_id"])

    lease = call("attach_volume", {"volume_name": "clone", "holder": "silent"})
    assert call("create_snapshot", {"volume_name": "clone", "name": "first"})["is_pending"]
    events = call("watch_leases", holder="silent", after_revision=0)
    assert events["volume_ids"] == [lease["volume_id"]]
    assert call("list_host_volumes", name="silent")
    call("release_host", {"name": "silent"})


def call_snapshot_group_operations(call):
    volume_ids = [call("create_volume", {"name": name, "size_bytes": MIB})["volume_id"]
                  for name in ("data", "wal")]
    request = {"name": "group", "volume_ids": volume_ids, "request_id": "group"}
    wait_until(lambda: not call("create_snapshot_group", request)["is_pending"], "it is taken")
    group, = call("list_snapshot_groups", name="group")["groups"]
    selector = {"group_id": group["group_id"]}
    assert call("get_snapshot_group", **selector) == group
    call("clone_snapshot_group", selector | {"names": ["data-clone", "wal-clone"]})
    call("roll_back_snapshot_group", selector | {"volume_ids": volume_ids})
    call("delete_snapshot_group", **selector)
    arrival = selector | {"volume_id": volume_ids[0], "lease_epoch": 1, "stage": "marked"}
    call("wait_at_barriers", {"arrivals": [arrival], "wait_us": 0})


def call_image_operations(call):
    call("create_volume", {"name": "golden", "size_bytes": MIB})
    snapshot = {"volume_name": "golden", "name": "base", "request_id": "base"}
    wait_until(lambda: not call("create_snapshot", snapshot)["is_pending"], "it is taken")
    request = {"name": "debian", "origin": "golden@base", "request_id": "debian"}
    wait_until(lambda: not call("publish_image", request)["is_pending"], "it is copied")
    image, = call("list_images")
    call("delete_image", volume_id=image["volume_id"])


def call_backup_operations(call):
    heartbeat = {"instance_id": "a", "jobs": [], "is_stopping": False, "daemon": {
        "name": "a", "is_up": True, "bytes_per_second_max": MIB, "job_count_max": 1,
        "bucket_state": "healthy", "bucket_error": ""}}
    heartbeat_numbers = itertools.count(1)

    def send_heartbeat(**changes):
        return call("send_backup_heartbeat",
                    heartbeat | changes | {"heartbeat_number": next(heartbeat_numbers)})

    call("create_volume", {"name": "saved", "size_bytes": MIB})
    send_heartbeat()
    job = call("create_backup", {"volume_names": ["saved"]})
    assignment, = send_heartbeat()
    progress = {key: assignment["job"][key]
                for key in ("job_id", "attempt_number", "done_bytes", "total_bytes")}
    assignment["backup"]["members"][0]["size_bytes"] = MIB
    call("report_backup_job",
         {"progress": progress, "state": "succeeded", "backup": assignment["backup"]})
    selector = {"backup_id": job["backup_id"]}
    call("update_backup_catalog",
         {"found_backups": [call("get_backup", **selector)], "missing_backup_ids": []})
    for operation_id, body in (("restore_backup", selector | {"volume_names": ["restored"]}),
                               ("verify_backup", selector)):
        send_heartbeat()
        call("cancel_backup_job", {"job_id": call(operation_id, body)["job_id"]})
    send_heartbeat()
    call("get_backup_job", job_id=call("delete_backup", selector)["job_id"])
    call("set_backup_schedule",
         {"name": "daily", "volume_names": ["saved"], "interval_seconds": 86400, "keep_count": 7})
    call("list_backup_schedules")
    call("delete_backup_schedule", name="daily")
    send_heartbeat(is_stopping=True)
    call("get_backup_status")
    call("remove_backup_daemon", name="a")


def call_node_operations(call):
    call("send_heartbeat", {"node_name": "empty", "failure_domain": "", "instance_id": 1,
                            "heartbeat_number": 1, "stores": [], "offline_shards": [],
                            "inventories": []})
    call("report_usage", {"start_time_us": 0, "leases": []})
    for operation_id in "maintain_node", "drain_node", "activate_node", "remove_node":
        call(operation_id, {"name": "empty"})


def call_cluster_operations(call):
    call("update_recovery_settings", {"limit_percent": 30})
    call("upgrade_cluster", {})
    call("finish_restore")
    call("remove_controller", name="controller-0")
    call("discard_orphans")


def call_access_operations(call):
    call("create_tenant", {"name": "acme", "quota": {}})
    call("update_tenant", {"name": "acme", "quota": {"volume_count": 1}})
    call("create_token", {"name": "a", "sha256": "1" * 64, "roles": ["tenant"], "tenant": "acme"})
    call("revoke_token", {"sha256": "1" * 64})
    call("delete_tenant", name="acme")
    call("rotate_cluster_key")


def test_document_is_valid_openapi(client):
    jsonschema.validate(client.document, json.loads(OPENAPI_SCHEMA_PATH.read_text()))
    assert len(client.operations) == sum(map(len, client.document["paths"].values())), (
        "two operations have the same name")


def test_described_routes_are_the_served_routes(client):
    described, served = (
        {(method, path) for path, methods in paths.items() for method in methods}
        for paths in (client.document["paths"], client.call_operation("list_routes")))
    assert described == served, "update src/control_plane/api/operations.cc"


def test_every_operation_has_a_valid_response(client):
    for name, function in globals().items():
        if name.startswith("call_"):
            function(client.call_operation)
    for operation_id in client.operations.keys() - client.succeeded_operations:
        operation = client.operations[operation_id]
        if operation["method"] == "get" and not list_required_parameters(operation):
            client.call_operation(operation_id)
    assert client.succeeded_operations == set(client.operations)


def test_errors_are_valid_responses(client):
    request = {"name": "duplicate", "size_bytes": MIB}
    client.call_operation("create_volume", request)
    client.call_operation("create_volume", request, expected_status=409)
    client.call_operation("create_volume", {"name": "odd", "size_bytes": 1}, expected_status=400)
    rates = {"reservation_iops": 10**7, "limit_iops": 10**7, "limit_bytes_per_second": 64 * GIB}
    client.call_operation("create_volume", request | rates | {"name": "fast"}, expected_status=422)
    client.call_operation("get_volume", name="absent", expected_status=404)
    client.token = "wrong"
    client.call_operation("list_tiers", expected_status=401)


@pytest.mark.parametrize("alter_schema", [
    lambda schema: schema["properties"].pop("p99_budget_us"),
    lambda schema: schema["properties"]["name"].update(type="integer"),
    lambda schema: schema["required"].append("absent"),
])
def test_validation_detects_a_wrong_schema(client, alter_schema):
    alter_schema(client.document["components"]["schemas"]["Tier"])
    with pytest.raises(jsonschema.ValidationError):
        client.call_operation("list_tiers")
