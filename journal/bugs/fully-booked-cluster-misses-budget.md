# Admission sold more than a core serves within the budgets

Script: `fully_booked_cluster_misses_budget`, found by a model that tested isolation.

## How it showed

300 volumes with a client each used 95% of their reservations, on four single-core nodes, without an aggressor. Each of
five runs had four phases: 70% reads, 30% reads, a node's kill, and that node down.

| Booked IOPS | Phases over budget, of 20 | Worst p99 ÷ budget |
|---|---|---|
| 198,000 | 16 | 251 |
| 150,000 | 7 | 2.7 |
| 120,000 | 5 | 3.5 |
| 90,000 | 0 | 0.13 |

## Cause

A core's capacity was at most 160,000 IOPS, or 6.7 µs a request. That holds when requests share packets. With hundreds
of clients each arrives alone, and takes [13 to 15 µs](../lone-requests.md).

## Fix

The first bound was 72,000, with which four cores admit 89,600 IOPS: the highest level of the table without a miss. The
scheduler's cost model is unchanged, so the capacity above the reservations is still shared by weight.

Then [a second member began to confirm every read](paused-machines-read-old-data.md), and the script failed in three
of three runs on steady CPUs. With all nodes up the p99 stayed below half of the budget. With a node down it was 0.3 to
3.2 budgets. At 30% reads, a request now reaches 2 shards instead of 1.7, so each of the three cores got 56,000 a second
instead of 47,600. The bound is now 60,000, which sells 74,700 IOPS and restores that rate.

With it, the script's worst phase with a node down had 0.17 to 0.68 budgets in three runs, and every reservation held. One of
them failed all the same, with 1.8 and 3.9 budgets while all nodes were up. The host withheld 9 s of CPU time in that run, but
also 11 s in one that passed.

With [one transport](../one-transport.md), **the script fails again**. It booked 66,470 IOPS, and the lowest second had 1.77 times the reservation. Its
latency half then ran alternately with e247a679, which has the previous transport. The machine ran nothing else, and a run used 650 to 870 s of CPU time.

| Worst p99 ÷ budget | 70% reads | 30% | Kill | Node down | Longest request, ms | Steal time, s |
|---|---|---|---|---|---|---|
| e247a679 | 0.19 | 0.26 | **2.9** | 0.29 | 20 | 7.8 |
| | 0.29 | 0.28 | **1.04** | **4.6** | 27 | 12.9 |
| | 0.51 | 0.33 | 0.18 | 0.34 | 6.4 | 11.3 |
| One transport: the whole script | 0.12 | 0.12 | **60** | **18** | | 3.5, for both halves |
| One transport | 0.43 | **19** | **1.4** | 0.44 | 123 | 10.2 |
| | **15** | 0.30 | **44** | **20** | 209 | 12.6 |
| | **1.5** | 0.17 | **23** | 0.22 | 143 | 3.4 |

So the previous transport misses too under such steal time, but the new one's stalls are several times as long, also with all nodes up. Those have no `busy` and no
failover, and the generator's p99 lateness is below 0.12 ms. The cause is not known.

A bound that follows the number of connections was considered. Admission precedes the attach, so it cannot know them.

Stores that are booked above the new bound keep their members. The rebalancer moves a member only to a store with room,
so it stays idle if all are overbooked.

## Cost

A core sells 18,700 reserved IOPS instead of 49,800. One volume's reservation must fit one shard, so its maximum falls
likewise. Recovery gets a percentage of the capacity, so by default it copies at most 59 MiB/s a shard instead of 156.
The benchmarks keep their loads with `capacity_iops_min = 160000`.

## Tests

`test_four_cores_sell_only_what_keeps_the_budgets_with_hundreds_of_clients`,
`ShardResourcesTest.OnlyAConfiguredCapacityExceedsTheLimitOfACore` and
`RebalancerTest.NothingMovesWhenEveryStoreBecomesOverbooked`. Only `bench/fan-in --default-capacity` measures the latency.
