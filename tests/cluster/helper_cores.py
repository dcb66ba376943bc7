"""Agents with so little capacity on each core that a small reservation books helper cores."""

import re

from harness import read_url, wait_until
from test_agent_admission import set_core_capacity

CORE_CAPACITY_IOPS = 400
CORE_COUNT = 4


def limit_agent_cores(cluster):
    set_core_capacity(cluster, f"core_capacity_iops = {CORE_CAPACITY_IOPS}", CORE_COUNT)


def read_helper_count(cluster):
    metrics = read_url(f"http://{cluster.get_processes()['agent']['metrics_address']}/metrics")
    return sum(map(int, re.findall(r"(?m)^keel_agent_helper_cores (\d+)", metrics)))


def wait_for_helpers(cluster, helper_count):
    wait_until(lambda: read_helper_count(cluster) == helper_count,
               f"the volume has {helper_count} helpers")
