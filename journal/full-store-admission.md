# Admission books a full store

Admission sold a shard's capacity as if every map page were cached, and nothing for the scrubber. A full store has 0.75 map reads for a read, writes
0.2 to 0.6 leaves for a write, and scrubs 4,400 blocks a second at 8 TiB.

| Option | Result |
|---|---|
| Lower the capacity as the store fills | The reservations are sold by then |
| Book by the sizes of the volumes | Each creation would lower the capacity that the others have, and snapshots and overcommit grow a store anyway |
| Book by the device's size | Chosen. The node alone computes it. A large disk that stays empty sells less than it could |

`estimate_full_store_iops` takes the lowest of three bounds: the core with 4 µs for each miss, the device's time, and the write rate of flash.

## Flash needs more than the arithmetic

The worst p99 in µs of two premium volumes on simulated time, at 95% of all that three shards sell, with a node down and maps of four times the cache:

| Profile; capacity | 70% reads | 30% | 10% |
|---|---|---|---|
| `nvme`; 60,000 | 323 | 413 | 435 |
| `nvme`; 160,000 | 383 | 437 | 484 |
| `flash`; 24,400, as before | 613 | **1,258** | **2,299** |
| `flash`; 16,400, by the written blocks | 429 | 901 | **1,037** |
| `flash`; 14,000 | 410 | 804 | 929 |

A read that misses meets garbage collection twice, so the model has a fitted factor for that, and books 13,800. The simulation has no CPU time, so on `nvme`
it says nothing about the core, which [the real cluster](aged-cluster.md) does.

## The scrubber

It reserved a tenth of its rate, so a pass on a saturated shard took 56 days instead of 7. It now reserves all of it, up to 1/16 of the shard's reads, which covers 16 TiB on
`nvme`. It has one request outstanding, so it reads 16 blocks instead of 4 while it is behind. A slower disk still needs a longer `scrub_interval`.
