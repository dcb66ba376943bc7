"""PostgreSQL on ext4 on a volume. bench/postgres exits with an error if one of its checks fails."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import KEEL_BINARY, run_command
from volume_backups import needs_minio

BENCH_DIRECTORY = Path(__file__).parents[2] / "bench"
sys.path.append(str(BENCH_DIRECTORY))
from database.postgres_server import PostgresServer  # noqa: E402

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/fuse").exists(),
                                reason="nbdfuse, losetup and mount need root and /dev/fuse")


def run_benchmark(name, *flags):
    # The user postgres cannot enter tmp_path. The directory also holds the benchmarks' lock.
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        # With so few CPUs, no thread is pinned.
        cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:8]))
        result = run_command(BENCH_DIRECTORY / name, f"--keel={KEEL_BINARY}", f"--cpus={cpus}",
                             "--json", *flags, env={**os.environ, "TMPDIR": directory})
    return json.loads(result.stdout)


def test_database_on_two_volumes_recovers_from_a_group_snapshot():
    result = run_benchmark("postgres-groups", "--groups=1", "--controls=0", "--rate=50")
    assert result["figures"][0]["value"] == 1


@needs_minio
def test_database_recovers_from_a_scheduled_backup_after_its_cluster_is_deleted():
    assert run_benchmark("postgres-groups", "--backup", "--rate=50")["figures"][0]["value"] == 1


def test_database_and_its_clone_recover_after_an_import_and_a_node_kill():
    figures = run_benchmark("postgres", "--seconds=2", "--scale=1", "--rate=50")
    assert figures["import"]["mib_per_second"] > 0
    assert figures["recovered"]["transactions"] > figures["clone"]["transactions"] > 0


def test_checks_detect_lost_and_partial_transactions_and_a_corrupt_page():
    with tempfile.TemporaryDirectory() as directory:
        server = PostgresServer(Path(directory))
        server.create_database(scale=1)
        with server.run_server():
            server.run_program("pgbench", "--transactions=10")
            table_path = server.run_program(
                "psql", "-Atc", "SELECT pg_relation_filepath('pgbench_accounts')").strip()
        assert server.check_database(10, 10) == 10
        with pytest.raises(SystemExit, match="has 10 transactions"):
            server.check_database(11, 11)

        with server.run_server():
            server.run_program("psql", "-c", "UPDATE pgbench_branches SET bbalance = bbalance + 1")
        with pytest.raises(SystemExit, match="sums"):
            server.check_database(10, 10)

        with Path(directory, "data", table_path).open("r+b") as table:
            table.seek(4096)
            table.write(bytes(4096))
        with pytest.raises(subprocess.CalledProcessError, match="pg_amcheck"):
            server.check_database(10, 10)
