"""bench/roofline runs Keel and a peer, and compares them. No test judges a speed."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness import KEEL_BINARY

ROOFLINE = Path(__file__).resolve().parents[2] / "bench/roofline"


def test_keel_is_compared_with_a_peer(tmp_path):
    cpus = sorted(os.sched_getaffinity(0))[:4]  # Too few for pinning, so no thread spins.
    output = subprocess.check_output(
        [ROOFLINE, "--case=exports", "--peer=nbdkit", "--seconds=1", "--json",
         f"--keel={KEEL_BINARY}", f"--cpus={','.join(map(str, cpus))}"],
        env=os.environ | {"TMPDIR": str(tmp_path)})

    figures = {figure["name"]: figure for figure in json.loads(output)["figures"]}
    for operation in ("read", "write"):
        keel_iops = figures[f"{operation}: IOPS"]["value"]
        peer_iops = figures[f"{operation}: IOPS of nbdkit"]["value"]
        ratio = figures[f"{operation}: Keel / nbdkit"]
        assert keel_iops > 0
        assert ratio["value"] == pytest.approx(keel_iops / peer_iops)
        assert ratio["verdict"] == ("met" if keel_iops >= peer_iops else "MISSED")
