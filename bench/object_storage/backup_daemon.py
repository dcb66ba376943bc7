"""Runs keel-backup for a development cluster."""

import contextlib
import json
import os
import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from object_storage.s3_server import START_TIMEOUT_SECONDS, S3Server

DEFAULT_SECRET = "0123456789abcdef" * 4


def format_settings(settings: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


@contextlib.contextmanager
def run_backup_daemon(keel: Path, cluster_directory: Path, server: S3Server, name: str = "backup",
                      secret: str = DEFAULT_SECRET, bucket_settings: dict[str, Any] | None = None,
                      **settings: Any) -> Iterator["subprocess.Popen[bytes]"]:
    """Yields once the controllers know the daemon. Its log is NAME/log in the cluster."""
    client_config_path = cluster_directory / "client.toml"
    client_config = tomllib.loads(client_config_path.read_text())
    directory = cluster_directory / name
    directory.mkdir(exist_ok=True)
    (directory / "backup.keys").write_text(secret + "\n")
    (directory / "backup.toml").write_text(
        format_settings({key: client_config[key] for key in ("controllers", "ca_file", "token")}
                        | {"name": name, "key_file": "backup.keys"} | settings)
        + "[bucket]\n"
        + format_settings({"url": server.bucket_url, "access_key_id": server.access_key_id,
                           "secret_access_key": server.secret_access_key}
                          | (bucket_settings or {})))

    def is_up() -> bool:
        status = json.loads(subprocess.check_output(
            [keel, "backup", "status", "--json"],
            env=os.environ | {"KEEL_CONFIG": str(client_config_path)}))
        return any(daemon["name"] == name and daemon["is_up"] for daemon in status["daemons"])

    with (directory / "log").open("a") as log, subprocess.Popen(
            [keel.with_name("keel-backup"), "--config", directory / "backup.toml"],
            stderr=log, start_new_session=True) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not is_up():
                if process.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"{name} did not start:\n{(directory / 'log').read_text()}")
                time.sleep(0.05)
            yield process
        finally:
            process.terminate()
