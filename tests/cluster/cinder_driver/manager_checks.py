"""Cinder's volume manager and os-brick use the driver with a real cluster. test_cinder.py runs it.

The database is SQLite, and the image service is Cinder's fake.
"""

from cinder.tests.unit import test  # It must patch the standard library before any other import.

import functools
import inspect
import io
import json
import os
import uuid
from pathlib import Path
from unittest import mock

from cinder import context, exception, objects
from cinder.interface.volume_driver import VolumeDriverCore
from cinder.tests.unit import fake_constants, utils
from cinder.tests.unit.image import fake as fake_image
from cinder.volume import manager, volume_types, volume_utils
from os_brick import privileged

from harness import GIB, DevCluster, run_command, run_keel, wait_until
from keel_cinder import driver
from nvme_host import OPERATION_DENIED, Host

FIRST_HOST, SECOND_HOST = "agent", "second-host"
FIRST_DATA, SECOND_DATA = b"1" * 4096, b"2" * 4096


class InterfaceTest(test.TestCase):
    def test_compliance_tests_include_the_driver(self):
        from cinder.tests.compliance.test_volume_drivers import VOLUME_DRIVERS
        self.assertIn(driver.KeelDriver, [entry.cls for entry in VOLUME_DRIVERS])

    def test_methods_take_the_arguments_of_the_interface(self):
        """The compliance test compares only class methods, of which the interface has none."""
        for name, method in inspect.getmembers(VolumeDriverCore, inspect.isfunction):
            implementation = getattr(driver.KeelDriver, name)
            inspect.signature(implementation).bind(*inspect.signature(method).parameters)
            self.assertNotIn("raise NotImplementedError", inspect.getsource(implementation))


class ManagerTest(test.TestCase):
    def setUp(self):
        super().setUp()
        self.cluster = DevCluster(os.environ["CLUSTER_DIRECTORY"])
        self.host_directory = Path(os.environ["HOST_DIRECTORY"])
        self.mock_object(driver, "DEVICE_PATH_PREFIX", str(self.host_directory))
        self.patch("cinder.utils.get_root_helper", return_value="env")
        self.mock_object(privileged.default, "client_mode", False)
        self.patch("cinder.volume.volume_utils.brick_get_connector_properties",
                   return_value={"host": FIRST_HOST})
        self.override_config("keel_config", str(self.cluster.config_path), "backend_defaults")
        self.override_config("image_conversion_dir", str(Path.cwd()))
        self.context = context.RequestContext(fake_constants.USER_ID, fake_constants.PROJECT_ID,
                                              is_admin=True)
        self.manager = manager.VolumeManager("keel_cinder.driver.KeelDriver", service_name="keel")
        self.manager.message_api = mock.Mock()
        self.manager.stats = {"allocated_capacity_gb": 0, "pools": {}}
        self.driver = self.manager.driver
        self.driver.do_setup(self.context)
        self.driver.check_for_setup_error()
        self.driver.set_initialized()

    def query_keel(self, *arguments):
        return self.cluster.query_json(*arguments, "--tenant=openstack")

    def show_volume(self, volume):
        return self.query_keel("volume", "show", volume.name)

    def list_volume_names(self):
        return [volume["name"] for volume in self.query_keel("volume", "list")]

    def create_type(self, extra_specs):
        return volume_types.create(self.context, str(uuid.uuid4()), extra_specs)["id"]

    def create_volume(self, extra_specs=None, request_spec=None, **fields):
        volume = utils.create_volume(self.context, self.manager.host, status="creating",
                                     volume_type_id=self.create_type(extra_specs), **fields)
        self.manager.create_volume(self.context, volume, request_spec=request_spec)
        volume.refresh()
        self.assertEqual("available", volume.status)
        return volume

    def create_snapshot(self, volume):
        snapshot = utils.create_snapshot(self.context, volume.id)
        self.manager.create_snapshot(self.context, snapshot)
        return snapshot

    def attach_volume(self, volume, host_name=FIRST_HOST):
        """Returns the attachment's identifier, and the device's path from os-brick."""
        attachment = objects.VolumeAttachment(
            self.context, volume_id=volume.id, attach_status="reserved", attach_mode="rw",
            instance_uuid=fake_constants.INSTANCE_ID)
        attachment.create()
        connection = self.manager.attachment_update(
            self.context, volume, {"ip": "192.0.2.1", "host": host_name}, attachment.id)
        self.assertNotIn("nqn", json.dumps(connection))
        connector = volume_utils.brick_get_connector(connection["driver_volume_type"])
        return attachment.id, Path(connector.connect_volume(connection)["path"])

    def detach_volume(self, volume, attachment_id):
        volume.refresh()
        self.manager.attachment_delete(self.context, attachment_id, volume)
        volume.finish_detach(attachment_id)

    def write_data(self, volume, data):
        attachment_id, device_path = self.attach_volume(volume)
        with device_path.open("r+b") as device:
            device.write(data)
        self.detach_volume(volume, attachment_id)
        self.wait_until_clean(volume)

    def wait_until_clean(self, volume):
        """A busy machine can cause a failover, and a degraded volume cannot be cloned."""
        def is_clean():
            details = self.show_volume(volume)
            return details["health"] == "clean" and not details["is_held_for_repair"]
        wait_until(is_clean, f"{volume.name} is clean and has no repair lease")

    def check_data(self, volume, expected_data, host_name=FIRST_HOST):
        attachment_id, device_path = self.attach_volume(volume, host_name)
        self.assertEqual(volume.size * GIB, device_path.stat().st_size)
        with device_path.open("rb") as device:
            self.assertEqual(expected_data, device.read(len(expected_data)))
        self.detach_volume(volume, attachment_id)
        self.wait_until_clean(volume)

    def inject_fault(self, host_name, fault_name):
        path = self.host_directory / host_name / fault_name
        path.touch()
        self.addCleanup(path.unlink, missing_ok=True)
        return path


