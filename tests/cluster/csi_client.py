"""A client of keel-csi. It makes its gRPC calls with curl, so it also works in the test guest."""

import base64
import functools
import runpy
import struct
import tempfile
import urllib.parse
from pathlib import Path

import pytest

from harness import run_command

PROTO_DIRECTORY = Path(__file__).parents[2] / "src/front_ends/csi"

CODE_NAMES = {3: "INVALID_ARGUMENT", 5: "NOT_FOUND", 6: "ALREADY_EXISTS", 7: "PERMISSION_DENIED",
              8: "RESOURCE_EXHAUSTED", 9: "FAILED_PRECONDITION", 10: "ABORTED", 11: "OUT_OF_RANGE",
              12: "UNIMPLEMENTED", 13: "INTERNAL", 14: "UNAVAILABLE"}

IDENTITY_METHODS = "GetPluginInfo", "GetPluginCapabilities", "Probe"
# The messages that are not named after their method. Any other that is not declared is Empty.
SHARED_MESSAGES = {
    "GetPluginCapabilitiesResponse": "Capabilities",
    "ControllerGetCapabilitiesResponse": "Capabilities",
    "NodeGetCapabilitiesResponse": "Capabilities",
    "DeleteVolumeRequest": "VolumeSelector",
    "ControllerGetVolumeRequest": "VolumeSelector",
    "ControllerGetVolumeResponse": "VolumeEntry",
    "CreateSnapshotResponse": "SnapshotEntry",
    "GetSnapshotResponse": "SnapshotEntry",
    "GetSnapshotRequest": "SnapshotSelector",
    "DeleteSnapshotRequest": "SnapshotSelector",
    "GroupControllerGetCapabilitiesResponse": "Capabilities",
    "CreateVolumeGroupSnapshotResponse": "GroupSnapshotEntry",
    "GetVolumeGroupSnapshotResponse": "GroupSnapshotEntry",
    "GetVolumeGroupSnapshotRequest": "GroupSnapshotSelector",
    "DeleteVolumeGroupSnapshotRequest": "GroupSnapshotSelector",
}


class CallError(Exception):
    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")


def expect_error(code, message_pattern=""):
    return pytest.raises(CallError, match=f"(?s)^{code}: .*{message_pattern}")


def make_capability(fs_type="", mode="SINGLE_NODE_WRITER", mount_flags=()):
    """The `fs_type` "block" stands for a raw block device."""
    access_type = ({"block": {}} if fs_type == "block"
                   else {"mount": {"fs_type": fs_type, "mount_flags": mount_flags}})
    return {**access_type, "access_mode": {"mode": mode}}


@functools.cache
def load_messages():
    with tempfile.TemporaryDirectory() as directory:
        run_command("protoc", f"--python_out={directory}", "csi.proto", cwd=PROTO_DIRECTORY)
        return runpy.run_path(f"{directory}/csi_pb2.py")


def get_message_class(name):
    messages = load_messages()
    return messages.get(SHARED_MESSAGES.get(name, name), messages["Empty"])


def run_local_script(script):
    return run_command("bash", "-euc", script).stdout


class CsiClient:
    def __init__(self, socket_path, run_script=run_local_script):
        self.socket_path = socket_path
        self.run_script = run_script

    def send_request(self, method, request):
        """Returns the encoded response. A broken connection has the code DISCONNECTED."""
        service = ("Identity" if method in IDENTITY_METHODS
                   else "GroupController" if "Group" in method
                   else "Node" if method.startswith("Node") else "Controller")
        frame = base64.b64encode(struct.pack(">BI", 0, len(request)) + request).decode()
        output = self.run_script(f"""
            exec 3>&1
            echo body: $(base64 --decode <<< {frame} | {{
              curl --silent --http2-prior-knowledge --unix-socket {self.socket_path} \\
                --header 'content-type: application/grpc' --header 'te: trailers' \\
                --data-binary @- --dump-header /dev/fd/3 --noproxy '*' \\
                http://localhost/csi.v1.{service}/{method} || true; }} | base64 --wrap=0)""")
        fields = {key: value.strip()
                  for key, _, value in (line.partition(":") for line in output.splitlines())}
        if "grpc-status" not in fields:
            raise CallError("DISCONNECTED", output)
        if code := int(fields["grpc-status"]):
            raise CallError(CODE_NAMES[code], urllib.parse.unquote(fields["grpc-message"]))
        return base64.b64decode(fields["body"])[5:]

    def call(self, method, **fields):
        request = get_message_class(f"{method}Request")(**fields).SerializeToString()
        return get_message_class(f"{method}Response").FromString(self.send_request(method, request))

    def create_volume(self, name, size_bytes, fs_type="", **fields):
        return self.call("CreateVolume", name=name, capacity_range={"required_bytes": size_bytes},
                         volume_capabilities=[make_capability(fs_type)], **fields).volume

    def publish_volume(self, volume_id, node_id):
        self.call("ControllerPublishVolume", volume_id=volume_id, node_id=node_id,
                  volume_capability=make_capability())

    def create_snapshot(self, volume_id, name):
        return self.call("CreateSnapshot", source_volume_id=volume_id, name=name).snapshot

    def create_group(self, name, *volume_ids):
        return self.call("CreateVolumeGroupSnapshot", name=name,
                         source_volume_ids=volume_ids).group_snapshot

    def expand_volume(self, volume_id, size_bytes):
        return self.call("ControllerExpandVolume", volume_id=volume_id,
                         capacity_range={"required_bytes": size_bytes})
