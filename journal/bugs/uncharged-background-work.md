# Background work that no volume is charged for

Listed as untested by the model that fixed [scattered trims](scattered-trims-fill-the-log.md). One of the four was a bug.

**The trims of a repair.** A repair of lost map pages stored each listed trim at once, outside the scheduler and the recovery budget. With a limit of
1,000 blocks a second, 2,000 trims and their gaps took 5 ms. That is the load with which [a resync stalled its neighbors](scattered-trims-fill-the-log.md).
The repair now shares the sync's code, in which each trim is paced and charged as one block. **Cost:** such a repair takes as long as a resync.
**Test:** `TrimRepairTest.EachTrimCountsAsABlockOfTheRecoveryBudget`.

**Garbage.** On simulated time, a store frees the map of a stripe of 24 GiB beside a premium volume at 6,400 IOPS. Its worst second, on `nvme` and `flash`:

| Cause | Read p99, µs; 155 before | Longest write, µs; 150 before |
|---|---|---|
| A member is deleted | 157 | 194 |
| A snapshot is deleted | 156 | 216 |
| A witness drops its delta | 157 | 194 |

A checkpoint loads six garbage pages at a time, and leaves the rest for later when the log fills. Nothing was changed. Simulated cores cost
no time, so this shows the device and the log, and not the CPU, which works in slices of 10 µs. **Test:** `ReclamationIsolationTest`.

A drop of only a *part* of each leaf would rewrite the map at 13,000 pages a second in one checkpoint, long enough to fill the log. It was built through the
store's interface, and kept the budget for 3 s. By reading, the protocol does not cause it: `delta_base` rises only in a clean view, to all that is settled.

**Moves and failover IOPS.** A lead from [the drain that overbooked a witness](drain-overbooks-witness.md), whose fix checks IOPS too. Drains, new nodes and slow
devices overbooked no store in about 80 random layouts that were full of reservations. They did not without that check either, so no test was kept. The rebalancer still
overbooks on purpose when it exchanges members in a fully booked cluster.
