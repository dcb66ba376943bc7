"""An attach books the volume's reservation on a core of the agent."""

import json
import re

from harness import wait_until


def set_core_capacity(cluster, line, core_count=1):
    """Restarts the agent with `core_count` cores, and `line` instead of its core_capacity_iops."""
    path = cluster.get_config_path("agent")
    path.write_text(re.sub(r"core_(capacity_iops|count) = .*", "", path.read_text()))
    cluster.reconfigure_process("agent", f"core_count = {core_count}\n{line}")


def test_refused_attach_gives_the_numbers_and_keeps_the_holder(cluster, run_on_second_host):
    set_core_capacity(cluster, "core_capacity_iops = 800")
    for name in "first", "second":
        cluster.create_volume(name, "1MiB", reservation_iops=250)
    cluster.attach_volume("first")
    run_on_second_host("volume", "attach", "second")

    message = cluster.run_keel("volume", "attach", "second", "--force", expected_exit_code=1).stderr
    assert re.search("=250.* needs 500 .*core_capacity_iops=800.* 300 are free", message), message
    assert "second-host" in cluster.query_json("volume", "show", "second")["holder"]
    cluster.detach_volume("first")
    cluster.attach_volume("second", "--force")
    cluster.attach_volume("first", "--vhost")

    set_core_capacity(cluster, "core_capacity_iops = 1")
    wait_until(lambda: [entry["state"] for entry in cluster.list_attachments()] == ["attached"] * 2,
               "the restarted agent has resumed both volumes")


def test_raised_reservation_is_booked_only_as_far_as_the_core_has_room(cluster):
    set_core_capacity(cluster, "core_capacity_iops = 1200")
    for name in "raised", "neighbor":
        cluster.create_volume(name, "1MiB", reservation_iops=250)
        cluster.attach_volume(name)
    log_path = cluster.directory / "agent/log"

    cluster.run_keel("volume", "update", "raised", "--reservation-iops", "500")
    wait_until(lambda: "reservation_iops=500 booked_iops=350" in log_path.read_text(),
               "the agent has booked a part of the reservation")
    cluster.detach_volume("neighbor")
    wait_until(lambda: "reservation_iops=500 booked_iops=500" in log_path.read_text(),
               "the agent has booked the rest")


def test_forced_attach_of_a_standby_reuses_its_booking(cluster, run_on_second_host):
    set_core_capacity(cluster, "core_capacity_iops = 500")
    cluster.create_volume("data", "1MiB", reservation_iops=250)
    run_on_second_host("volume", "attach", "data")
    cluster.attach_volume("data", "--standby")
    cluster.attach_volume("data", "--force")
    assert "second-host" not in cluster.query_json("volume", "show", "data")["holder"]


def test_raised_reservations_stay_booked_after_a_restart(cluster):
    # Largest first, these do not fit two cores.
    reservations = {"a": 150, "b": 100, "c": 150, "d": 100, "e": 0, "f": 100}
    set_core_capacity(cluster, "core_capacity_iops = 600", core_count=2)
    for name in reservations:
        cluster.create_volume(name, "1MiB", stripes=1, reservation_iops=1)
        cluster.attach_volume(name)
    for name in sorted(reservations, key=reservations.get):
        cluster.run_keel("volume", "update", name, f"--reservation-iops={reservations[name]}")

    def read_recorded_reservations():
        paths = (cluster.directory / "agent/state").glob("*.attachment")
        records = [json.loads(path.read_text()) for path in paths]
        return {record["volume_name"]: record["reservation_iops"] for record in records}
    wait_until(lambda: read_recorded_reservations() == reservations, "the bookings are recorded")
    cluster.reconfigure_process("agent")
    assert [entry["core_index"] for entry in cluster.list_attachments()] == [0, 1] * 3

    set_core_capacity(cluster, "core_capacity_iops = 400", core_count=4)
    core_indexes = [entry["core_index"] for entry in cluster.list_attachments()]
    assert sorted([core_indexes[0], core_indexes[2]]) == [0, 1]


def test_measured_capacity_admits_a_premium_volume(start_cluster):
    cluster = start_cluster(media="ram")
    set_core_capacity(cluster, "")
    cluster.create_volume("orders", "1MiB", tier="premium")
    cluster.attach_volume("orders")
    log = (cluster.directory / "agent/log").read_text()
    capacity_iops, = re.findall(r"measured the capacity of a core.*core_capacity_iops=(\d+)", log)
    assert 20_000 <= int(capacity_iops) <= 30_000
