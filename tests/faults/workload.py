"""Runs a recorder and a checker for each volume."""

import collections
import contextlib
import json
import select
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import TIMEOUT_SECONDS

SCRIPT_DIRECTORY = Path(__file__).parent


def start_child(*arguments, **options):
    return subprocess.Popen(["setpriv", "--pdeathsig=KILL", *map(str, arguments)],
                            stdout=subprocess.PIPE, text=True, **options)


class RecordedVolume:
    """The checker follows the history as it grows, so a violation ends a long run at once."""

    def __init__(self, name, uris, history_path, recorder_flags):
        self.name = name
        self.holder = 0
        self.command_lock = threading.Lock()
        history_path.touch()
        self.recorder = start_child(
            sys.executable, SCRIPT_DIRECTORY / "record_history.py", f"--history={history_path}",
            *recorder_flags, *uris, stdin=subprocess.PIPE, bufsize=1)
        self.tail = start_child(
            "tail", "-f", "-n", "+1", f"--pid={self.recorder.pid}", history_path)
        self.checker = start_child(
            sys.executable, SCRIPT_DIRECTORY / "check_history.py", "-", stdin=self.tail.stdout)

    def check_is_alive(self):
        assert self.checker.poll() is None, f"the history of {self.name} has a violation"
        assert self.recorder.poll() is None, f"the recorder of {self.name} has failed"

    def stop_recorder(self):
        self.recorder.stdin.close()
        assert self.recorder.wait() == 0, f"the recorder of {self.name} has failed"

    def finish(self):
        """Returns the checker's result. Kills the recorder unless it has stopped."""
        self.recorder.kill()
        self.recorder.wait()
        result, _ = self.checker.communicate()
        self.tail.kill()
        self.tail.wait()
        return json.loads(result)


def run_recorder_command(volumes, command):
    """Returns when every volume's recorder has finished `command`. Thread-safe."""
    with contextlib.ExitStack() as stack:
        for volume in volumes:
            stack.enter_context(volume.command_lock)
            volume.recorder.stdin.write(f"{command}\n")
        wait_for_recorders(volumes, command)


def wait_for_recorders(volumes, command):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for volume in volumes:
        while not select.select([volume.recorder.stdout], [], [], 1)[0]:
            volume.check_is_alive()
            assert time.monotonic() < deadline, f"no progress: {command} on {volume.name} timed out"
        volume.recorder.stdout.readline()
        volume.check_is_alive()


def finish_volumes(volumes):
    """Returns the statistics of all histories together, and a list of their violations."""
    totals = collections.Counter()
    violations = []
    for volume in volumes:
        result = volume.finish()
        if violation := result.pop("violation", None):
            violations.append(violation | {"message": f"{volume.name}, {violation['message']}"})
        for name, value in result.items():
            totals[name] = value + totals[name] if name.endswith("count") \
                else max(value, totals[name])
    return dict(totals), violations
