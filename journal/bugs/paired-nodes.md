# Placement paired the nodes, so one survivor took all load of a failed one

Fixed for new volumes. `RebuildSpreadTest.EveryNodeOfASmallCluster*` checks the pairs.

In `bench/failover`, the longest request took 270 to 755 ms at a kill or a pause and up to 2 s at the rejoin, and no resync ended within its phase.

## Wrong guesses
The suspects were the detection, the recovery limit and the transport. A trace of every failover, view change and slow request, and switches for each
suspect, ran on 32 AMD EPYC vCPUs with almost no steal time. Each row is one run, at 70% of its own peak.

| Variant | Offered kIOPS | Longest request, ms: kill; rejoin; pause; rejoin | The longest in the library | Resyncs that ended |
|---|---|---|---|---|
| As it was | 594; 552 | 738; 1,062; 1,706; 3,326, and 943; 2,097; 93; 514 | 84; 74 | 0; 1 |
| [Syncs in turn](resync-under-writes.md) | 660 | 461; 3,080; 1,377; 3,753 | 61 | 0 |
| And a congestion window of at least 128 KiB | 649 | 390; 1,088; 867; 2,060 | 57 | 0 |
| Syncs in turn, and no `busy` | 550 | 39; 72; 71; 24 | 70 | 2 |
| Both, and a learned timeout of at most 2 ms, with 3.7 s of steal time | 484 | 659; 1,358; 272; 484 | 339 | 0 |

No request waited over 72 ms for a view. The rest was the generator's backlog, which grew until the end of each phase, so some shard was saturated.
The fourth row made `busy` look guilty, but the fifth had none either.

## The cause
The worst volumes of a run nearly always had their replicas on the same two nodes, and a resync moved only about 4,400 blocks a second, which is the reservation of *one* source.
In a cluster of four nodes, all 68 volumes were on nodes 0 and 2, or on 1 and 3.

Each replica goes to the least utilized store, and ties are random. The benchmark used to set one capacity for all shards, so there were ties. Calibrated
capacities can differ slightly, and then the stores take equal volumes in a fixed order, which forms the same pairs in every round. A node's partner then
takes all its reads: at 70% reads, 1.5 times its own load, and so 108% of its peak. Only clusters of more than 128 stores avoided repeated pairs.

## The fix
A store that shares more stripes with the partner than the mean counts as fuller. With 105 volumes on six nodes whose capacities differ by up to 0.5%:

| It counts as up to | Stripes of each pair; the mean is 7 |
|---|---|
| One further replica | 1 to 13. The last pair of a round has no choice, and the earlier ones rotate in step |
| **1.5 further replicas (chosen)**, or 2 | 5 to 9, and the stores' replicas stay within one of the mean |

Ranking the shared stripes before the utilization, as in a large cluster, was not built. All pairs of a small cluster share stripes, so that would ignore the stores' sizes.

One later quiet run of `bench/failover`, at 3dfc4e2c, had a longest request of 14 ms at the kill, **140 ms** at the pause and **175 ms** at the partition, and 31 to 40 ms at the rejoins. It includes
the other changes since, so it does not give this one's gain by itself.
