"""Runs a scenario on a development cluster of its own. The benchmark scripts share this module."""

import argparse
import contextlib
import ctypes
import dataclasses
import fcntl
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]

BENCH_DIRECTORY = Path(__file__).resolve().parent
SCENARIO_DIRECTORY = BENCH_DIRECTORY / "scenarios"
AGENT_START_TIMEOUT_SECONDS = 30
# The main job reserves 191,750 IOPS of four cores, twice what admission accepts on kernel UDP.
SCENARIO_CAPACITY_IOPS = 160_000
CLONE_NEWNET = 0x40000000


@dataclasses.dataclass(frozen=True)
class CpuPlan:
    """The CPUs of each part. Without enough CPUs, all parts share `cluster` and block when idle."""

    node_count: int
    agent_core_count: int
    cluster: list[int]  # `keel dev up` pins the nodes and its agent to the last of these.
    aggressor_agent: list[int]
    workers: list[int]
    nics: Sequence[int] = ()  # The xdp_transmit_cpu of each shard.

    @property
    def control(self) -> list[int]:
        """The CPUs of etcd, the controller and every thread that does not poll."""
        polling_count = self.node_count + self.agent_core_count
        return self.cluster[:-polling_count] if self.workers else self.cluster


@dataclasses.dataclass(frozen=True)
class Figure:
    """A measured value and the bounds of its target. Without a bound, it has no verdict."""

    case: str
    name: str
    value: float
    minimum: float | None = None
    maximum: float | None = None

    def format_target(self) -> str:
        bounds = ((">=", self.minimum), ("<=", self.maximum))
        return ", ".join(f"{operator} {format_number(bound)}"
                         for operator, bound in bounds if bound is not None)

    def get_verdict(self) -> str:
        if self.minimum is None and self.maximum is None:
            return ""
        is_met = ((self.minimum is None or self.value >= self.minimum)
                  and (self.maximum is None or self.value <= self.maximum))
        return "met" if is_met else "MISSED"


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.4g}"


def summarize_rounds(label: str, name: str, values: Iterable[float], **bounds: float) -> Figure:
    """The figure is the median, and its name lists the value of each round."""
    values = list(values)
    return Figure(label, f"{name}: {', '.join(map(format_number, values))}",
                  statistics.median(values), **bounds)


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(format_toml(value).splitlines()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def format_toml(table: Json) -> str:
    """Returns one line for each key, with inline tables: a configuration or a whole scenario."""
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in table.items())


def parse_cpu_list(text: str) -> list[int]:
    cpus: set[int] = set()
    for item in text.split(","):
        first, _, last = item.partition("-")
        cpus.update(range(int(first), int(last or first) + 1))
    if not cpus:
        raise ValueError(text)
    return sorted(cpus)


def format_cpu_list(cpus: Sequence[int]) -> str:
    return ",".join(map(str, cpus))


def add_capacity_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--default-capacity", action="store_true",
                        help=f"do not set capacity_iops_min = {SCENARIO_CAPACITY_IOPS}")


def add_network_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--network", choices=["udp", "xdp"], default="udp",
                        help="the shards' packet port; xdp needs root")
    parser.add_argument("--mtu", type=int,
                        help="put the shards behind veths with this MTU; 9000 by default for xdp")
    parser.add_argument("--nic-cores", action="store_true",
                        help="with xdp: one more CPU for each shard sends its frames, as a "
                             "zero-copy NIC would")


def get_network_options(arguments: argparse.Namespace) -> list[str]:
    """Returns the options of `keel dev up` for those of add_network_options."""
    options = ["--network=xdp"] if arguments.network == "xdp" else []
    if arguments.mtu is not None:
        options.append(f"--mtu={arguments.mtu}")
    if arguments.nic_cores and arguments.network != "xdp":
        sys.exit("--nic-cores needs --network xdp")
    return options


