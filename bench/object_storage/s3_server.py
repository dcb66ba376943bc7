"""MinIO on loopback, with one bucket. scripts/install-packages installs it."""

import hashlib
import json
import os
import secrets
import shutil
import socket
import subprocess
import time
import urllib.parse
from pathlib import Path
from xml.etree import ElementTree

CONDA_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "keel/conda")
MINIO_PATH = shutil.which("minio", path=f"{CONDA_DIRECTORY}/minio-server/bin:{os.environ['PATH']}")
BUCKET_NAME = "backups"
START_TIMEOUT_SECONDS = 120


class S3Server:
    """Stops when its `with` block ends. It keeps its objects and its port across restarts."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.access_key_id = "keel"
        self.secret_access_key = secrets.token_hex(16) + "/+"
        # MinIO binds with SO_REUSEADDR, and this keeps other programs from taking the port.
        self.reservation = socket.socket()
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservation.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.reservation.getsockname()[1]}"
        self.bucket_url = f"http://{self.address}/{BUCKET_NAME}"

    def __enter__(self) -> "S3Server":
        self.directory.mkdir(exist_ok=True)
        self.start_server()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_server()
        self.reservation.close()

    def start_server(self) -> None:
        # Without MINIO_UPDATE=off, it would ask its vendor's server for a newer release.
        environment = {"MINIO_ROOT_USER": self.access_key_id, "HOME": str(self.directory),
                       "MINIO_ROOT_PASSWORD": self.secret_access_key, "MINIO_UPDATE": "off",
                       "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
        with (self.directory / "log").open("a") as log:
            self.process = subprocess.Popen(
                [MINIO_PATH or "minio", "server", "--address", self.address,
                 self.directory / "data"], env=environment, stdout=log, stderr=log,
                start_new_session=True)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while self.send_request("PUT", BUCKET_NAME, is_checked=False)[0] not in (200, 409):
            if self.process.poll() is not None or time.monotonic() > deadline:
                self.kill_server()
                raise RuntimeError(f"MinIO did not start:\n{(self.directory / 'log').read_text()}")
            time.sleep(0.1)

    def kill_server(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_curl_command(self, body_sha256: str) -> list[str]:
        return ["curl", "--silent", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3",
                "--user", f"{self.access_key_id}:{self.secret_access_key}",
                "--header", f"x-amz-content-sha256: {body_sha256}"]

    def send_request(self, method: str, target: str, body: bytes = b"",
                     is_checked: bool = True) -> tuple[int, bytes]:
        """Returns the HTTP status and the body. The query's parameters must be sorted."""
        output = subprocess.run(
            [*self.get_curl_command(hashlib.sha256(body).hexdigest()), "--request", method,
             *(["--data-binary", "@-"] if body else []), "--write-out", "%{http_code}",
             f"http://{self.address}/{target}"], input=body, capture_output=True).stdout
        status, content = int(output[-3:]), output[:-3]
        if is_checked and status // 100 != 2:
            raise RuntimeError(f"{method} {target} has the status {status}: {content!r}")
        return status, content

    def access_object(self, method: str, key: str, body: bytes = b"") -> bytes:
        return self.send_request(method, f"{BUCKET_NAME}/{key}", body)[1]

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        """Returns the sizes by key."""
        sizes: dict[str, int] = {}
        while True:
            query = urllib.parse.urlencode(
                {"list-type": 2, "prefix": prefix, "start-after": max(sizes, default="")})
            page = ElementTree.fromstring(self.send_request("GET", f"{BUCKET_NAME}?{query}")[1])
            sizes |= {entry.findtext("{*}Key", ""): int(entry.findtext("{*}Size", ""))
                      for entry in page.findall("{*}Contents")}
            if page.findtext("{*}IsTruncated") != "true":
                return sizes

    def set_quota(self, quota_bytes: int) -> None:
        """Zero removes the quota."""
        self.send_request("PUT", f"minio/admin/v3/set-bucket-quota?bucket={BUCKET_NAME}",
                          json.dumps({"quota": quota_bytes, "quotatype": "hard"}).encode())
