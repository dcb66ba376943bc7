"""The volume driver. It has no state of its own.

It manages volumes with `keel`, which repeats requests safely across controllers. To attach one, it
assigns the volume to the compute host, and has that host map it through SSH and cinder-host. Nova
and os-brick get a local device, so the export's secret stays on that host: see journal/cinder.md.
"""

import contextlib
import json
import re
from typing import Any, Optional

from cinder import exception, interface  # type: ignore[import]
from cinder.volume import configuration, driver  # type: ignore[import]
from oslo_concurrency import processutils  # type: ignore[import]
from oslo_config import cfg  # type: ignore[import]
from oslo_log import log  # type: ignore[import]

LOG = log.getLogger(__name__)

GIB = 1 << 30
# The part of a store that admission books, and the most that a byte with two copies books there.
# That includes a witness's room for a third copy, which large clusters share among volumes.
BOOKABLE_FRACTION = 15 / 16
BOOKING_FACTOR_MAX = 3.05
DEFAULT_TIER = "standard"
TIER_SPEC_KEY = "keel:tier"
UPDATE_TIMEOUT_SECONDS = 3600
BACKUP_SNAPSHOT_PATTERN = re.compile("backup-[0-9a-f]{16}")
TEMPORARY_SNAPSHOT_PREFIX = "cinder-clone-"
# After a reboot, a path such as /dev/nvme0n1 could be the device of another volume.
DEVICE_PATH_PREFIX = "/dev/disk/by-id/nvme-Keel_"
SSH_OPTIONS = ("-T", "-oBatchMode=yes", "-oStrictHostKeyChecking=yes", "-oConnectTimeout=10",
               "-oServerAliveInterval=5")
SSH_FAILURE_EXIT_CODE = 255
MISSING_OBJECT_PATTERN = re.compile(r'^keel: (volume|snapshot) "[^"]+" does not exist;', re.M)

