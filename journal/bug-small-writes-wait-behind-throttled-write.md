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
