"""The C and C++ APIs of libkeel, and their examples."""

import os
from concurrent.futures import ThreadPoolExecutor

from api_client import create_token
from harness import KEEL_BINARY, run_command, wait_until


def run_program(cluster, relative_path, *arguments, **options):
    """Runs a program of the build directory as a client of `cluster`."""
    environment = {**os.environ, "KEEL_CONFIG": str(cluster.config_path)}
    return run_command(
        KEEL_BINARY.parents[1] / relative_path, *arguments, env=environment, **options)


def test_api_test_program_passes(shared_cluster):
    shared_cluster.create_volume(
        "data", "1MiB", stripes=4, reservation_iops=100, limit_iops=5000,
        limit_bandwidth="200MiB", weight=7)
    for name in ["changed", "parent", "takeover", *(f"batch-{index}" for index in range(20))]:
        shared_cluster.create_volume(name, "1MiB", stripes=2)
    with ThreadPoolExecutor() as executor:
        program = executor.submit(run_program, shared_cluster, "test_bin/native_api_test")
        wait_until(lambda: program.done() or "holder" in shared_cluster.query_json(
            "volume", "show", "changed"), "the program has attached the volume")
        shared_cluster.run_keel("volume", "update", "changed", "--limit-iops=100")
        shared_cluster.run_keel("volume", "resize", "changed", "--size=2MiB")
        program.result()


def test_cpp_example_sees_the_write_of_the_c_example(shared_cluster):
    shared_cluster.create_volume("example", "1MiB", stripes=4)
    result = run_program(shared_cluster, "examples/write_and_read", "example", "some text")
    assert result.stdout == "some text\n"
    assert run_program(shared_cluster, "examples/count_zero_blocks", "example").stdout == "255\n"


def test_cpp_example_retries_busy_requests(shared_cluster):
    # At this cap, the last of its 16 reads would wait beyond the queue_deadline of 1 s.
    shared_cluster.create_volume("busy", "96KiB", stripes=1, limit_bandwidth="32KiB")
    assert run_program(shared_cluster, "examples/count_zero_blocks", "busy").stdout == "24\n"


def test_program_exits_with_an_attached_volume(shared_cluster):
    for mode, is_attached in ("global", False), ("abandon", True):
        shared_cluster.create_volume(mode, "1MiB")
        run_program(shared_cluster, "test_bin/native_api_exit", mode, mode)
        assert ("holder" in shared_cluster.query_json("volume", "show", mode)) == is_attached


def test_program_belongs_to_the_host_of_its_token(shared_cluster):
    host_name = "192.0.2.21"
    shared_cluster.create_volume("hosted", "1MiB", host=host_name)
    host = create_token(shared_cluster, "hosted", host=host_name)
    run_program(host, "test_bin/native_api_exit", "hosted", "abandon")

    volumes = shared_cluster.query_json("host", "show", host_name)
    assert [volume["name"] for volume in volumes] == ["hosted"]
    assert "is attached on host" in shared_cluster.run_keel(
        "volume", "unassign", "hosted", host_name, expected_exit_code=1).stderr
    shared_cluster.run_keel("host", "release", host_name)
    shared_cluster.run_keel("volume", "unassign", "hosted", host_name)
    shared_cluster.run_keel("volume", "delete", "hosted")


def test_program_belongs_to_the_host_that_its_unlimited_token_names(shared_cluster):
    # Like the token of a single compute host from version 0.1.0, this one has no host_name.
    host_name = "192.0.2.22"
    shared_cluster.create_volume("unlimited", "1MiB")
    host = create_token(shared_cluster, f"host@{host_name}", role="host")
    run_program(host, "test_bin/native_api_exit", "unlimited", "abandon")

    volumes = shared_cluster.query_json("host", "show", host_name)
    assert [volume["name"] for volume in volumes] == ["unlimited"]
    shared_cluster.run_keel("host", "release", host_name)
    shared_cluster.run_keel("volume", "delete", "unlimited")


def test_examples_print_the_cause_of_a_failed_attach(shared_cluster):
    for command in (["examples/write_and_read", "absent", "text"],
                    ["examples/count_zero_blocks", "absent"]):
        assert "absent" in run_program(shared_cluster, *command, expected_exit_code=1).stderr
