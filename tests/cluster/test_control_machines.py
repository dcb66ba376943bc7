"""The procedures for control machines in docs/guide/operations.md and docs/guide/runbooks.md."""

import json
import subprocess

from deployment import SETTINGS
from harness import read_url, wait_until


def wait_for_metric(deployment, line):
    url = f"http://{deployment.get_address(1)}:7401/metrics"
    token_path = deployment.directory / "metrics.token"
    wait_until(lambda: line in read_url(url, token_path).splitlines(),
               f"the controller exports {line}")


def wait_for_problem(deployment, text):
    wait_until(lambda: any(text in problem for problem in deployment.get_status()["problems"]),
               f"the status has the problem {text}")


def start_with_volume(deployment, settings):
    deployment.write_files(settings)
    deployment.start_cluster()
    deployment.run_keel("volume", "create", "before", "--size=1MiB")


def test_dead_control_machine_is_replaced(deployment):
    start_with_volume(deployment, SETTINGS)
    dead, new = deployment.get_address(3), deployment.get_address(4)
    wait_until(lambda: deployment.run_etcdctl(1, "get", f"/keel/controllers/{dead}"),
               "the third controller has sent a heartbeat")
    for role in "etcd", "controller":
        deployment.kill_daemon(3, role)
    wait_for_metric(deployment, f'keel_etcd_member_up{{member="{dead}"}} 0')
    wait_for_problem(deployment, f'controller "{dead}" is down')

    deployment.hosts["control"] = [1, 2, 4]
    deployment.write_files()
    line, = [line for line in deployment.run_etcdctl(1, "member", "list").splitlines()
             if f" {dead}," in line]
    deployment.run_etcdctl(1, "member", "remove", line.split(",")[0])
    deployment.run_etcdctl(1, "member", "add", new, f"--peer-urls=https://{new}:2380")
    wait_for_problem(deployment, "has not started")
    for role in "etcd", "controller":
        deployment.start_daemon(4, role)
    deployment.run_keel("controller", "remove", dead)
    deployment.wait_until_healthy()

    # The new machine is now needed for etcd's quorum, and has the only controller.
    for host, role in (1, "etcd"), (1, "controller"), (2, "controller"):
        deployment.kill_daemon(host, role)
    deployment.run_etcdctl(4, "endpoint", "health")
    deployment.run_keel("volume", "delete", "before")


def test_no_space_alarm_is_reported_and_cleared(deployment):
    deployment.hosts["control"] = [1]
    start_with_volume(deployment, SETTINGS + "etcd.quota-backend-bytes = 4_000_000")

    def is_full():
        return "space exceeded" in subprocess.run(
            [*deployment.get_etcdctl_command(1), "put", "filler", "x" * 100_000],
            capture_output=True, text=True).stderr
    wait_until(is_full, "etcd exceeds its quota")
    wait_for_metric(deployment, "keel_etcd_no_space 1")
    wait_for_problem(deployment, "NOSPACE")

    status, = json.loads(deployment.run_etcdctl(1, "endpoint", "status", "--write-out=json"))
    deployment.run_etcdctl(1, "compact", "--physical", status["Status"]["header"]["revision"])
    deployment.run_etcdctl(1, "defrag", "--cluster")
    deployment.run_etcdctl(1, "alarm", "disarm")
    deployment.wait_until_healthy()
    deployment.run_keel("volume", "create", "after", "--size=1MiB")
