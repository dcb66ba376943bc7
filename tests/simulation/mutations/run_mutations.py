#!/usr/bin/env python3
"""Checks that the simulator, or a named test, detects each deliberate bug of the TOML files here.

The bugs are applied one at a time to a copy of the source, so the work tree is never modified.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SCRIPT_DIRECTORY.parents[2]
BASELINE_NAME = "unmutated_simulator"
SIMULATOR_PROGRAM = "bin/keel_simulator"


@dataclasses.dataclass
class Mutation:
    name: str
    file: str
    find: str
    replace: str
    schedule: str | None = None
    schedule_program: str = "simulation_test"
    cluster_test: str | None = None
    load_phase: str | None = None
    copies: str = "2"  # The simulator's --copies.
    # The `file` and `find` of an assertion that would stop the bug before a checker sees it.
    removed_assertion: dict[str, str] | None = None

    def list_edits(self) -> list["Mutation"]:
        if not self.removed_assertion:
            return [self]
        return [self, Mutation(self.name, self.removed_assertion["file"],
                               self.removed_assertion["find"], replace="")]

    def apply(self, text: str) -> str:
        """Returns the mutated text. Exits unless `find` occurs exactly once in `text`."""
        pattern = r"\s*".join(re.escape(word) for word in self.find.split())
        mutated_text, match_count = re.subn(pattern, lambda _: self.replace, text)
        if match_count != 1:
            sys.exit(f"{self.name}: `find` occurs {match_count} times in {self.file}; expected 1")
        return mutated_text


def load_mutations(names: list[str]) -> list[Mutation]:
    definitions = tomllib.loads(
        "".join(path.read_text() for path in sorted(SCRIPT_DIRECTORY.glob("*.toml"))))
    if unknown_names := set(names) - set(definitions):
        sys.exit(f"no TOML file defines {', '.join(sorted(unknown_names))}")
    return [Mutation(name, **definitions[name]) for name in names or definitions]


def run_build_command(*command: str | Path) -> None:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)


def configure_copy(directory: Path) -> None:
    shutil.copytree(SOURCE_DIRECTORY, directory, dirs_exist_ok=True, copy_function=shutil.copy,
                    ignore=shutil.ignore_patterns(".git", "build", "build-*"))
    # Reuses the objects of scripts/build. It stores none, because they would lack their warnings.
    os.environ.update(CCACHE_BASEDIR=str(directory.resolve()), CCACHE_NOHASHDIR="1",
                      CCACHE_IGNOREOPTIONS="-w", CCACHE_READONLY="1")
    run_build_command("cmake", "-S", directory, "-B", directory / "build", "-G", "Ninja",
                      "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache",
                      "-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold",
                      # A mutation may leave a variable unused.
                      "-DCMAKE_CXX_FLAGS=-w")


def build_program(directory: Path, program: str, job_count: int) -> Path:
    run_build_command("ninja", "-C", directory / "build", f"-j{job_count}", program)
    return directory / "build" / program


def run_schedule(directory: Path, mutation: Mutation, job_count: int) -> str | None:
    """Builds and runs a scripted schedule. Returns its name if it failed."""
    program = build_program(directory, f"test_bin/{mutation.schedule_program}", job_count)
    # The name may include its suite.
    result = subprocess.run([program, f"--gtest_filter=*.{mutation.schedule}:{mutation.schedule}"],
                            capture_output=True)
    if b"[ RUN      ]" not in result.stdout:
        sys.exit(f"{mutation.name}: {mutation.schedule_program} has no test {mutation.schedule}")
    return f"schedule {mutation.schedule}" if result.returncode != 0 else None


def run_cluster_test(directory: Path, name: str, job_count: int) -> str | None:
    """Builds and runs a test of tests/cluster. Returns its name if it failed."""
    build_program(directory, "test_bin/capabilities_test", job_count)
    environment = os.environ | {"KEEL_BINARY": str(build_program(directory, "bin/keel", job_count))}
    result = subprocess.run(["/usr/bin/python3", "-m", "pytest", "--exitfirst", "-k", name],
                            cwd=directory / "tests/cluster", env=environment, capture_output=True)
    return name if b"1 failed" in result.stdout else None


def run_load_phase(directory: Path, name: str, job_count: int) -> str | None:
    """Builds and runs a phase of tests/faults/run_load.py. Returns its first violation."""
    build_program(directory, "lib/libkeel.so", job_count)
    environment = os.environ | {"KEEL_BINARY": str(build_program(directory, "bin/keel", job_count))}
    with tempfile.TemporaryDirectory(prefix="keel-load-") as run_directory:
        subprocess.run([directory / "tests/faults/run_load.py", f"--directory={run_directory}/run",
                        f"--phase={name}"], env=environment, capture_output=True)
        violations = [violation for path in Path(run_directory).glob("run/result.json")
                      for violation in json.loads(path.read_text())["violations"]]
    return "{promise}, {message}".format(**violations[0]) if violations else None


def find_failure(directory: Path, copies: str, options: argparse.Namespace) -> str | None:
    """Builds and runs the simulator. Returns the failure of the lowest seed, if any failed."""
    output = subprocess.run(
        [build_program(directory, SIMULATOR_PROGRAM, options.jobs), f"--count={options.seeds}",
         f"--jobs={options.jobs}", f"--copies={copies}", "--max-failures=1"],
        capture_output=True, text=True).stdout
    failures = re.findall(r"^seed (\d+): ([^:\n]*)", output, re.MULTILINE)
    if not failures:
        return None
    seed, kind = min(failures, key=lambda failure: int(failure[0]))
    baseline = subprocess.run([directory / BASELINE_NAME, f"--seed={seed}",
                               f"--copies={copies}"], capture_output=True)
    if baseline.returncode != 0:
        sys.exit(f"seed {seed} fails without any mutation; fix that first")
    return f"seed {seed}: {kind}"


def detect_mutation(mutation: Mutation, directory: Path, options: argparse.Namespace) -> bool:
    with contextlib.ExitStack() as stack:
        for edit in mutation.list_edits():
            path = directory / edit.file
            original_text = path.read_text()
            stack.callback(path.write_text, original_text)
            path.write_text(edit.apply(original_text))
        if mutation.cluster_test:
            failure = run_cluster_test(directory, mutation.cluster_test, options.jobs)
        elif mutation.load_phase:
            failure = run_load_phase(directory, mutation.load_phase, options.jobs)
        elif mutation.schedule:
            failure = run_schedule(directory, mutation, options.jobs)
        else:
            failure = find_failure(directory, mutation.copies, options)
    print(f"{mutation.name:30} {failure or 'NOT DETECTED'}", flush=True)
    return failure is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to apply; default: all")
    parser.add_argument("--seeds", type=int, default=100_000, help="the most seeds for each")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--directory", type=Path, help="keeps the copy here, for later runs")
    options = parser.parse_args()

    mutations = load_mutations(options.names)
    for mutation in mutations:
        for edit in mutation.list_edits():
            edit.apply((SOURCE_DIRECTORY / edit.file).read_text())
    with tempfile.TemporaryDirectory(prefix="keel-mutations-") as temporary_directory:
        directory = options.directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        configure_copy(directory)
        shutil.copy(build_program(directory, SIMULATOR_PROGRAM, options.jobs),
                    directory / BASELINE_NAME)
        detected_count = sum(detect_mutation(each, directory, options) for each in mutations)
    print(f"{detected_count} of {len(mutations)} mutations detected")
    return 0 if detected_count == len(mutations) else 1


if __name__ == "__main__":
    sys.exit(main())