def parse_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Adds the options that every benchmark has to `parser`, and parses the command line."""
    parser.add_argument("--cpus", type=parse_cpu_list, default=sorted(os.sched_getaffinity(0)),
                        metavar="LIST", help="the CPUs of all processes, such as 16-31")
    parser.add_argument("--seed", type=int, help="the random seed; a new one by default")
    parser.add_argument("--json", action="store_true", help="print the figures and the full report")
    parser.add_argument("--keel", type=Path, default=BENCH_DIRECTORY.parent / "build/bin/keel",
                        help="the binary to measure")
    arguments = parser.parse_args()
    if not arguments.keel.is_file():
        parser.error(f"{arguments.keel} does not exist; run scripts/build")
    return arguments


def plan_cpus(cpus: list[int], node_count: int, worker_count: int, agent_core_count: int = 1,
              aggressor_agent_core_count: int = 0, has_nic_cores: bool = False) -> CpuPlan:
    """A cluster always has an agent, which the native API leaves idle."""
    if has_nic_cores:
        if len(cpus) <= node_count:
            sys.exit(f"--nic-cores needs more than {node_count} CPUs; got {len(cpus)}")
        cpu_plan = plan_cpus(cpus[:-node_count], node_count, worker_count, agent_core_count,
                             aggressor_agent_core_count)
        return dataclasses.replace(cpu_plan, nics=cpus[-node_count:])
    client_count = worker_count + aggressor_agent_core_count
    required_count = 1 + node_count + agent_core_count + client_count
    if len(cpus) < required_count:
        print(f"warning: {len(cpus)} CPUs are fewer than the {required_count} that pinning needs, "
              "so latencies include waiting for a CPU", file=sys.stderr)
        return CpuPlan(node_count, agent_core_count, cpus, aggressor_agent=[], workers=[])
    return CpuPlan(node_count, agent_core_count, cpus[:-client_count],
                   aggressor_agent=cpus[-client_count:-worker_count], workers=cpus[-worker_count:])


@contextlib.contextmanager
def exclude_other_runs() -> Iterator[None]:
    """Concurrent runs would pin their threads to the same CPUs, and both would measure that."""
    lock_path = Path(tempfile.gettempdir()) / f"keel-main-job-{os.getuid()}.lock"
    with lock_path.open("a") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            print(f"waiting for the run that has locked {lock_path}", file=sys.stderr)
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def enter_network_namespace() -> bool:
    """Returns whether this process, and all that it starts later, now has a network of its own."""
    if not shutil.which("ip"):
        return False
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        return False
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return True


def apply_node_settings(keel: Path, directory: Path, settings: Json,
                        node_pattern: str = "node-*") -> None:
    """Restarts the nodes with `settings` merged in. Those under "shard" apply to each shard."""
    for path in sorted(directory.glob(f"{node_pattern}/config.toml")):
        config = tomllib.loads(path.read_text())
        shards = [shard | settings.get("shard", {}) for shard in config["shard"]]
        path.write_text(format_toml(config | settings | {"shard": shards}))
        for action in ("kill", "start"):
            subprocess.run([keel, "dev", action, path.parent.name, "--directory", directory],
                           check=True)


@contextlib.contextmanager
def run_cluster(keel: Path, cpu_plan: CpuPlan, *, media: str = "ram", profile: str = "nvme",
                cores_per_node: int = 1, up_options: Sequence[str] = (),
                node_settings: Json | None = None,
                has_default_capacity: bool = True) -> Iterator[Path]:
    """Yields the directory of a cluster with cpu_plan.node_count storage cores in all.

    `up_options` are further options of `keel dev up`, and `node_settings` keys of node.toml.
    Without `has_default_capacity`, admission books at least SCENARIO_CAPACITY_IOPS of a shard.
    """
    if not has_default_capacity:
        up_options = [*up_options, f"--capacity-iops-min={SCENARIO_CAPACITY_IOPS}"]
    with exclude_other_runs(), tempfile.TemporaryDirectory(prefix="keel-bench-") as directory:
        try:
            subprocess.run(
                [keel, "dev", "up", "--directory", directory,
                 f"--nodes={cpu_plan.node_count // cores_per_node}",
                 f"--cores-per-node={cores_per_node}",
                 f"--media={media}", f"--device-profile={profile}",
                 f"--cpus={format_cpu_list(cpu_plan.cluster)}",
                 f"--agent-cores={cpu_plan.agent_core_count}",
                 f"--polling={'auto' if cpu_plan.workers else 'block'}", *up_options],
                stdout=subprocess.DEVNULL, check=True)
            if node_settings:
                apply_node_settings(keel, Path(directory), node_settings)
            for node_index, cpu in enumerate(cpu_plan.nics):
                apply_node_settings(keel, Path(directory), {"shard": {"xdp_transmit_cpu": cpu}},
                                    f"node-{node_index}")
            yield Path(directory)
        finally:
            subprocess.run([keel, "dev", "down", "--delete", "--directory", directory],
                           stdout=subprocess.DEVNULL, check=False)


@contextlib.contextmanager
def run_process(command: Sequence[str | Path], cpus: Sequence[int],
                **options: Any) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(["taskset", "-c", format_cpu_list(cpus), *command], **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def prevent_cpu_halts(cpus: Sequence[int]) -> Iterator[None]:
    """Spins on each of `cpus` whenever nothing else is runnable there.

    A hypervisor can take 20 ms to resume a halted vCPU, which a blocking load generator would
    report as latency. See journal/snapshot-control.md.
    """
    with contextlib.ExitStack() as stack:
        for cpu in cpus:
            stack.enter_context(
                run_process(["chrt", "--idle", "0", "sh", "-c", "while :; do :; done"], [cpu]))
        yield


@contextlib.contextmanager
def run_aggressor_agent(keel: Path, directory: Path, cpu_plan: CpuPlan) -> Iterator[Path]:
    """Yields the agent's control socket."""
    client_config = tomllib.loads((directory / "client.toml").read_text())
    config = {key: client_config[key] for key in ("controllers", "ca_file", "token")}
    config |= {"name": "aggressor-host", "state_directory": "aggressor-agent",
               "core_capacity_iops": 1_000_000_000}
    if cpu_plan.aggressor_agent:
        config["cpus"] = format_cpu_list(cpu_plan.aggressor_agent)
    config_path = directory / "aggressor-agent.toml"
    config_path.write_text(format_toml(config))

    control_socket = directory / "aggressor-agent/agent.sock"
    log_path = directory / "aggressor-agent.log"
    with log_path.open("w") as log, run_process(
            [keel, "agent", "run", "--config", config_path],
            cpu_plan.control + cpu_plan.aggressor_agent, stderr=log) as agent:
        deadline = time.monotonic() + AGENT_START_TIMEOUT_SECONDS
        while not control_socket.exists():
            if agent.poll() is not None or time.monotonic() > deadline:
                sys.exit(f"the aggressors' agent did not start:\n{log_path.read_text()}")
            time.sleep(0.05)
        yield control_socket


