"""Runs a daemon with systemd's descriptor store, on a machine that need not have systemd."""

import contextlib
import fcntl
import os
import select
import signal
import socket
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

FIRST_DESCRIPTOR = 3
START_TIMEOUT_SECONDS = 180


class Service:
    """Implements the part of sd_notify(3) and sd_listen_fds(3) that the agent uses."""

    def __init__(self, command: Sequence[str | Path], log_path: Path,
                 notification_socket: socket.socket):
        self.command = command
        self.log_path = log_path
        self.notification_socket = notification_socket
        self.descriptors: dict[str, int] = {}
        self.pid: int | None = None

    def start_process(self) -> None:
        """Returns when the daemon is ready."""
        count = len(self.descriptors)
        copies = [fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, FIRST_DESCRIPTOR + count)
                  for descriptor in self.descriptors.values()]
        self.pid = os.posix_spawnp(
            "sh", ["sh", "-c", 'LISTEN_PID=$$ exec "$@"', "sh", *map(str, self.command)],
            os.environ | {"NOTIFY_SOCKET": self.notification_socket.getsockname(),
                          "LISTEN_FDNAMES": ":".join(self.descriptors)}
            | ({"LISTEN_FDS": str(count)} if count else {}),
            file_actions=[
                (os.POSIX_SPAWN_OPEN, 2, self.log_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT,
                 0o600),
                *((os.POSIX_SPAWN_DUP2, copy, FIRST_DESCRIPTOR + index)
                  for index, copy in enumerate(copies))])
        for copy in copies:
            os.close(copy)
        while "READY" not in self.receive_notification():
            pass

    def stop_process(self, signal_number: int) -> None:
        """Keeps the stored descriptors, as a restart does."""
        if self.pid is not None:
            os.kill(self.pid, signal_number)
            os.waitpid(self.pid, 0)
            self.pid = None
        self.receive_pending_notifications()

    def has_saved_sessions(self) -> bool:
        """Returns whether the agent has saved a session of each export. All must be vhost-user."""
        self.receive_pending_notifications()
        descriptors = list(self.descriptors.values())
        return len(select.select(descriptors, [], [], 0)[0]) == len(descriptors)

    def receive_pending_notifications(self) -> None:
        """The daemon blocks if net.unix.max_dgram_qlen notifications are pending."""
        while select.select([self.notification_socket], [], [], 0)[0]:
            self.receive_notification()

    def receive_notification(self) -> dict[str, str]:
        message, descriptors, _, _ = socket.recv_fds(self.notification_socket, 4096, 1)
        fields = dict(line.split("=", 1) for line in message.decode().splitlines())
        if "FDSTOREREMOVE" in fields and fields["FDNAME"] in self.descriptors:
            os.close(self.descriptors.pop(fields["FDNAME"]))
        if "FDSTORE" in fields:
            os.set_inheritable(descriptors[0], False)
            self.descriptors[fields["FDNAME"]] = descriptors[0]
        return fields


@contextlib.contextmanager
def run_service(command: Sequence[str | Path], log_path: Path) -> Iterator[Service]:
    with (tempfile.TemporaryDirectory(dir="/tmp") as directory,
          socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notification_socket):
        notification_socket.bind(f"{directory}/notify")
        notification_socket.settimeout(START_TIMEOUT_SECONDS)
        service = Service(command, log_path, notification_socket)
        try:
            service.start_process()
            yield service
        finally:
            service.stop_process(signal.SIGTERM)
            for descriptor in service.descriptors.values():
                os.close(descriptor)
