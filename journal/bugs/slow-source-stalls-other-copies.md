# One slow source stalled a shard's other copies

Script: `slow_source_stalls_other_copies`, found by a model that tested the fixes of recovery's pacing. The regression was never released.

**Symptom.** A node resynced three volumes over a source's link of 15 or 40 Mbit/s, and one from a healthy source. That one ran at 0.7 to 6 MiB/s
instead of 18 to 28, and recovery got less than half of its reservation.

**Cause.** All sources share [the pacer's window](returning-node-under-load.md). The queue at the slow source's link shrank and drained it, and
pulls take turns in it. So the healthy source ran at a third of the slow one's rate.

**Fix.** While one source's replies find no queue, this shard's link has none. The other sources' delays then neither shrink nor drain the window.
The healthy source gave 17 to 22 MiB/s in six runs.

**Failed attempts.** Trusting a source for only 0.5 s after its reply was too short, because its next pull waits behind the slow ones. Only skipping the drains, while some reply was timely, left 0.6 to 18 MiB/s in four runs, because the window still shrank.

**Rejected.** With a window for each source, each would take the others' pulls for a foreign queue, and raise its floor.

**Cost.** Beside a healthy source, a slow one's link carries up to eight pulls of each sync, as in the releases. The trust lasts 2 s, so a queue
at this shard's link that starts just after the healthy copy has ended is noticed that much later. Slow pulls that take longer together [needed another fix](very-slow-source-stalls-other-copies.md).

**Test.** `PullPacerTest.SlowSourceLeavesTheReservationToAnother`.