class VolumeTest(ManagerTest):
    def test_volume_is_created_extended_retyped_and_deleted(self):
        volume = self.create_volume({"keel:tier": "performance"})
        self.assertEqual("performance", self.show_volume(volume)["tier"])
        self.write_data(volume, FIRST_DATA)
        self.manager.extend_volume(self.context, volume, 2, [])
        self.assertEqual(2, volume.size)
        self.check_data(volume, FIRST_DATA)
        self.manager.retype(self.context, volume, self.create_type({}), {"host": volume.host})
        self.assertEqual("standard", self.show_volume(volume)["tier"])
        self.manager.delete_volume(self.context, volume)
        self.assertNotIn(volume.name, self.list_volume_names())
        self.driver.delete_volume(volume)

    def test_invalid_types_are_refused(self):
        self.assertRaisesRegex(driver.CommandError, "gold", self.create_volume,
                               {"keel:tier": "gold"})
        self.assertRaisesRegex(exception.InvalidVolumeType, "keel:teir", self.create_volume,
                               {"keel:teir": "premium"})

    def test_missing_tenant_is_no_missing_volume(self):
        volume = self.create_volume()
        self.override_config("keel_tenant", "missing", "backend_defaults")
        self.assertRaises(driver.CommandError, self.driver.check_for_setup_error)
        self.assertRaises(driver.CommandError, self.driver.delete_volume, volume)

    def test_capacity_follows_the_bookings_and_the_quota(self):
        def get_free_gib():
            return self.driver.get_volume_stats(refresh=True)["free_capacity_gb"]
        initial_free_gib = get_free_gib()
        self.create_volume(size=4)
        # Witnesses may share their room with those of the other tests' volumes.
        self.assertIn(initial_free_gib - get_free_gib(), range(2, 6))
        usage = self.cluster.query_json("tenant", "show", "openstack")["usage"]
        update_quota = functools.partial(self.cluster.run_keel, "tenant", "update", "openstack")
        self.addCleanup(update_quota, "--size=unlimited")
        update_quota(f"--size={usage['size_bytes'] + 3 * GIB}")
        self.assertEqual(3, get_free_gib())

    def test_published_image_is_cloned_instead_of_copied(self):
        image_service = fake_image.FakeImageService()
        fake_image.mock_image_service(self)
        image = image_service.create(
            self.context, {"id": str(uuid.uuid4()), "disk_format": "raw", "status": "active",
                           "container_format": "bare", "size": len(FIRST_DATA), "properties": {}})
        Path("published.raw").write_bytes(FIRST_DATA)
        self.query_keel("volume", "import", "golden", "published.raw")
        self.query_keel("snapshot", "create", "golden@base")
        self.query_keel("image", "publish", "golden@base", image["id"])
        self.query_keel("volume", "delete", "golden", "--with-snapshots")
        volume = self.create_volume(request_spec={"image_id": image["id"]})
        self.assertEqual(image["id"], self.show_volume(volume)["origin"])
        self.check_data(volume, FIRST_DATA)

    def test_image_is_copied_to_a_volume_and_back(self):
        image_service = fake_image.FakeImageService()
        image_service.temp_images = None  # The fake has a mock, instead of a cache of downloads.
        fake_image.mock_image_service(self)
        Path("image.raw").write_bytes(FIRST_DATA + SECOND_DATA)
        run_command("qemu-img", "convert", "-O", "qcow2", "image.raw", "image.qcow2")
        image = image_service.create(
            self.context,
            {"id": str(uuid.uuid4()), "disk_format": "qcow2", "container_format": "bare",
             "status": "active", "size": Path("image.qcow2").stat().st_size, "properties": {}},
            io.BytesIO(Path("image.qcow2").read_bytes()))
        volume = self.create_volume(request_spec={"image_id": image["id"]})
        self.check_data(volume, FIRST_DATA + SECOND_DATA, SECOND_HOST)

        upload = io.BytesIO()
        image_service = mock.Mock(
            update=lambda _context, _id, _metadata, file, **_: upload.write(file.read()))
        self.driver.copy_volume_to_image(self.context, volume, image_service, image)
        Path("upload.qcow2").write_bytes(upload.getvalue())
        run_command("qemu-img", "compare", "image.raw", "upload.qcow2")
        self.assertEqual([], self.show_volume(volume)["host_names"])

        _, device_path = self.attach_volume(volume)
        self.assertRaisesRegex(exception.InvalidVolume, "upload a clone",
                               self.driver.copy_volume_to_image, self.context, volume,
                               image_service, image)
        self.assertTrue(device_path.exists())


