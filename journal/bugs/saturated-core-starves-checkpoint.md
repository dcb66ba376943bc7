# A saturated core starved the checkpoint

Test: `SaturatedCoreTest`. Found by a model that [traced the fan-in's tail](../where-the-time-goes.md#after). Commit b1c60a04
schedules checkpoints in the same way.

**Symptom.** At 300 clients, checkpoints got about 1% of a saturated core at every rate. The longest took 26 to 59 ms at 16,000
IOPS a core in five of six runs, and 1.4 to 2.9 s from 50,000 on. In simulation, the log then fills, and writes wait for up to 1.2 s.

**Cause.** The checkpoint is a bulk job, and runs only when it has waited longest. So it gets one step in each round of all
connections' send jobs, which takes milliseconds.

**Attempted fix.** While the store delays writes, its job goes first after 200 µs. The table has the simulated p99 of writes in ms, with
200 clients, a log of 4 MiB and 100 µs for each iteration of a shard.

| The job goes first | 150 IOPS a client | 220 |
|---|---|---|
| Never | 348 | 741 |
| Always, after 500 µs; after 200 µs | 13; 15 | 48; 86 |
| While the store delays writes, at once | 17 | 37 |
| **While the store delays writes, after 200 µs (chosen)** | 13 | 34 |

Without the condition, the p99 also rose by 9 to 37% in a load whose log never filled.

**The gain on real cores is not shown.** In three runs of `bench/fan-in --case limit` each, the longest checkpoint from 50,000 IOPS
a core on fell to 1.1 to 1.4 s. But without the fix the log was full only once, for 40 ms, so the guess that it causes the stalls
of 0.4 to 0.8 s is not confirmed. The host stole more CPU time in the runs with the fix, and their tails were no better: at 50,000,
the worst p99 was 85, 96 and 709 times the budget, against 3.3, 53 and 219.

**It was reverted.** `bench/main-job`, in three alternating runs with little stolen time, had these worst p99s in µs:

| | Without the fix | With it |
|---|---|---|
| Kernel UDP | 971, 1,155, 1,221 | 963, 1,028, 1,139 |
| AF_XDP on veth, without NIC cores | 1,892, 1,892, 2,056 | 2,507, 2,867, 8,028 |

On AF_XDP every run was worse, though the last also lost 2 s of CPU time to the host. The likely cause is that aggressors keep the store delaying writes, so
its steps pass conforming requests.

**Fix.** The job stays bulk, and after 200 µs passes only the other bulk jobs, so it takes no turn from conforming requests. The test passes with it.
The main job has [run with it](../aged-cluster.md), but not alternately without it, so the gain on real cores is still not shown.
