"""fio's engine for the native API, which scripts/build-fio-engine builds."""

import pytest
from harness import KEEL_BINARY, run_command

ENGINE_PATH = KEEL_BINARY.parents[1] / "lib/libfio_keel.so"

pytestmark = pytest.mark.skipif(not ENGINE_PATH.exists(), reason="the fio engine is not built")

VERIFY_OPTIONS = ["--rw=randwrite", "--bsrange=512-256k", "--iodepth=32", "--verify=crc32c",
                  "--verify_state_save=0"]


def run_fio(cluster, volume_name, *arguments, **options):
    return run_command(
        "fio", "--name=job", f"--ioengine={ENGINE_PATH}", f"--keel_config={cluster.config_path}",
        f"--volume={volume_name}", *arguments, **options)


@pytest.mark.parametrize("is_threaded", [0, 1])
def test_written_data_verifies_until_it_is_trimmed(shared_cluster, is_threaded):
    name = f"verified-{is_threaded}"
    shared_cluster.create_volume(name, "8MiB", stripes=4)
    run_fio(shared_cluster, name, f"--thread={is_threaded}", "--fsync=8", *VERIFY_OPTIONS)
    run_fio(shared_cluster, name, "--rw=trim", "--bs=1M")
    result = run_fio(shared_cluster, name, "--verify_only", *VERIFY_OPTIONS, expected_exit_code=1)
    assert "verify" in result.stderr


def test_busy_requests_are_retried(shared_cluster):
    shared_cluster.create_volume("capped", "2MiB", reservation_iops=100, limit_iops=300)
    assert "io=2048KiB" in run_fio(shared_cluster, "capped", "--rw=read", "--iodepth=512").stdout


def test_offloaded_submission_is_refused(shared_cluster):
    shared_cluster.create_volume("offloaded", "1MiB")
    result = run_fio(shared_cluster, "offloaded", "--io_submit_mode=offload", "--iodepth=4",
                     expected_exit_code=1)
    assert "can't be used with offloaded submit" in result.stderr


def test_missing_volume_is_named(shared_cluster):
    assert "absent" in run_fio(shared_cluster, "absent", expected_exit_code=1).stderr
