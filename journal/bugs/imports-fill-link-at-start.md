# Imports fill a link's queue before they have a congestion window

Found by the models that measured a saturated link, where a neighbor's read took 10 to 14 s. Fixed, except for a floor
of one request for each stripe at the start, which **remains open**.

## Cause

A `CongestionWindow` has no bound until a completion shows congestion, and loses it 20 s after the last one. So everything
that the credit windows allow entered the link's queue at once, and the four pings that confirm congestion each waited in
that queue.

## Fix

Each channel has a `StartupWindow`. It starts at one chunk, and grows by half in each round trip while it is full and its
connection's pings are timely. It halves in confirmed congestion, and returns to one chunk after 100 ms below half its
size. Requests with a p99 budget pass it, and it always carries twice the stripe's share of the reservation,
or [of all of it](bulk-tenants-starve-recovery.md) for conforming requests.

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

## Two tests that the window had weakened

**`AccountingTest.NamesTheShardQueue`** had counted 11% of a wait at the shard as the client's queue. A window grew only with
replies, and a stripe's first reply waited 220 ms behind another stripe of its volume. Now a window that is full for 3.2 ms
without a reply grows by 16 blocks, if a fresh ping was answered in time. The test has its bound of 5% again, with the default
options. Trusting the last ping tripled the p99 at the start on a gigabit link, since that ping preceded the data. Trusting a
young unanswered ping doubled it, since each ping of the failure detection resets that age.

**`WeightedShareTest`** has its measurement of 1 s again, as an expected failure beside that of 5 s. Over 48 seeds it errs by
1 to 10%, and by 1 to 7% without the window. The scheduler's shares of the cost are not the cause: in its first second, the
second volume completes few writes and more reads, which cost less. Probably a read takes the credit of either replica while a
write waits for both. Leaving each channel's last credit to a waiting write gave 1 to 13%, and was undone.

## A gigabit link

One request of 64 KiB was always allowed, so three imports kept 3 ms of a gigabit link in its queue, which a read crosses
twice. The window also overshot. It grew during the four late pings that confirm congestion, and it took its own queue for
a long path, on which it grows eight times as fast.

Now the window does not grow behind a late ping on a short path, and for 200 ms afterwards only time in the shard speeds
its growth. If a window of under four slices spends over 2.2 ms in the network, the slices halve, down to 16 KiB.

| Imports on 125 MB/s | Reader's p99 after 2 s, before | Now | Their share of the link |
|---|---|---|---|
| 1 | 8.0 ms | 2.9 ms | 95% |
| 3 | 12.9 ms | 4.2 ms | 97% |
| 3 that read | 7.7 ms | 2.4 ms | 92%, was 97% |
| 6 | 17.6 ms | 4.0 ms | 97% |
| 12 | 29 ms | **7.9 ms** | 98% |

In one run each of `bench/slow-link --rate 1gbit`, the first on a quiet machine and the second on a loaded one, the victims' p99 beside
the imports fell from 21 to 3.3 ms, at 59 and 61 MiB/s in all. Beside deep queues at 70% reads it fell from 12 to **6.1 ms**, and the
total from 81 to 68 MiB/s. Without aggressors, the second run had 3.0 ms.

| Attempt that failed | Result |
|---|---|
| Only smaller slices | 9 ms for three imports. A wrong guess blamed the base round trips, which were right |
| Slices of half the window, on any link | On 10 Gbit/s, one import got nine times as much as another, probably because their base round trips, and so their targets, differ. A floor of 64 KiB hides that |
| Halving below two slices, and doubling at four | 3.3 to 5.1 ms for three imports over 17 seeds, against 3.1 to 3.7 |
| Eight times the constant growth, against that | Still four to six times as much |

## What remains

At the start, one request of up to 64 KiB is allowed for each stripe, until the holder has sent what it split before its
window shrank. On a gigabit link, three imports cause a p99 of 12 to 15 ms in their first half second, and twelve cause 50 ms
for a second. With 24, the queue stayed at 150 ms, probably because a delay of 2 s counts as the path's round trip. Twenty imports
that start together on 10 Gbit/s cause 7 ms. [Pauses between requests](../isolation-on-disks.md#a-window-that-keeps-the-backlog-out-of-the-network)
cost imports nine tenths of the link.

## Tests

`SaturatedLinkTest.ReadsKeepTheirBudgetWhenImportsStart`, `WhenExportsStart` and
`OnAGigabitLinkOnceTheImportsHaveCongestionWindows`.
`ReadsKeepTheirBudgetBesideImportsOnAGigabitLink` is the expected failure. Tests that need a whole credit window in flight
without a reply set `EngineOptions::skips_startup_window`.