class SnapshotTest(ManagerTest):
    def test_snapshot_is_cloned_restored_and_deleted(self):
        volume = self.create_volume()
        self.write_data(volume, FIRST_DATA)
        snapshot = self.create_snapshot(volume)
        self.write_data(volume, SECOND_DATA)
        clone = self.create_volume({"keel:tier": "performance"}, snapshot_id=snapshot.id, size=2)
        self.assertEqual("performance", self.show_volume(clone)["tier"])
        self.driver.revert_to_snapshot(self.context, volume, snapshot)
        self.check_data(volume, FIRST_DATA)
        self.manager.delete_snapshot(self.context, snapshot)
        self.driver.delete_snapshot(snapshot)
        self.manager.delete_volume(self.context, volume)
        self.assertNotIn(volume.name, self.list_volume_names())
        self.check_data(clone, FIRST_DATA)

    def test_clone_of_a_volume_has_its_present_data_and_leaves_no_snapshot(self):
        volume = self.create_volume()
        clone_id = str(uuid.uuid4())
        self.query_keel("snapshot", "create", volume.name, f"cinder-clone-{clone_id}")
        self.write_data(volume, FIRST_DATA)
        self.check_data(self.create_volume(id=clone_id, source_volid=volume.id), FIRST_DATA)
        self.assertRaises(driver.CommandError, self.create_volume, {"keel:tier": "gold"},
                          source_volid=volume.id)
        self.assertEqual(0, self.show_volume(volume)["snapshot_count"])

    def test_deletion_removes_only_temporary_snapshots(self):
        volume = self.create_volume()
        for name in "backup", "cinder-clone-interrupted":
            self.query_keel("snapshot", "create", volume.name, name)
        self.assertRaises(exception.VolumeIsBusy, self.driver.delete_volume, volume)
        self.query_keel("snapshot", "delete", f"{volume.name}@backup")
        self.driver.delete_volume(volume)
        self.assertNotIn(volume.name, self.list_volume_names())


