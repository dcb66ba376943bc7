"""The Cinder driver. Cinder's tests patch the standard library, so they run in child processes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import CRASH_PATTERN, KEEL_BINARY, run_command

TEST_DIRECTORY = Path(__file__).resolve().parent
STUB_DIRECTORY = TEST_DIRECTORY / "cinder_driver"
DRIVER_DIRECTORY = TEST_DIRECTORY.parents[1] / "src/front_ends/cinder"
HOST_COMMAND = DRIVER_DIRECTORY / "cinder-host"


def run_unittest(*test_names, directory, **variables):
    """Returns the report."""
    environment = {
        **os.environ, **{name: str(value) for name, value in variables.items()},
        "PYTHONPATH": f"{DRIVER_DIRECTORY}:{STUB_DIRECTORY}:{TEST_DIRECTORY}",
        "PATH": f"{STUB_DIRECTORY}:{KEEL_BINARY.parent}:{os.environ['PATH']}",
        "KEEL_BINARY": str(KEEL_BINARY), "CINDER_HOST_COMMAND": str(HOST_COMMAND)}
    result = subprocess.run([sys.executable, "-m", "unittest", "--verbose", *test_names],
                            cwd=directory, env=environment, capture_output=True, text=True)
    assert result.returncode == 0 and not CRASH_PATTERN.search(result.stderr), result.stderr
    return result.stderr


def test_driver_passes_the_compliance_tests(tmp_path):
    # The first module registers the driver, before the second one lists the drivers.
    report = run_unittest("manager_checks.InterfaceTest",
                          "cinder.tests.compliance.test_volume_drivers", directory=tmp_path)
    assert "test_volume_driver_compliance_1" in report


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(media="ram")


@pytest.mark.parametrize("class_name", ["VolumeTest", "SnapshotTest", "AttachmentTest"])
def test_volume_manager_with_a_real_cluster(class_name, cluster, run_on_second_host, tmp_path):
    cluster.run_keel("tenant", "create", "openstack")
    config_paths = {
        "agent": cluster.config_path,
        "second-host": Path(run_on_second_host.agent_process.args[-1]).with_name("client.toml")}
    for host_name, config_path in config_paths.items():
        cluster.run_keel("token", "create", host_name, "--host", host_name)
        directory = tmp_path / "hosts" / host_name
        directory.mkdir(parents=True)
        (directory / "client.toml").write_text(
            config_path.read_text().replace('"agent.sock"', f'"{config_path.parent}/agent.sock"'))
    run_unittest(f"manager_checks.{class_name}", directory=tmp_path,
                 CLUSTER_DIRECTORY=cluster.directory, HOST_DIRECTORY=tmp_path / "hosts")


@pytest.mark.parametrize("request_text", [
    "", "map", "delete disk", "map disk --force", "map disk@snapshot", "map disk; true",
    "map disk\nunmap disk", "map ../disk"])
def test_host_command_refuses_other_requests(request_text):
    result = run_command(HOST_COMMAND, "openstack", expected_exit_code=2,
                         env={"SSH_ORIGINAL_COMMAND": request_text})
    assert "expected the argument TENANT" in result.stderr
