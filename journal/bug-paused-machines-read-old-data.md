# Two machines that paused together read old data

Admitted in [read-lease.md](read-lease.md), and shown by a model with the simulator. The change also removes the cause of
`local_replica_never_takes_reads`, found by a model that tested isolation.

**How it showed.** The virtual machines of a holder and of a replica were paused with their clocks, and cut off during a forced attach. The
holder then read the old data of a block that its successor had overwritten. The guard for *one* such machine had a bug of its own: the
replica on the holder's machine got no reads, even if the other one's disk was 20 times slower.

**Cause.** The read lease measured time on those two clocks.

**Fix.** A read completes only once two members have answered a request that followed its submission. `ReadConfirmer` numbers the reads, so
no clock is involved. The read lease, the shard times in the frames, `boot_id` and the 2 s wait of a takeover are deleted.

| Choice | Reason |
|---|---|
| The epoch check travels beside the read | A lone read takes no extra round trip |
| It is a read of no blocks, without `settled_through` | A renewal cannot wait for a batch, and would add a record to the member's log |
| Any stripe confirms the whole volume's reads | A burst needs two checks, and not one for each stripe |
| Several reads get two checks, not one | Otherwise all would wait for the media of the one whose reply counts |
| Bulk reads share the next checks while some are in flight | Deep queues need only a few |
| After a round trip and 150 µs, every member is asked | A stalled member delays a read by that, and needs no failure detection |
| Shards charge a check to the volume's weight | Admission books at least 0.75 of a read at each replica, which has half the reads and half the checks |

An answered read can be resubmitted under the attachment's next lease, so a listing now joins the block status only at its completion.

Two first attempts failed existing tests. A hedged read waited for the 150 µs too, so a hedge now also checks the witness. And checks kept
resampling the backlog of a saturated replica, which then got more reads, so a lone bulk read's check goes to the witness in that case.
Doing that for conforming reads too lengthened their waits on slow shards.

**Cost.** A lone read takes four packets instead of two. Both commits ran alternately three times on a 32-vCPU AMD EPYC guest, with phases of
5 s (databases) and 3 s (few clients). Only in the first pair did the host leave the guest its CPUs: they waited 4 and 11 s, against 222 to
474 s later. So the table has **one run** of each, and the later runs of both commits missed most targets.

| Command | Figure | Before | After |
|---|---|---|---|
| `bench/fan-in --case steps --default-capacity` | Worst p99 ÷ budget, fully booked | 0.11 | 0.13 |
| `--case backlog` | Lowest second ÷ reservation; with a node down | 2.1; 1.5 | 2.4; 2.0 |
| | Peak at 70% reads, kIOPS | 447 | 313 |
| `bench/main-job` | Worst p99 of the databases, µs; the budget is 1,000 | 766 | **2,277** |
| | kIOPS per storage core | 99 | 64 |
| The same with `main-job.toml` | Worst p99, µs; with a kill | 317; 293 | 338; 338 |
| | kIOPS per storage core | 94 | 75 |
| | Longest request with a kill, ms | 6.5 | 22.9 |

The default capacity keeps its budgets and reservations. The databases of the main job, which book over twice that, **miss theirs**: the
other two runs had 1,171 and 7,832 µs, against 717 and 8,847 before. No profile has shown whether the shards or the client cores limit
them, and the one long request around the kill is unexplained.

`SlowShardWaitTest.VolumeWithinItsReservationWaitsBriefly` now waits 58 ms against its limit of 50, and is an expected failure. It had passed by
chance: at nine rates within 2.5% of its own, the longest wait was 42 to 94 ms with the checks turned off, and 36 to 64 ms with them.

A takeover's first write is 2 s sooner. That restores the 8 s in which a migration's source continues after the destination's failure.

**Tests.** `SharedClockTest`, `ReadLeaseTest`, `MigrationTest.SourceWritesWithinEightSecondsOfTheFailureOfTheDestination`, and the mutations
of `read_lease.toml`.
