"""Fixtures that run real clusters. Each cluster is deleted when its test ends."""

import contextlib
import subprocess

import pytest

from harness import DevCluster, format_flags


@contextlib.contextmanager
def run_cluster(directory, **options):
    cluster = DevCluster(directory)
    try:
        # Several clusters run at once, and each would pin its cores to the same CPUs.
        cluster.run_dev("up", *format_flags({"polling": "block", **options}))
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(tmp_path, exit_stack):
    """A function that takes the flags of `keel dev up`, such as start_cluster(media="ram")."""
    return lambda directory=tmp_path / "cluster", **options: exit_stack.enter_context(
        run_cluster(directory, **options))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture(params=["file", "ram"])
def media(request):
    """Runs the test once for each kind of media."""
    return request.param


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """One cluster for the tests of a module that inject no faults."""
    # On ram media, admission does not depend on how busy the disk was during calibration.
    with run_cluster(tmp_path_factory.mktemp("shared") / "cluster", media="ram") as cluster:
        yield cluster


@pytest.fixture
def start_process(exit_stack):
    """A function that starts a background process, which is killed when the test ends."""
    def start(*arguments, **options):
        process = subprocess.Popen([str(argument) for argument in arguments], **options)
        exit_stack.callback(process.wait)
        exit_stack.callback(process.kill)
        return process
    return start
