"""The evidence that check_hosts.py orders the histories of two hosts correctly."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "faults"))

from check_history import check_history  # noqa: E402
from check_hosts import SecondClock, merge_histories  # noqa: E402

NETWORK_DELAY_SECONDS = 0.001
TAKEOVER = "100 attaching 1; 100.01 attached 1"


@pytest.mark.parametrize("offset_seconds", [-0.05, 0.05])
@pytest.mark.parametrize("first_holder", [0, 1])
@pytest.mark.parametrize("holder_events, other_events, expected_promise", [
    pytest.param("100.005 send a 0 write 0 1; 100.02 ok a", TAKEOVER, None, id="concurrent_write"),
    pytest.param("100.015 send a 0 write 0 1; 100.02 ok a", TAKEOVER, "FENCING", id="stale_write"),
    pytest.param("102.015 send r 0 read 0 1; 102.02 ok r zeros*1",
                 f"{TAKEOVER}; 102 send a 0 write 0 1; 102.01 ok a", "LATEST_READ",
                 id="stale_read"),
    pytest.param("100 send a 0 write 0 1; 102 ok a", "101 start", None, id="other_host_restarts"),
])
def test_merged_history_is_independent_of_the_clock_offset(
        tmp_path, offset_seconds, first_holder, holder_events, other_events, expected_promise):
    directories = [tmp_path / "first", tmp_path / "second"]
    offsets = [0, offset_seconds]
    volume = f"moving-{first_holder}"
    for host, directory in enumerate(directories):
        directory.mkdir()
        (directory / "heartbeats.log").write_text(
            f"{100 + NETWORK_DELAY_SECONDS + offsets[host]} {100 + offsets[1 - host]}\n")
        events = holder_events if host == first_holder else other_events
        (directory / f"{volume}.writer.history").write_text("".join(
            f"{float(seconds) + offsets[host]} {text}\n"
            for seconds, text in (event.split(maxsplit=1) for event in events.split(";"))))
    result = check_history(merge_histories(directories, volume, SecondClock(directories)))
    assert result.get("violation", {}).get("promise") == expected_promise
