# Windows against a link's queue cut two reservations

Scripts: `bulk_tenants_starve_recovery` and `startup_window_cuts_skewed_reservation`. Found by a model that tested
[the startup windows](imports-fill-link-at-start.md), which caused both.

**Symptom.** Six imports filled a gigabit link. Recovery then got 0.6% of a shard instead of 5%. A volume with 8 stripes
whose writes of 64 KiB went to one of them got 3,200 blocks/s of its reserved 8,000.

**Cause.** Each import always keeps a request in the link's queue, so every `StartupWindow` stays at its minimum. That of
recovery was two blocks. That of a channel carried only the stripe's share of the reservation, which assumes an even load.

**Fix.** `PullPacer`'s window carries 1.5 times the budget's reservation at the average latency of its pulls, since whole
pulls may leave a third of it empty. For conforming requests, a channel's window carries twice the whole reservation.
The volume's arrival curve bounds their sum over all stripes.

| On that link | Before | Now |
|---|---|---|
| Recovery, share of the shard | 0.6% | 12% (one run) |
| One stripe, blocks/s of 7,600 offered | 3,150 to 3,500 | 7,500 to 7,600 in five runs, and 5,700 to 7,100 in three |

In those three, on an overloaded machine, an even load also got only 5,200 to 5,800. After a stall, fio exceeds the reservation to catch up,
so its requests were bulk; see below.

**Rejected.** Pulls at the reserved rate whatever the window: on a link that is slower than the reservation, 8 MiB would
enter its queue again. The window therefore counts at most 20 ms of latency. The whole reservation for bulk requests
too: an import with 32 stripes would start with 64 times its reservation.

**Cost.** On a link whose spare rate is below 1.5 times recovery's reservation, recovery keeps up to 30 ms of that
reservation in the queue.

**Tests.** `SaturatedLinkTest.RecoveryGetsItsReservationBesideImportsOnAGigabitLink` and
`OneStripeCarriesTheReservationBesideImportsOnAGigabitLink`. The first passed without the fix at first, when the node
returned to a link that was already full. Its sync now starts before the imports.

## Bulk volumes, and long queues

That fix left two cases, which a model then reproduced on simulated time. The first was wider than its description: *any*
volume above its reservation lost it, not only one that had stalled.

| Beside imports on a gigabit link, blocks in the worst second | Reserved | Before | Now |
|---|---|---|---|
| Writes of 64 KiB at 95% of the reservation, after a stall of 0.5 s | 8,000 | 1,408 | 8,112 |
| 2,048 requests of 4 KiB outstanding | 8,000 | 233 | 8,406 |
| 256 writes of 64 KiB outstanding, all to one stripe | 8,000 | 2,544 | 8,384 |
| Recovery, behind 24 imports | 1,500 | 460 | 1,876 |

**Causes.** The windows spared only conforming requests, and a volume above its reservation has none. Recovery's window
counted at most 20 ms of latency, because it could not tell the queue of others from its own.

**Fix.** `ReservationMeter` measures what a volume issues. A slice that the reservation covers passes the `CongestionWindow`,
and gets the channel's window for the whole reservation. That gives a volume no more than it would get by offering less.

A pull that is alone in the network measures the queue of others. Recovery's window counts up to 20 ms more than the
lower of the last two such latencies. When a pull takes longer, the pacer lets all pulls finish and measures again, at most
once in eight latencies.

**Failed attempts.** The meter alone gave the one stripe 6,944 blocks, because the credit window of 128 blocks was full in
a round trip of 18 ms. [Smaller slices](imports-fill-link-at-start.md#a-gigabit-link) shortened that queue.

**Cost.** Reservations that together exceed a link now fill its queue also when their volumes are bulk; admission does not
know the link. On a link of 20 MB/s whose spare rate is at or below recovery's reservation, a reader's p99 during a rejoin
was 52 to 345 ms, and is 90 to 440 ms.

**What remains.** A stripe and a sync each have at most 128 blocks in flight. Behind a queue of 180 ms, two syncs got 1,018
blocks a second, whatever the reservation. `SaturatedLinkTest.RecoveryGetsALargeReservationBehindTheQueueOfManyImports` is
expected to fail: beside 24 imports, recovery gets 2,217 of 3,000 blocks a second.

**Tests.** `SaturatedLinkTest.VolumeGetsItsReservationAfterAStallBesideImports`, `DeepQueue*` and
`RecoveryGetsItsReservationBehindTheQueueOfManyImports`.
