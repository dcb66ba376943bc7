"""Snapshots of several volumes at one instant, under writes that depend on each other."""

import functools
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_client import ApiClient, create_tenant, create_token
from conftest import run_cluster
from dependent_writes import (SLOT_OFFSETS, WriteChain, check_numbers, connect, read_numbers,
                              write_number)
from harness import KEEL_BINARY, TIMEOUT_SECONDS, wait_until
from restore_operator import Operator


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("groups") / "cluster"
    with run_cluster(directory, media="ram", nodes=5, controllers=2, agent_cores=2) as cluster:
        yield cluster


def create_volumes(cluster, names, **options):
    for name in names:
        cluster.create_volume(name, "1MiB", **{"stripes": 2, "reservation_iops": 0} | options)


def make_nbd_writer(uri):
    return functools.partial(write_number, connect(uri.strip()))


def start_library_writer(cluster, start_process, name):
    """Returns the writer for a WriteChain, and its process."""
    process = start_process(
        KEEL_BINARY.parents[1] / "test_bin/native_api_writer", name, text=True, bufsize=1,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        env={**os.environ, "KEEL_CONFIG": str(cluster.config_path)})

    def write(offset, number):
        print(offset, number, file=process.stdin)
        assert process.stdout.readline() == "written\n"
    return write, process


def start_chain(cluster, names):
    create_volumes(cluster, names)
    return WriteChain([make_nbd_writer(cluster.attach_volume(name)) for name in names])


def create_group(cluster, name, volume_names):
    """A busy machine can stall a holder beyond the barrier's timeout, which fails the group."""
    for _ in range(3):
        result = cluster.run_keel("snapshot", "create-group", name, *volume_names, "--json",
                                  expected_exit_code=None)
        if "has failed" not in result.stderr:
            break
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def create_group_under_writes(cluster, chain, name, volume_names):
    """Returns the bounds of the last write in the group."""
    with chain.run_in_background():
        chain.wait_for_progress()
        number_min = chain.acknowledged_number
        create_group(cluster, name, volume_names)
        number_max = chain.acknowledged_number + 1
        chain.wait_for_progress()
    return number_min, number_max


def read_volume(cluster, name):
    kind = "snapshot" if "@" in name else "volume"
    numbers = read_numbers(cluster.run_keel(kind, "attach", name).stdout.strip())
    cluster.detach_volume(name)
    return numbers


def read_group(cluster, name, volume_names):
    return [read_volume(cluster, f"{volume_name}@{name}") for volume_name in volume_names]


def list_group_names(client, *volume_name):
    return [group["name"] for group in client.query_json("snapshot", "list-groups", *volume_name)]


def test_group_is_one_instant_across_cores_hosts_a_library_and_a_detached_volume(
        cluster, run_on_second_host, start_process):
    names = ["first-core", "second-core", "second-host", "library"]
    create_volumes(cluster, names[::2])
    create_volumes(cluster, [*names[1::2], "detached"], copies=3)
    WriteChain([make_nbd_writer(cluster.attach_volume("detached"))])
    cluster.detach_volume("detached")
    chain = WriteChain([
        *(make_nbd_writer(cluster.attach_volume(name)) for name in names[:2]),
        make_nbd_writer(run_on_second_host("volume", "attach", "second-host").stdout),
        start_library_writer(cluster, start_process, "library")[0]])
    for name in map(str, range(4)):
        bounds = create_group_under_writes(cluster, chain, name, [*names, "detached"])
        check_numbers(read_group(cluster, name, names), *bounds)
    assert read_group(cluster, "3", ["detached"]) == [list(range(len(SLOT_OFFSETS)))]

    # The check rejects separate snapshots.
    with chain.run_in_background():
        for name in names:
            cluster.run_keel("snapshot", "create", name, "separate")
            chain.wait_for_progress()
    with pytest.raises(AssertionError, match="the slots hold"):
        check_numbers(read_group(cluster, "separate", names), 0, chain.acknowledged_number)


