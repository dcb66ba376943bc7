# Imports fill a link's queue before they have a congestion window

Found by the models that measured a saturated link, where a neighbor's read took 10 to 14 s. The start is fixed. A floor
of one request for each stripe or volume **remains open**.

## Cause

A `CongestionWindow` has no bound until a completion shows congestion, and loses it 20 s after the last one. So everything
that the credit windows allow entered the link's queue at once, and the four pings that confirm congestion each waited in
that queue.

## Fix

Each channel has a `StartupWindow`. It starts at one chunk, and grows by half in each round trip while it is full and its
connection's pings are timely. It halves in confirmed congestion, and returns to one chunk after 100 ms below half its
size. Requests with a p99 budget pass it, and it always carries twice the stripe's share of the reservation,
or [of all of it](bug-bulk-tenants-starve-recovery.md) for conforming requests.

It also covers large conforming requests, which the `CongestionWindow` exempts. Their permitted burst alone is 12 ms of the
test's link.

On simulated time, three imports with 16 MiB outstanding each start beside a reader whose budget is 5 ms:

| Link, MB/s | Reader's p99 in the first 0.5 s, before | Now | Seconds later, now |
|---|---|---|---|
| 1,250 | 7.3 ms | 1.2 ms | 1.3 ms |
| 500 | 21 ms | 2.8 ms | 3.3 ms |
| 500, and the imports read | 18 ms | 3.2 ms | 2.2 ms |
| 125 | 172 ms | **15 ms** | **13 ms** |
| 10 | 3.7 s | **0.29 s** | **0.28 s** |

## What failed

| Attempt | Result |
|---|---|
| A slow start of the volume's window | Not built. One stalled stripe would fill it and stop the others |
| Doubling in each round trip, and a request whenever the window has any room | Reads took 10 ms, because a ping's reply overtakes the data of its read |
| Shrinking at each late ping, as recovery does | Jitter shrank one volume's window, and it lost its weighted share |
| Growth only for a reply that finds the window full | Replies come in batches, so it grew by one block in a round trip |
| Growth by half, whatever the request's time in the shard | Behind a slow shard, the weights erred by 16% for a second. That time now adds up to 16 blocks for each reply |

## Cost

A volume above its reservation needs up to five round trips after a pause to fill a credit window, with a ping in each.
The accounting counts that wait as the client's queue. The imports' lasting rate is unchanged, at 98% of the link.

## What remains

One request of up to 64 KiB is always allowed: for each stripe at the start, and for each volume afterwards. Three imports
keep 3 ms of a gigabit link in its queue, which a read crosses twice. Twenty imports that start together on 10 Gbit/s
cause a p99 of 7 ms, and 2.6 ms afterwards. [Pauses between requests](isolation-on-disks.md#a-window-that-keeps-the-backlog-out-of-the-network)
cost imports nine tenths of the link. Cutting requests into smaller pieces, as recovery now does, was not tried.

## Tests

`SaturatedLinkTest.ReadsKeepTheirBudgetWhenImportsStart` and `WhenExportsStart`.
`ReadsKeepTheirBudgetBesideImportsOnAGigabitLink` is the expected failure. Tests that need a whole credit window in flight
without a reply set `EngineOptions::skips_startup_window`.
