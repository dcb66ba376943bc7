"""fio's engine for the native API, which scripts/build-fio-engine builds."""

import nbd
import pytest
from harness import KEEL_BINARY, run_command, wait_until

ENGINE_PATH = KEEL_BINARY.parents[1] / "lib/libfio_keel.so"

pytestmark = pytest.mark.skipif(not ENGINE_PATH.exists(), reason="the fio engine is not built")

VERIFY_OPTIONS = ["--rw=randwrite", "--bsrange=512-256k", "--iodepth=32", "--verify=crc32c",
                  "--verify_state_save=0"]


def make_fio_command(cluster, volume_name):
    return ["fio", "--name=job", f"--ioengine={ENGINE_PATH}",
            f"--keel_config={cluster.config_path}", f"--volume={volume_name}"]


def run_fio(cluster, volume_name, *arguments, **options):
    return run_command(*make_fio_command(cluster, volume_name), *arguments, **options)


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


def test_job_hands_the_lease_to_a_standby(cluster, start_process, run_on_second_host, tmp_path):
    cluster.create_volume("data", "1MiB")
    log_path = tmp_path / "requests"
    start_process(*make_fio_command(cluster, "data"), "--thread", "--rw=write", "--rate_iops=200",
                  "--time_based", "--runtime=1h", f"--write_iolog={log_path}")
    wait_until(lambda: log_path.exists() and " write " in log_path.read_text(), "the job writes")
    handle = nbd.NBD()
    handle.connect_uri(run_on_second_host("volume", "attach", "data", "--standby").stdout.strip())
    cookie = handle.aio_pread(nbd.Buffer(4096), 0)

    def is_read_complete():
        handle.poll(0)
        return handle.aio_command_completed(cookie)
    wait_until(is_read_complete, "the standby has served a read")


def test_offloaded_submission_is_refused(shared_cluster):
    shared_cluster.create_volume("offloaded", "1MiB")
    result = run_fio(shared_cluster, "offloaded", "--io_submit_mode=offload", "--iodepth=4",
                     expected_exit_code=1)
    assert "can't be used with offloaded submit" in result.stderr


def test_missing_volume_is_named(shared_cluster):
    assert "absent" in run_fio(shared_cluster, "absent", expected_exit_code=1).stderr