def write_client_config(directory: Path, file_name: str, agent_socket: Path) -> None:
    """Copies the cluster's client.toml for the host of another agent."""
    client_config = tomllib.loads((directory / "client.toml").read_text())
    (directory / file_name).write_text(
        format_toml(client_config | {"agent_socket": str(agent_socket)}))


def run_bench(arguments: argparse.Namespace, directory: Path, cpu_plan: CpuPlan, scenario: Path,
              options: Sequence[str | Path] = (), *, allows_refusals: bool = False) -> Json:
    """Returns the report of `keel bench`.

    Exits if that fails or, without `allows_refusals`, if admission has refused a volume.
    """
    report_path = directory / "report.json"
    command = [arguments.keel, "bench", scenario, "--directory", directory,
               "--output", report_path, *options]
    if cpu_plan.workers:
        command += ["--cpus", format_cpu_list(cpu_plan.workers)]
    if arguments.seed is not None:
        command.append(f"--seed={arguments.seed}")
    with run_process(command, cpu_plan.control + cpu_plan.workers,
                     stdout=subprocess.DEVNULL if arguments.json else None) as bench:
        if bench.wait() != 0:
            print_log_tails(directory)
            sys.exit(f"keel bench failed with exit code {bench.returncode}")
    report: Json = json.loads(report_path.read_text())
    if report["refused_volume_count"] > 0 and not allows_refusals:
        sys.exit(f"admission refused {report['refused_volume_count']} volumes of the scenario: "
                 f"{report['first_refusal']}")
    return report


def get_budget_ratio(phase: Json) -> float:
    return max(float(phase[f"worst_{operation}_pool"]["budget_ratio"])
               for operation in ("read", "write"))


def print_log_tails(directory: Path) -> None:
    for path in sorted([*directory.glob("*/log"), *directory.glob("*.log")]):
        for line in path.read_text(errors="replace").splitlines()[-5:]:
            print(f"{path.relative_to(directory)}: {line}", file=sys.stderr)


def print_figures(figures: dict[str, Json], report: Json, is_json: bool) -> None:
    if is_json:
        print(json.dumps(figures | {"report": report}, indent=2))
        return
    print()
    for name, fields in figures.items():
        print(name, *(f"{key}={str(value).lower()}" for key, value in fields.items()))


def print_verdicts(figures: Sequence[Figure], reports: Json, is_json: bool) -> None:
    """Prints each figure beside its target. Only the JSON form includes `reports`."""
    if is_json:
        objects = [dataclasses.asdict(figure) | {"verdict": figure.get_verdict()}
                   for figure in figures]
        print(json.dumps({"figures": objects, "reports": reports}, indent=2))
        return
    rows = [("CASE", "FIGURE", "VALUE", "TARGET", "VERDICT")]
    rows += [(figure.case, figure.name, format_number(figure.value), figure.format_target(),
              figure.get_verdict()) for figure in figures]
    widths = [max(map(len, column)) for column in zip(*rows)]
    print()
    for row in rows:
        cells = (f"{cell:{align}{width}}" for cell, align, width in zip(row, "<<><<", widths))
        print("  ".join(cells).rstrip())


def run_main(main: Callable[[], None]) -> None:
    # SystemExit unwinds the context managers, which remove the cluster.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(error.returncode)  # The command has printed the cause.
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
