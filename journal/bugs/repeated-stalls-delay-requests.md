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
With 300 active connections, a shard's timeout is 2 ms, so the budget's exception begins only after 24 ms. That is probably too late for `bench/slow-nodes --fan-in`, whose reads took
39 to 106 ms before these changes. A fixed 4 ms on short paths is the next thing to measure, beside `ProbeStormTest`.

With stalls and pauses of up to 20 ms, which is about 50 stalls a second, the longest request is 19 ms and a light volume's p99 up to 14. It was 32 and 16.