OPTIONS = [
    cfg.StrOpt("keel_config", default="/etc/cinder/keel/client.toml",
               help="Keel's client configuration, with an administrator's token."),
    cfg.StrOpt("keel_tenant", default="openstack",
               help="The Keel tenant that owns the volumes of this backend."),
    cfg.StrOpt("keel_ssh_config", default="/etc/cinder/keel/ssh_config",
               help="The configuration of ssh, with the user and key for the compute hosts."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)

# Cinder's objects have no annotations.
Context = Any
Snapshot = Any
Volume = Any
Connector = dict[str, Any]


class CommandError(exception.VolumeBackendAPIException):  # type: ignore[misc]
    """`keel` or `ssh` has failed."""


class MissingObjectError(CommandError):
    """The volume or snapshot does not exist."""


class UnreachableHostError(CommandError):
    """`ssh` could not run the command, or did not get its result."""


def get_tier(volume_type: Any) -> str:
    extra_specs = volume_type["extra_specs"] if volume_type else {}
    for key in extra_specs:
        if key.startswith("keel:") and key != TIER_SPEC_KEY:
            raise exception.InvalidVolumeType(
                reason=f"unknown extra spec {key}; expected {TIER_SPEC_KEY}")
    return str(extra_specs.get(TIER_SPEC_KEY, DEFAULT_TIER))


def format_creation_options(volume: Volume) -> list[str]:
    return [f"--size={volume.size}GiB", f"--tier={get_tier(volume.volume_type)}",
            f"--label=cinder/project={volume.project_id}"]


def format_snapshot_name(snapshot: Snapshot) -> str:
    return f"{snapshot.volume_name}@{snapshot.name}"


def find_host_name(connector: Optional[Connector], host_names: list[str]) -> Optional[str]:
    """Returns the element of `host_names` that is the connector's address, or else its name."""
    candidates = [(connector or {}).get(key) for key in ("ip", "host")]
    return next((name for name in candidates if name in host_names), None)


def is_attached(volume: Volume) -> bool:
    """Whether Cinder has an attachment, other than one that is waiting for its connection."""
    attachments = volume.volume_attachment
    return len(attachments) > 1 or any(
        attachment.connector or attachment.attach_status != "reserved"
        for attachment in attachments)


@interface.volumedriver
class KeelDriver(driver.VolumeDriver):  # type: ignore[misc]
    """Keel volumes, as NVMe/TCP devices that each compute host gets from its own agent."""

    VERSION = "1.0.0"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def _run_keel(self, *arguments: str) -> Any:
        try:
            output, _ = processutils.execute(
                "env", f"KEEL_CONFIG={self.configuration.keel_config}", "keel", *arguments,
                "--json")
        except processutils.ProcessExecutionError as error:
            is_missing = MISSING_OBJECT_PATTERN.search(error.stderr)
            error_class = MissingObjectError if is_missing else CommandError
            raise error_class(data=error.stderr.strip()) from error
        return json.loads(output)

    def _run_as_tenant(self, *arguments: str) -> Any:
        return self._run_keel(*arguments, f"--tenant={self.configuration.keel_tenant}")

    def _run_on_host(self, host_name: str, command: str, volume: Volume) -> str:
        try:
            output, _ = processutils.execute(
                "ssh", "-F", self.configuration.keel_ssh_config, *SSH_OPTIONS, "--", host_name,
                command, volume.name)
        except processutils.ProcessExecutionError as error:
            is_unreachable = error.exit_code == SSH_FAILURE_EXIT_CODE
            error_class = UnreachableHostError if is_unreachable else CommandError
            raise error_class(data=f"cannot {command} {volume.name} on host {host_name}: "
                                   f"{error.stderr.strip()}") from error
        return str(output).strip()

    def check_for_setup_error(self) -> None:
        self._list_host_names()  # It fails unless the token is an administrator's.
        self._run_keel("tenant", "show", self.configuration.keel_tenant)

    def _update_volume_stats(self) -> None:
        status = self._run_keel("cluster", "status")
        total_bytes = int(status["capacity_bytes"] * BOOKABLE_FRACTION / BOOKING_FACTOR_MAX)
        free_bytes = total_bytes - int(status["booked_bytes"] / BOOKING_FACTOR_MAX)
        tenant = self._run_keel("tenant", "show", self.configuration.keel_tenant)
        if (quota_bytes := tenant["quota"].get("size_bytes")) is not None:
            total_bytes = min(total_bytes, quota_bytes)
            free_bytes = min(free_bytes, quota_bytes - tenant["usage"]["size_bytes"])
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "keel",
            "vendor_name": "Keel",
            "driver_version": self.VERSION,
            "storage_protocol": "NVMe-TCP",
            "total_capacity_gb": total_bytes // GIB,
            "free_capacity_gb": max(free_bytes, 0) // GIB,
            "reserved_percentage": self.configuration.reserved_percentage,
            "total_volumes": tenant["usage"]["volume_count"],
            # A volume books its whole size, so the scheduler must not oversubscribe.
            "thick_provisioning_support": True,
            "thin_provisioning_support": False,
            "sparse_copy_volume": True,
            "multiattach": False,
            # Nova cannot tell an instance the new size of a local device.
            "online_extend_support": False,
            "shared_targets": False,
        }

    def create_volume(self, volume: Volume) -> None:
        self._run_as_tenant("volume", "create", volume.name, *format_creation_options(volume))

    def create_volume_from_snapshot(self, volume: Volume, snapshot: Snapshot) -> None:
        self._create_clone(format_snapshot_name(snapshot), volume)

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> None:
        snapshot_name = f"{src_vref.name}@{TEMPORARY_SNAPSHOT_PREFIX}{volume.id}"
        self._delete_snapshot(snapshot_name)  # That of an interrupted call has older data.
        self._run_as_tenant("snapshot", "create", snapshot_name)
        try:
            self._create_clone(snapshot_name, volume)
        finally:
            self._delete_snapshot(snapshot_name)

    def clone_image(self, context: Context, volume: Volume, image_location: Any,
                    image_meta: dict[str, Any], image_service: Any) -> tuple[None, bool]:
        """Clones the Keel image that has the Glance image's ID as its name, if there is one."""
        is_published = any(image["name"] == image_meta["id"] and not image["is_pending"]
                           for image in self._run_keel("image", "list"))
        if is_published:
            self._create_clone(image_meta["id"], volume)
        return None, is_published

    def _create_clone(self, origin: str, volume: Volume) -> None:
        self._run_as_tenant("volume", "clone", origin, volume.name,
                            *format_creation_options(volume))

    def delete_volume(self, volume: Volume) -> None:
        with contextlib.suppress(MissingObjectError):
            for snapshot in self._run_as_tenant("snapshot", "list", volume.name):
                if BACKUP_SNAPSHOT_PATTERN.fullmatch(snapshot["name"]):
                    continue  # Keel deletes it with the volume.
                if not snapshot["name"].startswith(TEMPORARY_SNAPSHOT_PREFIX):
                    LOG.error("Volume %s has the snapshot %s, which Cinder does not manage.",
                              volume.name, snapshot["name"])
                    raise exception.VolumeIsBusy(volume_name=volume.name)
                self._delete_snapshot(f"{volume.name}@{snapshot['name']}")
            self._release_leftover_mappings(volume)
            self._run_as_tenant("volume", "delete", volume.name)

    def extend_volume(self, volume: Volume, new_size: int) -> None:
        self._run_as_tenant("volume", "resize", volume.name, f"--size={new_size}GiB",
                            f"--wait={UPDATE_TIMEOUT_SECONDS}")

    def retype(self, context: Context, volume: Volume, new_type: Any, diff: Any, host: Any) -> bool:
        """Returns once the tier is admitted. Keel completes any moves in the background."""
        self._run_as_tenant("volume", "update", volume.name, f"--tier={get_tier(new_type)}")
        return True

    def create_snapshot(self, snapshot: Snapshot) -> None:
        self._run_as_tenant("snapshot", "create", format_snapshot_name(snapshot))

    def delete_snapshot(self, snapshot: Snapshot) -> None:
        self._delete_snapshot(format_snapshot_name(snapshot))

    def _delete_snapshot(self, snapshot_name: str) -> None:
        with contextlib.suppress(MissingObjectError):
            self._run_as_tenant("snapshot", "delete", snapshot_name)

    def revert_to_snapshot(self, context: Context, volume: Volume, snapshot: Snapshot) -> None:
        self._release_leftover_mappings(volume)
        self._run_as_tenant("volume", "rollback", format_snapshot_name(snapshot))

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        return False  # A rollback is atomic.

    def _list_host_names(self) -> list[str]:
        tokens = self._run_keel("token", "list")
        return [token["host_name"] for token in tokens if "host_name" in token]

    def initialize_connection(self, volume: Volume, connector: Connector,
                              initiator_data: Any = None) -> dict[str, Any]:
        # Any user of Cinder's API can write a connector, so ssh gets only a name that Keel knows.
        host_name = find_host_name(connector, self._list_host_names())
        if host_name is None:
            raise exception.InvalidInput(
                reason=f"neither ip={connector.get('ip')!r} nor host={connector.get('host')!r} of "
                       "the connector has a host's token; see `keel token list`")
        assigned_names = self._release_leftover_mappings(volume, kept_host_name=host_name)
        if other_names := sorted(set(assigned_names) - {host_name}):
            raise exception.InvalidVolume(
                reason=f"{volume.name} is assigned to host {other_names[0]}, and only one host can "
                       "attach it; migrate its instance cold instead of live")
        try:
            self._run_as_tenant("volume", "assign", volume.name, host_name)
            device_path = self._run_on_host(host_name, "map", volume)
            if not device_path.startswith(DEVICE_PATH_PREFIX):
                raise CommandError(
                    data=f"host {host_name} mapped {volume.name} at {device_path!r}; expected a "
                         f"path that starts with {DEVICE_PATH_PREFIX}, which needs udev")
        except CommandError:
            if not assigned_names:  # Otherwise an instance may be using the device.
                self._release_volume(volume, host_name, is_forced=True)
            raise
        return {"driver_volume_type": "local",
                "data": {"device_path": device_path, "discard": True}}

    def terminate_connection(self, volume: Volume, connector: Optional[Connector],
                             **options: Any) -> None:
        """Without a connector, it takes the volume from every host."""
        with contextlib.suppress(MissingObjectError):
            host_names = self._run_as_tenant("volume", "show", volume.name)["host_names"]
            if connector is None:
                for name in host_names:
                    self._release_volume(volume, name, is_forced=True)
            elif host_name := find_host_name(connector, host_names):
                # Attachments on one host share its device. They include the one that is ending.
                attachment_count = sum(find_host_name(attachment.connector, [host_name]) is not None
                                       for attachment in volume.volume_attachment)
                if attachment_count <= 1:
                    self._release_volume(volume, host_name, options.get("force", False))

    def _release_leftover_mappings(self, volume: Volume, kept_host_name: str = "") -> list[str]:
        """Returns the hosts that stay assigned.

        Cinder records no attachment for an image copy or a backup, and so never ends the mapping of
        one that a crash has interrupted.
        """
        host_names: list[str] = self._run_as_tenant("volume", "show", volume.name)["host_names"]
        if is_attached(volume):
            return host_names
        for name in set(host_names) - {kept_host_name}:
            self._release_volume(volume, name, is_forced=False)
        return [name for name in host_names if name == kept_host_name]

    def _release_volume(self, volume: Volume, host_name: str, is_forced: bool) -> None:
        """Unmaps and unassigns. That fences a host that is unreachable, as in an evacuation."""
        try:
            self._run_on_host(host_name, "unmap", volume)
        except CommandError as error:
            if not (is_forced or isinstance(error, UnreachableHostError)):
                # An interrupted call may already have unmapped the volume.
                details = self._run_as_tenant("volume", "show", volume.name)
                if "holder" in details and not details["is_held_for_repair"]:
                    raise
            LOG.warning("Revoking any attachment of host %s: %s", host_name, error)
        self._run_as_tenant("volume", "unassign", volume.name, host_name, "--force")

    def copy_volume_to_image(self, context: Context, volume: Volume, image_service: Any,
                             image_meta: Any) -> None:
        # If the instance ran on this host, the end of the copy would unmap its device.
        if any(attachment.connector for attachment in volume.volume_attachment):
            raise exception.InvalidVolume(reason=f"{volume.name} is attached; upload a clone of it")
        super().copy_volume_to_image(context, volume, image_service, image_meta)

    # An export exists only between initialize_connection and terminate_connection.

    def create_export(self, context: Context, volume: Volume, connector: Connector) -> None:
        pass

    def ensure_export(self, context: Context, volume: Volume) -> None:
        pass

    def remove_export(self, context: Context, volume: Volume) -> None:
        pass