def test_group_of_32_volumes_is_cloned_rolled_back_and_deleted_as_one(cluster):
    names = [f"many-{index}" for index in range(32)]
    chain = start_chain(cluster, names[:2])
    create_volumes(cluster, names[2:])
    bounds = create_group_under_writes(cluster, chain, "many", names)
    assert "expected at most 32" in cluster.run_keel(
        "snapshot", "create-group", "more", *names, "another", expected_exit_code=1).stderr

    clones = cluster.query_json("snapshot", "clone-group", "many", "--suffix=-clone")
    assert [(clone["name"], clone["origin"]) for clone in clones] == [
        (f"{name}-clone", f"{name}@many") for name in names]
    numbers = [read_volume(cluster, f"{name}-clone") for name in names[:2]]
    check_numbers(numbers, *bounds)

    volume_ids = cluster.query_json("snapshot", "show-group", "many")["volume_ids"]
    cluster.detach_volume(names[0])
    assert f'"{names[1]}" is attached' in cluster.run_keel(
        "snapshot", "rollback-group", "many", expected_exit_code=1).stderr
    assert cluster.query_json("snapshot", "show-group", "many")["volume_ids"] == volume_ids
    cluster.detach_volume(names[1])
    volumes = cluster.query_json("snapshot", "rollback-group", "many")
    assert not {volume["volume_id"] for volume in volumes} & set(volume_ids)
    assert [read_volume(cluster, name) for name in names[:2]] == numbers

    cluster.run_keel("snapshot", "delete-group", f"{names[5]}@many")
    assert "many" not in [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list")]


def test_groups_share_a_name_and_end_with_any_member(cluster):
    create_volumes(cluster, "abcd")
    first, second = (create_group(cluster, "nightly", names) for names in ("ab", "cd"))
    assert '"a@nightly"' in cluster.run_keel(
        "snapshot", "show-group", "nightly", expected_exit_code=1).stderr
    assert cluster.query_json("snapshot", "show-group", "d@nightly") == second
    assert first["group_id"] in cluster.run_keel("snapshot", "show", "b@nightly").stdout
    assert cluster.run_keel("snapshot", "list-groups", "b").stdout.split()[-2:] == ["a", "b"]
    assert "one NAME for each of these volumes: a b" in cluster.run_keel(
        "snapshot", "clone-group", "a@nightly", "x", expected_exit_code=1).stderr
    cluster.run_keel("snapshot", "clone-group", "a@nightly", "x", "c", expected_exit_code=1)
    cluster.run_keel("volume", "show", "x", expected_exit_code=1)

    cluster.run_keel("snapshot", "delete", "a@nightly")
    cluster.run_keel("volume", "delete", "c", "--with-snapshots")
    assert "nightly" not in list_group_names(cluster)
    for name in "bd":
        assert "group_id" not in cluster.query_json("snapshot", "show", f"{name}@nightly")


def test_stopped_holder_delays_no_write_and_its_takeover_fails_the_group(cluster, start_process):
    chain = start_chain(cluster, ["running"])
    create_volumes(cluster, ["stopped"])
    write, holder = start_library_writer(cluster, start_process, "stopped")
    write(0, 0)
    holder.send_signal(signal.SIGSTOP)
    command = start_process(
        KEEL_BINARY, "snapshot", "create-group", "failed", "running", "stopped", text=True,
        stderr=subprocess.PIPE, env={**os.environ, "KEEL_CONFIG": str(cluster.config_path)})
    wait_until(lambda: list_group_names(cluster, "running"), "the group is pending")
    with chain.run_in_background():
        chain.wait_for_progress()
    assert cluster.query_json("snapshot", "show-group", "failed")["is_pending"]

    cluster.attach_volume("stopped", "--force")
    assert "has failed" in command.communicate(timeout=TIMEOUT_SECONDS)[1]
    for name in "running", "stopped":
        assert cluster.query_json("snapshot", "list", name) == []
    create_group(cluster, "failed", ["running", "stopped"])


def test_rename_does_not_fail_the_request_of_a_pending_group(cluster, run_on_second_host):
    names = ["old-name", "stalled"]
    create_volumes(cluster, names)
    run_on_second_host("volume", "attach", "stalled")
    run_on_second_host.agent_process.send_signal(signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(1) as executor:
            response = executor.submit(ApiClient(cluster).call_api, "post", "/v1/snapshot-groups",
                                       {"name": "renamed", "volume_names": names})
            wait_until(lambda: response.done() or list_group_names(cluster, "stalled"),
                       "the group is pending")
            cluster.run_keel("volume", "rename", "old-name", "new-name")
            status, group = response.result()
    finally:
        run_on_second_host.agent_process.send_signal(signal.SIGCONT)
    assert status == 200, group
    assert group["is_pending"]


def test_waiting_barrier_requests_leave_threads_for_other_arrivals(cluster):
    if any(symbol in KEEL_BINARY.read_bytes() for symbol in (b"__asan", b"__tsan")):
        pytest.skip("with a sanitizer, the first request can end before the last one starts")
    route_thread_count, wait_seconds = 64, 0.1
    client = ApiClient(cluster)

    def is_any_request_answered_without_waiting():
        start_times = []
        barrier = threading.Barrier(route_thread_count,
                                    lambda: start_times.append(time.monotonic()))

        def measure_request(_):
            body = {"arrivals": [], "wait_us": round(wait_seconds * 1e6)}
            assert client.call_api("post", "/v1/leases/barrier", body, barrier=barrier) == (200, [])
            return time.monotonic() - start_times[0]
        with ThreadPoolExecutor(route_thread_count) as executor:
            return min(executor.map(measure_request, range(route_thread_count))) < wait_seconds
    wait_until(is_any_request_answered_without_waiting, "a request gets a thread and does not wait")


def test_tokens_reach_only_their_own_groups_and_changes_are_audited(cluster):
    owner, other = create_tenant(cluster, "owner", snapshots=3), create_tenant(cluster, "other")
    for name in "data", "wal":
        owner.run_keel("volume", "create", name, "--size=1MiB", "--tier=standard")
    group = create_group(owner, "private", ["data", "wal"])
    assert "snapshot_count" in owner.get_error("snapshot", "create-group", "more", "data", "wal")

    selector = {"group_id": group["group_id"]}
    assert list_group_names(other) == []
    assert other.call_api("get", "/v1/snapshot-group", **selector)[0] == 404
    assert other.call_api("post", "/v1/snapshot-group/clone",
                          selector | {"names": ["a", "b"]})[0] == 404
    assert other.call_api("post", "/v1/snapshot-group/rollback",
                          selector | {"volume_ids": group["volume_ids"]})[0] == 404
    other.call_api("delete", "/v1/snapshot-group", **selector)
    assert list_group_names(owner) == ["private"]
    owner.run_keel("snapshot", "delete-group", "private")
    wait_until(lambda: any('"object":"data@private wal@private"' in path.read_text()
                           for path in cluster.directory.glob("controller-*/audit.log")),
               "the audit log has the deletion")

    create_volumes(cluster, ["assigned"], host="192.0.2.21")
    create_volumes(cluster, ["unassigned"])
    host = create_token(cluster, "host", host="192.0.2.21")
    assert '"unassigned" does not exist' in host.get_error(
        "snapshot", "create-group", "hosted", "assigned", "unassigned")
    create_group(host, "hosted", ["assigned"])


def test_holders_meet_at_the_remaining_controller(cluster, run_on_second_host):
    names = ["here", "there"]
    create_volumes(cluster, names)
    chain = WriteChain([make_nbd_writer(run("volume", "attach", name).stdout)
                        for run, name in zip([cluster.run_keel, run_on_second_host], names)])
    for name in "controller-0", "controller-1":
        cluster.run_dev("kill", name)
        bounds = create_group_under_writes(cluster, chain, name, names)
        cluster.run_dev("start", name)
        check_numbers(read_group(cluster, name, names), *bounds)


def test_restore_keeps_a_group_and_repeats_its_rollback(start_cluster, tmp_path):
    operator = Operator(start_cluster(media="ram"), tmp_path / "backup")
    cluster, names = operator.cluster, ["data", "wal"]
    chain = start_chain(cluster, names)
    bounds = create_group_under_writes(cluster, chain, "kept", names)
    operator.run_controller("backup")
    create_group(cluster, "later", names)
    for name in names:
        cluster.detach_volume(name)
    cluster.run_keel("snapshot", "rollback-group", "kept")

    operator.restore_and_finish()
    assert list_group_names(cluster) == ["kept"]
    numbers = read_group(cluster, "kept", names)
    check_numbers(numbers, *bounds)
    assert [read_volume(cluster, name) for name in names] == numbers


def test_check_rejects_a_missing_write_and_an_instant_outside_the_bounds():
    check_numbers([[4, 6], [5, 3]], 6, 6)
    for numbers, number_min in ([[4, 6], [1, 3]], 0), ([[4, 6], [5, 3]], 7):
        with pytest.raises(AssertionError):
            check_numbers(numbers, number_min, 8)
