# Two machines that paused together read old data

Admitted in [read-lease.md](../read-lease.md), and shown by a model with the simulator. The change also removes the cause of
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

The default capacity keeps its budgets and reservations. The one long request around the kill is unexplained.

**The 2,277 µs did not repeat.** One binary with [four variants](../experiments/epoch-check-variants.patch) ran the databases three times each,
with the two phases of 70% reads only, of 4 s. The guest's CPUs waited 1 to 9 s in each round. The p99 is the worse of reads and writes beside the
aggressors.

| Variant | Worst p99, µs | kIOPS per storage core |
|---|---|---|
| No checks, which is unsafe | 717, 766, 1,122 | 101, 111, 119 |
| As described above (kept) | 831, 831, 774 | 99, 99, 112 |
| Writes confirm too, and deep bulk queues send no checks | 840, 741, 692 | 97, 105, 113 |
| A conforming burst also has only two checks in flight | 823, 831, 815 | 105, 115, 112 |

So the checks cost about 6% of the throughput and 60 to 110 µs, within the budget. The other variants' gains are within the spread. The first
figure probably came from the host: its generator was 204 µs late at the p99, against 35 to 48 here. But it was of an earlier state of the
change, and its phase of 30% reads was not repeated. With `--default-capacity`, which admits no aggressor, the last variant had 709, 1,335
and 635 µs; the second run had a stall of 5.9 ms.

`SlowShardWaitTest.VolumeWithinItsReservationWaitsBriefly` then waited 58 ms against its limit of 50, and was an expected failure until [a later fix](busy-within-reservation.md). It had passed by
chance: at nine rates within 2.5% of its own, the longest wait was 42 to 94 ms with the checks turned off, and 36 to 64 ms with them.

A takeover's first write is 2 s sooner. That restores the 8 s in which a migration's source continues after the destination's failure.

**Tests.** `SharedClockTest`, `EpochCheckTest`, `MigrationTest.SourceWritesWithinEightSecondsOfTheFailureOfTheDestination`, and the mutations
of `read_lease.toml`.
