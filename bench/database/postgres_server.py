"""A PostgreSQL server with pgbench's tables. It runs as the user postgres, on a Unix socket."""

import contextlib
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

# Each transaction of pgbench adds one amount to a row of each table.
BALANCE_QUERY = """
    SELECT count(DISTINCT total) FROM (
      SELECT sum(abalance) AS total FROM pgbench_accounts UNION ALL
      SELECT sum(tbalance) FROM pgbench_tellers UNION ALL
      SELECT sum(bbalance) FROM pgbench_branches UNION ALL
      SELECT sum(delta) FROM pgbench_history) AS totals"""


class PostgresServer:
    def __init__(self, mount_point: Path) -> None:
        self.mount_point = mount_point
        # Debian keeps the server's programs outside PATH.
        program_directories = map(str, Path("/usr/lib/postgresql").glob("*/bin"))
        self.environment = {
            "PATH": ":".join([*program_directories, "/usr/bin"]), "PGUSER": "postgres",
            "PGDATA": str(mount_point / "data"), "PGHOST": str(mount_point)}

    def run_program(self, *command: str) -> str:
        return subprocess.check_output(
            command, env=self.environment, cwd="/", user="postgres", group="postgres", text=True)

    def query_integer(self, query: str) -> int:
        return int(self.run_program("psql", "--tuples-only", "--command", query))

    def count_transactions(self) -> int:
        return self.query_integer("SELECT count(*) FROM pgbench_history")

    def create_database(self, scale: int) -> None:
        shutil.chown(self.mount_point, "postgres")
        self.run_program("initdb", "--data-checksums", "--auth=trust")
        with self.run_server():
            self.run_program("pgbench", "--initialize", "--quiet", f"--scale={scale}")

    @contextlib.contextmanager
    def run_server(self, stop_mode: str = "fast") -> Iterator[None]:
        """`stop_mode` is that of pg_ctl. After "immediate", the next start is a crash recovery."""
        log_path = self.mount_point / "log"
        try:
            self.run_program(
                "pg_ctl", "start", "--timeout=600", f"--log={log_path}", "--options",
                f"-c listen_addresses= -c unix_socket_permissions=0700 -k {self.mount_point}")
        except subprocess.CalledProcessError:
            sys.exit(f"PostgreSQL did not start:\n{log_path.read_text(errors='replace')}")
        try:
            yield
        finally:
            self.run_program("pg_ctl", "stop", "--timeout=600", f"--mode={stop_mode}")

    def remove_lock_files(self) -> None:
        """A copy of a running server has them. They refuse a start while their process ID exists,
        also as a zombie."""
        (self.mount_point / "data/postmaster.pid").unlink(missing_ok=True)
        (self.mount_point / ".s.PGSQL.5432.lock").unlink(missing_ok=True)

    def check_database(self, transaction_count_min: int, transaction_count_max: int) -> int:
        """Recovers a stopped database, exits unless it is intact, and returns its transactions."""
        with self.run_server():
            self.run_program("pg_amcheck", "--all", "--install-missing", "--heapallindexed",
                             "--parent-check")
            if self.query_integer(BALANCE_QUERY) != 1:
                sys.exit(f"{self.mount_point.name}: the sums of pgbench's tables differ")
            count = self.count_transactions()
        if not transaction_count_min <= count <= transaction_count_max:
            sys.exit(f"{self.mount_point.name} has {count} transactions; expected "
                     f"{transaction_count_min} to {transaction_count_max}")
        self.run_program("pg_checksums", "--check")
        return count
