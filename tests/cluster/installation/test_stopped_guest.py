"""The agent restarts without systemd while QEMU has stopped its guest. qtest is the driver."""

import time

import pytest

from harness import MIB, wait_until
from qtest_guest import QtestGuest

RESIZE_TIMEOUT_SECONDS = 5


class StaleCapacityError(Exception):
    pass


@pytest.mark.xfail(reason="QEMU 7.2 gives the new connection no back-end channel",
                   raises=StaleCapacityError, strict=False)
def test_guest_that_was_stopped_during_a_restart_sees_a_resize(cluster, start_process, exit_stack):
    cluster.create_volume("disk", "4MiB")
    guest = QtestGuest(cluster.attach_volume("disk", "--vhost"), start_process, exit_stack)
    cluster.run_keel("volume", "resize", "disk", "--size=8MiB")
    wait_until(lambda: guest.read_size_bytes() == 8 * MIB, "the guest sees the first resize")

    guest.call_qmp("stop")
    cluster.reconfigure_process("agent")
    cluster.attach_volume("disk", "--vhost")
    wait_until(lambda: cluster.list_attachments()[0]["connection_count"], "QEMU has reconnected")
    guest.call_qmp("cont")
    cluster.run_keel("volume", "resize", "disk", "--size=12MiB")
    deadline = time.monotonic() + RESIZE_TIMEOUT_SECONDS
    while guest.read_size_bytes() != 12 * MIB:
        if time.monotonic() > deadline:
            raise StaleCapacityError
        time.sleep(0.05)
