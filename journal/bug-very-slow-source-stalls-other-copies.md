# A very slow source still stalls a shard's other copies (open)

Script: `very_slow_source_stalls_other_copies`, found by a model that tested [the previous fix](bug-slow-source-stalls-other-copies.md).

**Symptom.** While the path from one source to a recovering shard passed 1 Mbit/s, its copy from a healthy source ran at 1 MiB/s or less, where
11.7 are reserved. At 3 Mbit/s that lasted 9 to 12 s, and at 6 Mbit/s 3 s. Release 37dcc9b passed in one run.

**Probable cause.** All sources share the pacer's window and its FIFO queue. The slow source's unanswered pulls occupy the window, and the healthy
source's pulls wait for them. Its replies are then too rare to show that this shard's link has no queue. The pacer alone shows the stall: 790 blocks
in 10 s, of 30,000 reserved.

**Not built.** The pacer could bound the share of the window that one source holds while others wait. It learns a pull's source only from the
reply, so that needs a queue and a count for each source, and a drain that does not wait for the slow one. That changes the pacing which protects
volumes on a shared link, and would need its measurements again.

**Test.** `PullPacerTest.VerySlowSourceLeavesTheReservationToAnother`, an expected failure.
