# Reserved writes on flash broke a budget

Stated as a limit by the models that developed [the learned costs](../../docs/design/qos.md#learned-costs).

**Symptom.** On simulated time, two premium volumes reserved 86,000 IOPS of three `flash` shards, and sent 80% of that. The reader's p99
was 1.5 ms against a budget of 1 ms.

**Cause.** The calibration measures the peak write rate, at which garbage collection delays reads. A shard learns the rate that keeps
the budgets only from writes above reservations, and by then the reservations are sold.

**Fix.** Admission sells a quarter of a measured device's peak write rate, instead of three quarters of a disk's and all of the profile's.
The reader's p99 in µs, with 95% of the reservations in use, nearly all as writes:

| Reserved IOPS | 16 KiB writes | 4 KiB writes | 16 KiB, a node down | 4 KiB, a node down |
|---|---|---|---|---|
| 15,000 | 217 | 321 | 343 | 570 |
| **22,000, a quarter** | 348 | 561 | 587 | 872 |
| 30,000 | 536 | 777 | 789 | 1,369 |
| 45,000 | 819 | 1,403 | 1,437 | 2,523 |

A lone write also takes a log block, and the profile keeps 1 ms up to half of its peak.

**Rejected on paper.** Starting low and learning upward: a restart forgets the learned rate, and the store would be overbooked. A calibration that
provokes garbage collection: a real SSD needs minutes of writes for that, and a block device may not be written.

**Cost.** A shard that its disk's writes limit sells a third as much as before. The factor comes from the `flash` profile and was not checked on a real SSD.
A better device needs `capacity_iops`. Existing volumes stay.

**Tests.** `ReservedFlashWritesTest`, and `ShardResourcesTest.FlashIsSoldAtAQuarterOfItsPeakWriteRate`.
