# Small writes waited behind their volume's throttled large write

Script: `small_writes_wait_behind_throttled_write`. Found by a model that tested isolation.

**How it showed.** A volume within its reservation sent small writes and two 2 MiB writes a second. Beside a neighbor's scattered bulk
writes, its small writes had a p99 of 40 to 60 ms against a budget of 2 ms.

**Cause.** Priority inversion. While a store has a write delay, the shard treats conforming large writes as bulk work, and pauses them for
up to 50 ms a piece. A member applies writes in order, so a small write became bulk work too, and waited for those pauses.

**Fix.** Priority inheritance. When a small conforming write arrives and all queued writes of its member conform, they get its priority. The
holder keeps only 128 KiB of large writes in flight for each stripe beside small requests, so the wait is short. Writes above the
reservation are never promoted.

Removing the throttle was rejected: the bursts of many volumes could then use up the space that is kept for small writes. Cancelling and
enqueueing the requests again would have counted them twice in the usage reports, so the scheduler has `raise_priority`.

**Cost.** The conforming large writes of a volume that also sends small ones escape the write delay, up to its reservation and burst.

**Test.** `SlowGrowthTest.SmallWritesKeepTheirBudgetBesideAThrottledLargeWriteOfTheirVolume`, which measured 75 ms before the fix. It also
checks that a large write alone remains throttled.

## The wait in the holder

Three quiet runs of the script still had a p99 of 0.23, 2.3 and 6.7 ms. The inheritance needs the small write at the shard, and it
could wait in the holder: behind pieces that had no credit or no room in the startup window, or for the pipeline's window. The
limit of 128 KiB does not hold for a large write that is 20 ms old, or that follows no small request. On simulated time, a
small write waited for up to 50 ms with one stripe, and 12 ms with two.

**Fix.** Behind a large conforming write, one small conforming write passes the queued large ones that it does not overlap, and may
exceed the credit. The pipeline's window has 32 more blocks for it. The longest wait is below 0.5 ms with 1 to 8 stripes.

**What remains.** A small write that overlaps a waiting piece must follow it.

**Tests.** `SlowGrowthTest.SmallWritesKeepTheirBudgetBesideAThrottledLargeWriteThatFillsTheWindows` and
`SmallWriteDoesNotPassAThrottledLargeWriteThatItOverlaps`.
