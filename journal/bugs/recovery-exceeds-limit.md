# A resync exceeded the recovery limit

Stated as a limit by the models that developed recovery. Fixed, except for forwarded writes that alone nearly fill the limit.

On simulated time, a stale replica's shard has a limit of 1,000 blocks a second and a reservation of 250.

| Case | Busiest second before | After |
|---|---|---|
| The volume is idle | 1,024 | 992 |
| It writes 500 blocks a second | About 1,500 | 1,013 |
| It writes 1,000 | 2,023 | 1,304 |

**Causes.** The flow was paced *at* the limit, although a second can also hold 15 ms of credit and one transfer. And the writes that
the holder forwards to the stale replica counted only against their volume.

**Fix.** The rate leaves room for both. Forwarded blocks count against the limit, so the sync yields to them, down to its reservation.

**Cost.** A resync is up to 2% slower. Beside heavy writes of its volume it runs at its reservation, a fifth of the default limit,
even on an idle shard.

**What no fix can remove.** Three promises conflict: the volume's reservation, recovery's reservation and the limit. The replica catches
up only if it receives the volume's new writes faster than they are made, as forwarded writes or in later passes. So a volume whose
reserved writes to a stripe exceed the limit either misses its reservation, or never has two copies again. Those writes are booked by admission
and scheduled in their volume's class, as on a clean stripe, so no neighbor pays for them. Likewise a limit that equals the reservation leaves no rate
that meets both in every second; the reservation wins, and a second can have 4% more.

**Failed attempt.** A forwarded write *above* its volume's reservation paused that volume until the limit had room. The test's busiest
second fell to 996 blocks, since its volume has no reservation. But the price is the volume's speed during each resync, and reserved
writes still exceed the limit. With 64 writes outstanding, 2 s after the node's return:

| Volume's reservation | Recovery's reservation and limit | Writes a second, and their p99 | With the pauses | Blocks a second at the stale replica, with the pauses |
|---|---|---|---|---|
| 250 | 500; 2,500 | 52,000; 2 ms | 807; 190 ms | 2,448 |
| 5,000 | 500; 2,500 | 53,000; 2 ms | 5,209; 33 ms | **4,109** |
| 250 | 500; 500 | 43,000; 2 ms | 362; 509 ms | **754** |

It was undone.

**Tests.** `RecoveryLimitTest.SyncStaysWithinTheLimit` and `SyncYieldsToForwardedWrites`. `ForwardedWritesCountAgainstTheLimit`, the last row, is an
expected failure.
