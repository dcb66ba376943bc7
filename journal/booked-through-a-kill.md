# A fully booked cluster through a kill

**Problem.** At [the default capacity of kernel UDP](admission-by-back-end.md), the three seconds around a kill had a p99 of 7.3, 0.53, 0.20 and 0.31 budgets in four runs.
Four more on a 32-vCPU Zen 3 guest all missed: 5.8, 20 with some steal time, and 4.5 and 39 at an MTU of 1,500 with losses. Afterwards, with the node down, they had 0.6 to 1.2.
So the steady load fits, and the transient does not. A p99 of three seconds tolerates 30 ms of late requests.

## The cause

A simulation has 260 clients, three nodes, and [the real CPU time](../tests/unit/data_plane/saturated_shard_test.cc) of each packet and request. It matched the real longest request of 24 to 52 ms.
These are the two survivors' sums in intervals of 4 ms. They can take in about 1,000 packets.

| ms after the kill | Before | 4 | 8 | 12 | 20 | 32 | 44 | 56 |
|---|---|---|---|---|---|---|---|---|
| Packets | 378 | 838 | 902 | 960 | 960 | 960 | 1,024 | 576 |
| Probes among them | 0 | 395 | 358 | 484 | 498 | 396 | 298 | 12 |
| Median latency, ms | 0.18 | 0.56 | 1.8 | 4.4 | 6.5 | 9.4 | 9.3 | 2.3 |

Each client's `FailureDetector` probes both survivors in every round. That exceeds their spare quarter, and after 8 ms their queue is longer than the timeout of 2 ms. Then they are late too.
Their own timeouts and rounds follow, no round has a quorum any more, and the dead node's verdict waits until the learned timeouts have caught up.

## Options

Two simulated runs each. The first figure is the late requests ÷ the arrival rate.

| | Late, ms | Longest request, ms | Probes | Late at a ninth more load | A silent node: late; longest |
|---|---|---|---|---|---|
| Before | 52 | 28, 36 | 6,300 | 62 | 112; 128, 145 |
| Sell a ninth less | 38 | 23, 25 | 5,000 | | |
| Sell a fifth less | 26 | 16, 17 | 3,900 | | |
| No rounds without a quorum in the first 10 ms | 42 | 31 | 5,000 | 51 | |
| A standing queue doubles the shard's minimum timeout | 35 | 23, 24 | 3,600 | 41 | |
| **It quadruples it (chosen)** | 13, 17 | 24 | 2,400 | 24 | 45; 66 |
| That, and no rounds without a quorum | 13, 17 | 24 | 2,400 | 25 | |
| Eight times | | | | | 38; 105, 138 |

The plan had been to lower the capacity. That would have cost a fifth of every core, and left no margin. The shard knows of its queue within 0.5 ms, and the answers to the
first round tell all clients. The rule needs 64 active connections and ends at 8 ms, so neither a few deep clients nor thousands detect a failure later.
[The switches](experiments/kill-variants.patch) have the other variants.

A node that goes silent without refusing TCP still costs 1.5 times the allowance in this model, in which each survivor takes over half of the failed node's load instead of a third.

## On real nodes

With the change, four kills on a quiet Zen 3 guest had 0.45, 0.26, 0.45 and 0.36 budgets, and longest requests of 25, 22, 32 and 57 ms. So the capacity stays.
That host was faster than the one of the four misses: with the node down, the busiest core was 76 to 79% busy instead of 92%. Three of the four first runs had passed without the change too.
**So only the simulation isolates its gain.** Alternating runs on a slow host would settle it.
