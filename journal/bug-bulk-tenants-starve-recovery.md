# Windows against a link's queue cut two reservations

Scripts: `bulk_tenants_starve_recovery` and `startup_window_cuts_skewed_reservation`. Found by a model that tested
[the startup windows](bug-imports-fill-link-at-start.md), which caused both.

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

In those three, on an overloaded machine, an even load also got only 5,200 to 5,800. The likely cause, which was not
confirmed: after a stall, fio exceeds the reservation to catch up, so its requests are bulk and wait for the `CongestionWindow`.

**Rejected.** Pulls at the reserved rate whatever the window: on a link that is slower than the reservation, 8 MiB would
enter its queue again. The window therefore counts at most 20 ms of latency. The whole reservation for bulk requests
too: an import with 32 stripes would start with 64 times its reservation.

**Cost.** On a link whose spare rate is below 1.5 times recovery's reservation, recovery keeps up to 30 ms of that
reservation in the queue. Behind a queue of more than 20 ms, it can still get less than its reservation.

**Tests.** `SaturatedLinkTest.RecoveryGetsItsReservationBesideImportsOnAGigabitLink` and
`OneStripeCarriesTheReservationBesideImportsOnAGigabitLink`. The first passed without the fix at first, when the node
returned to a link that was already full. Its sync now starts before the imports.