class AttachmentTest(ManagerTest):
    def test_second_host_is_refused_until_the_first_has_detached(self):
        volume = self.create_volume()
        attachment_id, device_path = self.attach_volume(volume)
        self.assertRaisesRegex(exception.VolumeBackendAPIException, "cold instead of live",
                               self.attach_volume, volume, SECOND_HOST)
        self.driver.terminate_connection(volume, {"host": SECOND_HOST})
        with device_path.open("r+b") as device:
            device.write(FIRST_DATA)
        self.detach_volume(volume, attachment_id)
        self.driver.terminate_connection(volume, {"host": FIRST_HOST})
        self.check_data(volume, FIRST_DATA, SECOND_HOST)

    def test_unreachable_host_is_fenced(self):
        volume = self.create_volume()
        attachment_id, _ = self.attach_volume(volume)
        self.inject_fault(FIRST_HOST, "unreachable")
        with Host(self.query_keel("volume", "attach", volume.name, "--nvme")["nvme"]) as host:
            host.write(0, FIRST_DATA)
            self.detach_volume(volume, attachment_id)
            self.check_data(volume, FIRST_DATA, SECOND_HOST)
            self.assertEqual(OPERATION_DENIED, host.write(0, SECOND_DATA))

    def test_device_stays_until_the_last_attachment_of_its_host_ends(self):
        volume = self.create_volume()
        first_id, device_path = self.attach_volume(volume)
        second_id, _ = self.attach_volume(volume)
        self.detach_volume(volume, first_id)
        self.assertTrue(device_path.exists())
        self.detach_volume(volume, second_id)
        self.assertFalse(device_path.exists())

    def test_device_in_use_is_taken_only_by_force(self):
        volume = self.create_volume()
        attachment_id, _ = self.attach_volume(volume)
        self.inject_fault(FIRST_HOST, "unmap-fails")
        self.assertRaises(exception.VolumeBackendAPIException, self.detach_volume, volume,
                          attachment_id)
        self.assertIn("holder", self.show_volume(volume))
        self.driver.terminate_connection(volume, None, force=True)
        self.check_data(volume, bytes(4096), SECOND_HOST)

    def test_interrupted_detach_is_completed(self):
        volume = self.create_volume()
        attachment_id, device_path = self.attach_volume(volume)
        device_path.unlink()
        run_keel("volume", "detach", volume.name, "--tenant=openstack", "--force",
                 config_path=self.cluster.config_path)
        self.detach_volume(volume, attachment_id)
        self.assertEqual([], self.show_volume(volume)["host_names"])

    def test_mapping_of_an_interrupted_image_copy_is_released(self):
        def interrupt_copy():
            self.driver.initialize_connection(volume, {"host": FIRST_HOST})
        volume = self.create_volume()
        snapshot = self.create_snapshot(volume)
        interrupt_copy()
        self.check_data(volume, bytes(4096), SECOND_HOST)
        self.assertEqual([], self.show_volume(volume)["host_names"])
        interrupt_copy()
        self.driver.revert_to_snapshot(self.context, volume, snapshot)
        self.manager.delete_snapshot(self.context, snapshot)
        interrupt_copy()
        self.manager.delete_volume(self.context, volume)
        self.assertNotIn(volume.name, self.list_volume_names())

    def test_attachment_without_a_connector_keeps_its_mapping(self):
        volume = self.create_volume()
        self.driver.initialize_connection(volume, {"host": FIRST_HOST})
        self.manager.attach_volume(self.context, volume.id, fake_constants.INSTANCE_ID, None,
                                   "/dev/vdb", "rw", volume=volume)
        volume.refresh()
        self.assertRaisesRegex(exception.InvalidVolume, "cold instead of live",
                               self.driver.initialize_connection, volume, {"host": SECOND_HOST})

    def test_failed_attach_undoes_only_its_own_assignment(self):
        def check_failure(pattern, expected_host_names):
            self.assertRaisesRegex(driver.CommandError, pattern, self.driver.initialize_connection,
                                   volume, {"ip": FIRST_HOST})
            self.assertEqual(expected_host_names, self.show_volume(volume)["host_names"])
        volume = self.create_volume()
        with mock.patch.object(driver, "DEVICE_PATH_PREFIX", "/dev/disk"):
            check_failure("needs udev", [])
        self.attach_volume(volume)
        self.inject_fault(FIRST_HOST, "map-fails")
        check_failure("injected failure", [FIRST_HOST])

    def test_ssh_gets_no_name_without_a_token(self):
        volume = self.create_volume()
        self.write_data(volume, FIRST_DATA)
        self.assertRaisesRegex(exception.VolumeBackendAPIException, "host's token",
                               self.attach_volume, volume, "unknown-host")
        self.driver.terminate_connection(volume, {"host": "unknown-host"})
        destinations = set((self.host_directory / "destinations").read_text().split())
        self.assertLessEqual(destinations, {FIRST_HOST, SECOND_HOST})
