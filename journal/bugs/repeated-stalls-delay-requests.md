# Repeated stalls of a node delayed requests by 40 ms

Fixed for stalls that are about 100 ms apart or more. `bench/slow-machines` had requests of 41 to 68 ms beside a stalling node, although
`SlowMachineTest` allowed only 10 with the same stalls of up to 1 s. Shorter stalls, and so more of them, reproduced it on simulated time.

## Causes
Each row adds to the previous one. The figures are the longest request of ten clients, in three seeds with stalls and pauses of up to 100 ms.

| Cause | Change | Longest request, ms |
|---|---|---|
| | | 46 to 60 |
| The returns of bypasses used up the hedge budget, so a write waited for the failure timeout | A shard that has been late for 12 timeouts is bypassed without the budget | 66 to 89 |
| The probes of each stall counted as excess, which [doubles the timeout](probe-storm.md). Also, the answers to old probes stayed the round trip of an idle connection, up to 53 ms | A quick answer lowers that count, and one probe after a stall measures the round trip again | 42 to 43 |
| Reads were not hedged without the budget either | The same exception | Below 10 |

The second row was worse than the first because it also waits for timeouts, which were long. With stalls of up to 300 ms, the longest request fell from 145 ms to below 10.

Two further waits concern a replica that stalls while it returns from a failover. `StalledRejoinTest` has one test for each:

| A write waited for | Before, ms | Change |
|---|---|---|
| The credit of the forwards, which paces the volume | 25 | A conforming write abandons that sync |
| The view with the returning replica | 42 | The holder returns to the previous quorum |

## Failed attempts
- **Only the probes of a path with a queue or losses count as excess.** `ProbeStormTest.OnsetOfJitter*` then had 105,000 probes for 6,600 requests, and a p99 of 1.1 s,
  because the storm itself hides the queue. It also gained little, since a stall looks like both.
- **A separate timeout for probes** was not built. In traces of `bench/failover`, the timeouts at a failover were 0.3 to 5 ms, far below
  [their bound](backlog-slows-failover.md), and no request waited over 72 ms for a view.
- **Forwards with the priority of their write.** They are bulk work, and the view of a rejoin follows them. Beside saturated shards on simulated time, the longest
  premium write of three rejoins took 11, 15 and 13 ms with that priority, and 9, 17 and 12 without. It was undone.

## What remains
`bench/slow-nodes --fan-in` misses its targets of 3 ms for a read and 10 ms for a write. The first guess was wrong: with 300 active connections, a shard's timeout is 2 ms,
so the budget's exception begins only after 24 ms. An earlier exception gained nothing. Each row is one run of `--case kill --case cut-input --case pause` on a quiet 32-core machine, in this order.

| Variant | Longest read / write, ms: kill | cut-input | pause | Worst 1 s write p99 ÷ budget | Failovers |
|---|---|---|---|---|---|
| A: the exception begins after at most 4 ms on short paths | 4.9 / 68.8 | 26.8 / 21.4 | 65 / 97 | 1.23, 2.78, 1.39 | 616, 60, 54 |
| Unchanged | 4.5 / 40.4 | 10.8 / 42.3 | 92 / 122 | 1.13, 2.78, 2.78 | 616, 62, 58 |
| B: A, and a bypass then ignores whether other members are late or delay the writes | 26.8 / 68.8 | 27.7 / 68.6 | 73 / 195 | 1.02, 2.78, 1.49 | 616, 60, 64 |
| A | 26.8 / 15.0 | 3.0 / 68.9 | 53 / 142 | 1.13, 1.02, 1.18 | 616, 55, 60 |
| B | 26.8 / 61.4 | 11.3 / 25.6 | 43 / 85 | 1.13, 2.78, 1.44 | 616, 63, 61 |

An earlier run of the unchanged code had 28 / 69, 27 / 68 and 65 / 326. The worst read p99 was 0.39 to 0.51 budgets in the table's runs.
With A, one run of `bench/fan-in --case booked` had no storm, and 0.28 budgets around the kill. Neither variant was kept.

The likely cause is the learned timeout. No trace has confirmed it, but 26.8 and 68.8 ms recur with different seeds, and both fit a timeout T of 21.1 ms.
That is a minimum of 1.1 ms plus [`kLearnedDelayMax`](backlog-slows-failover.md). A hedge waits for T and for the grace time of T/4, which is 26.4 ms.
A bypass waits for two further rounds of `FailureDetector`, so for 3.25 T, which is 68.6 ms. One such connection among the 300 clients would set the maximum.

A `kLearnedDelayMax` of 2 ms on short paths was not benchmarked, because three tests fail with it:

| Test | Result |
|---|---|
| `DeliveryTest.ProbesStayRareWhateverTheServiceTime` | 990 probes, where 49 are allowed |
| `SaturatedShardTest.ShallowQueuesGetTheirReservations` | 0.77 of a reservation, and a premium write p99 of 12.5 ms |
| `CongestedNetworkTest.RequestsAndEpochChecksSharePackets` | 856 packets, where 851 are allowed |

The next step is to trace the timeout of the slowest request's connection. If it is at that bound, the separate timeout for probes and rounds has a reason after all.

With stalls and pauses of up to 20 ms, which is about 50 stalls a second, the longest request is 19 ms and a light volume's p99 up to 14. It was 32 and 16.
