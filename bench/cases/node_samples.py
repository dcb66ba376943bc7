"""Samples the metrics of a development cluster whose nodes have one shard each."""

import contextlib
import dataclasses
import os
import re
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from harness import Json

SAMPLE_INTERVAL_SECONDS = 0.5


@dataclasses.dataclass(frozen=True)
class Sample:
    boot_seconds: float
    values: dict[str, float]  # By the metric's name, summed over its labels.


def fetch_metrics(url: str) -> str:
    """Returns an empty text while the daemon does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=SAMPLE_INTERVAL_SECONDS) as response:
            return str(response.read().decode())
    except OSError:
        return ""


def fetch_agent_sample(url: str) -> Sample | None:
    """Returns the work time of each core, under the name "core-N"."""
    cores = re.findall(r'(?m)^keel_agent_work_seconds_total\{core="(\d+)"\} (\S+)$',
                       fetch_metrics(url))
    values = {f"core-{index}": float(seconds) for index, seconds in cores}
    return Sample(time.clock_gettime(time.CLOCK_BOOTTIME), values) if values else None


def fetch_sample(url: str) -> Sample | None:
    """Returns None while the shard does not serve."""
    text = fetch_metrics(url)
    values: dict[str, float] = {}
    for name, value in re.findall(r"(?m)^(keel_\w+)\{.*\} (\S+)$", text):
        values[name] = values.get(name, 0) + float(value)
    if not values.get("keel_shard_serving"):
        return None
    age_seconds = values["keel_shard_report_age_seconds"]
    return Sample(time.clock_gettime(time.CLOCK_BOOTTIME) - age_seconds, values)


@contextlib.contextmanager
def sample_nodes(
        directory: Path, cpus: Sequence[int], config_pattern: str = "node-*/config.toml",
        fetch: Callable[[str], Sample | None] = fetch_sample) -> Iterator[list[list[Sample]]]:
    """Yields each node's samples, to which a thread on `cpus` appends until the context ends."""
    urls = [f"http://{tomllib.loads(path.read_text())['metrics_listen']}/metrics"
            for path in directory.glob(config_pattern)]
    node_samples: list[list[Sample]] = [[] for _ in urls]
    stop_event = threading.Event()

    def collect_samples() -> None:
        os.sched_setaffinity(0, cpus)
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            for url, samples in zip(urls, node_samples):
                if sample := fetch(url):
                    samples.append(sample)

    thread = threading.Thread(target=collect_samples)
    thread.start()
    try:
        yield node_samples
    finally:
        stop_event.set()
        thread.join()


def compute_rates(phase: Json, node_samples: list[list[Sample]], name: str) -> list[float]:
    """Returns the increase a second of the counter `name` for each node that served in `phase`.

    A node must not have restarted in the phase, and needs two heartbeats in it.
    """
    start_seconds = phase["start_boot_seconds"]
    end_seconds = start_seconds + phase["duration_seconds"]
    rates = []
    for samples in node_samples:
        inside = [sample for sample in samples
                  if start_seconds <= sample.boot_seconds <= end_seconds]
        if inside and (seconds := inside[-1].boot_seconds - inside[0].boot_seconds) > 0.5:
            rates.append((inside[-1].values[name] - inside[0].values[name]) / seconds)
    return rates
