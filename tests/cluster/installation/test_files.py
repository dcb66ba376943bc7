"""Installed files work outside the checkout."""

import os
import re
import shlex
import shutil
import subprocess

import pytest

from guest import PACKAGE_DIRECTORY, REPOSITORY, get_package_path
from harness import KEEL_BINARY, run_command, run_keel


@pytest.fixture(scope="module", params=["cmake", "debian"])
def prefix(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    if request.param == "cmake":
        run_command("cmake", "--install", KEEL_BINARY.parents[1], "--prefix", directory / "usr")
    else:
        for name in "keel", "libkeel0", "libkeel-dev":
            run_command("dpkg-deb", "--extract", get_package_path(name), directory)
    return directory / "usr"


def build_with_cmake(prefix, output_directory):
    run_command("cmake", "-S", prefix / "share/doc/keel/examples", "-B", output_directory,
                "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", output_directory)


def compile_with_pkg_config(prefix, source_path, program_path):
    path, = prefix.glob("**/keel.pc")
    flags = shlex.split(run_command("pkg-config", "--cflags", "--libs", path).stdout)
    compiler = ["cc"] if source_path.suffix == ".c" else ["c++", "-std=c++20"]
    run_command(*compiler, source_path, "-o", program_path, *flags, f"-Wl,-rpath,{path.parents[1]}")


def build_with_pkg_config(prefix, output_directory):
    for name in "write_and_read.c", "count_zero_blocks.cc":
        source_path = prefix / "share/doc/keel/examples" / name
        compile_with_pkg_config(prefix, source_path, output_directory / source_path.stem)


@pytest.mark.parametrize("build_examples", [build_with_cmake, build_with_pkg_config])
def test_examples_build_and_run(prefix, build_examples, shared_cluster, tmp_path, request):
    build_examples(prefix, tmp_path)
    volume_name = request.node.name
    shared_cluster.create_volume(volume_name, "1MiB")
    environment = {**os.environ, "KEEL_CONFIG": str(shared_cluster.config_path)}
    result = run_command(tmp_path / "write_and_read", volume_name, "text", env=environment)
    assert result.stdout == "text\n"
    result = run_command(tmp_path / "count_zero_blocks", volume_name, env=environment)
    assert result.stdout == "255\n"


def test_program_of_the_manual_builds_and_runs(prefix, start_cluster, tmp_path):
    cluster = start_cluster(media="ram")
    cluster.create_volume("orders", "1MiB")
    run_command("qemu-io", "-f", "raw", "-c", "write -P 7 0 4k", cluster.attach_volume("orders"))
    cluster.run_keel("volume", "detach", "orders", "--force")
    manual = (prefix / "share/doc/keel/docs/reference/api.md").read_text()
    source, = re.findall("(?s)```c\n(.*?)```", manual)
    (tmp_path / "program.c").write_text(source)
    compile_with_pkg_config(prefix, tmp_path / "program.c", tmp_path / "program")
    environment = {**os.environ, "KEEL_CONFIG": str(cluster.config_path)}
    assert run_command(tmp_path / "program", env=environment).stdout == "7\n"


def write_small_main_job(scenario_directory, output_directory):
    """Returns the path of the main job's scenario with one volume a group and short phases."""
    text = (scenario_directory / "main-job-databases.toml").read_text()
    settings = {"count": 1, "working_set": '"16MiB"', "duration": '"1s"'}
    for key, value in settings.items():
        text = re.sub(f"(?m)^{key} = .*", f"{key} = {value}", text)
    (output_directory / "main-job.toml").write_text(text)
    return output_directory / "main-job.toml"


def test_program_runs_the_installed_scenarios(prefix, tmp_path):
    def run_installed(*arguments):
        return run_command(prefix / "bin/keel", *arguments, "--directory=cluster", cwd=tmp_path)

    directory = prefix / "share/keel/scenarios"
    run_installed("dev", "up", "--media=ram", "--polling=block")
    try:
        assert "node-failure" in run_installed("bench", directory / "quickstart.toml").stdout
        main_job_path = write_small_main_job(directory, tmp_path)
        assert "contended-30" in run_installed("bench", main_job_path).stdout
    finally:
        run_installed("dev", "down", "--delete")


# Without the objects of scripts/build in ccache, the clone is compiled from the start.
@pytest.mark.timeout(3600)
@pytest.mark.skipif(not (REPOSITORY / ".git").exists(), reason="the source has no Git metadata")
def test_clone_of_the_repository_builds_and_runs_the_main_job(tmp_path):
    clone = tmp_path / "clone"
    run_command("git", "clone", "--depth=1", REPOSITORY.resolve().as_uri(), clone)
    subprocess.run([clone / "scripts/build"], check=True)
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))  # Too few to be pinned.
    result = run_command(clone / "bench/main-job", f"--cpus={cpus}",
                         "--scenario", write_small_main_job(clone / "bench/scenarios", tmp_path))
    shutil.rmtree(clone)
    assert re.search(r"(?m)^top_number .*p99_us=\d+", result.stdout)


def test_example_configuration_is_valid(prefix, tmp_path):
    examples = prefix / "share/doc/keel/examples/configuration"
    run_command(prefix / "bin/keel", "cluster", "init", examples / "machines", tmp_path,
                "--settings", examples / "settings.toml")
    for role in "controller", "node", "agent":
        config_path = min(tmp_path.glob(f"*/{role}.toml"))
        run_command(prefix / "bin/keel", role, "run", "--check", "--config", config_path)


def test_package_has_the_version_of_the_program():
    version = run_command("dpkg-deb", "--field", get_package_path("keel"), "Version").stdout
    assert run_keel("--version").stdout == f"keel {version}"


def test_cinder_loads_the_packaged_driver(tmp_path):
    run_command("dpkg-deb", "--extract", get_package_path("keel-cinder"), tmp_path)
    run_command("/usr/bin/python3", "-c", "import cinder.objects; cinder.objects.register_all(); "
                "from keel_cinder.driver import KeelDriver",
                cwd=tmp_path / "usr/lib/python3/dist-packages")


def test_build_dependencies_are_those_of_the_scripts():
    installed = re.findall(r"^build (\S+-dev)\b", (REPOSITORY / "scripts/packages.txt").read_text(),
                           re.M)
    declared = re.findall(r"^ +(\S+-dev)\b", (REPOSITORY / "debian/control").read_text(), re.M)
    assert set(declared) == set(installed) - {"libgmock-dev", "libgtest-dev"}


def test_lintian_reports_no_error_or_warning():
    run_command("lintian", "--allow-root", "--fail-on=error,warning",
                *PACKAGE_DIRECTORY.glob("*.changes"))
