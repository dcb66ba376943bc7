# A very slow source stalled a shard's other copies

Script: `very_slow_source_stalls_other_copies`, found by a model that tested [the previous fix](slow-source-stalls-other-copies.md).

**Symptom.** While the path from one source to a recovering shard passed 1 Mbit/s, its copy from a healthy source ran at 1 MiB/s or less, where
11.7 are reserved. At 3 Mbit/s that lasted 9 to 12 s, and at 6 Mbit/s 3 s. Release 37dcc9b has no window for pulls, and passed; the regression was never released.

**Cause.** All sources share the pacer's window and its FIFO queue. The slow source's unanswered pulls occupied the window, or a drain waited for
them, for up to 12 s. The healthy source's replies were then too rare to show that this shard's link has no queue. The pacer alone shows the stall:
790 blocks in 10 s, of 30,000 reserved.

**Fix.** While the oldest pull has had no reply for 50 ms, the first waiting pull of a source that has none in flight is sent, whatever the window or a
drain says. There is only one such extra pull at a time, and it obeys the rate, the pauses and the bound of 8 MiB. Its prompt replies then let the
window grow, through the previous fix. The healthy source gave at least 18 MiB/s in each second, against 0.0 to 0.9.

**Rejected, without a run.** Serving the source with the fewest pulls first does not end a drain, nor free a window that has shrunk below the slow
pulls. An extra pull for each source would put hundreds into a slow link at this shard. If the extra pull counted for a drain, two sources behind one
long queue could prolong the drain for ever.

**Cost.** A link whose queue already exceeds 50 ms carries at most 64 KiB more, and the base latency can include that one pull. Sixteen syncs
from slow sources can still take all 8 MiB, as in the releases.

**Test.** `PullPacerSourcesTest.VerySlowSourceLeavesTheReservationToAnother`, for three rates and four starts of the healthy copy.
