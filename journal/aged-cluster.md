# The main job on aged stores of 8 TiB

[Sparse volumes](large-maps.md) gave the cluster large maps, but no backlogs, bitmaps, fragmentation or scrubbing, and ended at 1 TiB.

## Design

`keel_aged` is `keel` with four symbols replaced by the linker, so the product has no mode that loses data. The benchmark creates the volumes, and restarts the
nodes. Each then generates a store with the same members and protocol state, in which every replica is full.

| Problem | Options | Chosen |
|---|---|---|
| A leaf holds the checksums of 256 blocks | Encrypting them takes over 250 µs for each map miss | An aged block ends its header with that header's CRC, so all have the same checksum |
| The client must check an aged block | With one content for all, a wrong address would pass | It names its offset. The cipher's wrapper turns only the expected one into zeros, which the verifier accepts only before a write. A block that the backlog has replaced names none |
| A run writes tens of GiB, and the device never learns what is free | Keep all of it | The wrapper runs AES but passes on plaintext, which the device keeps in 24 bytes |
| Backlogs take 60 million writes to reach their steady state | Write them | They are generated, as a journal |

## The main job

Four single-core nodes with 8,400 GiB each, on a quiet 32-vCPU Zen 3 guest; `nvme`, kernel UDP, `bench/main-job --data-gib 16384`. Runs with 5 GiB alternated with them.
No block was wrong, of 12 and 19 million.

| Before [the fix of the page faults](store-cache-misses.md#a-huge-pages-fault-takes-56-ms) | 8 TiB | 5 GiB | 8 TiB | 5 GiB |
|---|---|---|---|---|
| Worst p99 ÷ budget, alone: 70%; 30% reads | 7.96; 6.06 | 1.07; 1.14 | 7.05; 5.41 | 1.06; 1.19 |
| The same, contended | 8.98; 8.98 | 1.40; 1.52 | 8.72; 7.96 | 1.24; 1.52 |
| Premium reads alone at 70%, µs: median; p99 | 651; 5,603 | 528; 979 | 684; 4,817 | 481; 971 |
| Thousand requests a second, contended | 64; 65 | 268; 236 | 78; 82 | 320; 271 |
| Map misses for each read, alone | 0.74; 0.70 | | 0.75; 0.71 | |
| Longest premium request, ms | 17 | 4 | 21 | 5 |

The limit for the median is that of the small run and one more device read of 80 µs for three of four reads. It was 120 to 200 µs above the small run.
A shard's samples beside the aggressors were 46% kernel, 18% libraries, 14% store, 13% the rest of Keel and 9% the aged device, idle polls included.

The tail was the shards' own stalls, since their caches were still growing. One later run had the fix, and also changes to the transport. No block was wrong, of 31 million.

| With the fix, 8 TiB | Alone, 70% reads | Alone, 30% | Contended, 70% | Contended, 30% |
|---|---|---|---|---|
| Worst p99 ÷ budget | 0.91 | **1.14** | **1.19** | **1.24** |
| Premium reads, µs: median; p99 | 528; 848 | 569; 1,090 | 651; 1,155 | 643; 1,188 |
| Thousand requests a second | 18 | 19 | 244 | 154 |
| Map misses for each read | 0.74 | 0.71 | 0.29 | 0.28 |
| Longest premium request, ms | 1 | 2 | 2 | 3 |

The contended phases miss far less than the 0.75 of uniform reads, so their throughput is too favorable. The next section has the cause.

## Why the contended phases missed so rarely

The four groups had equal shares of the data. The aggressors sent nine of ten requests, to a quarter of it: 2 TiB on a shard whose cache maps 2.1 TiB. The cache keeps what is used
often, so it did its job, and the benchmark was wrong. The aggressors now get 80% of the data. Their phases then missed for 0.72 and 0.66 of the reads at 1.5 TiB on a shard,
and for 0.85 and 0.79 at 3 TiB. The price is that each victim has a quarter of its former size; alone, they still miss for 0.53 to 0.59.

## A node down

This run preceded the fix. With the default capacity, the 14 admitted volumes had 2,530 GiB on each shard, and
the warm-up was long enough to fill those smaller caches. They had reserved 64,000 IOPS, which left nothing to sell on the aged stores, and used 80% of that:

| Phase | 70% reads | A node is killed | It stays down, 70% | 30% |
|---|---|---|---|---|
| Worst p99 ÷ budget | 0.86 | 0.94 | 0.95 | **1.09** |

An earlier test of this case, with another load, had 18 to 24 budgets. The runs with 5 GiB miss the budget by as much, so the map is probably not what remains.

## Fully booked at 8 TiB

`bench/full-disks --seconds 4` ages the stores first, and then raises 64 volumes' reservations to 99% of what admission sells. They offer 95% of that, uniformly. One run each, on a quiet
machine that lost 0.2 s to its host. No block was wrong, of 5 million.

| Worst p99 ÷ budget | Reserved IOPS | Map misses for each read | All up, 70% reads | A node is killed | It stays down | 30% reads |
|---|---|---|---|---|---|---|
| `nvme` | 62,144 | 0.70 to 0.72 | 0.31 | 0.37 | 0.37 | 0.40 |
| `flash` | 16,896 | 0.74 to 0.75 | 0.31 | 0.37 | 0.58 | **2.54** |

The miss led to [paced checkpoints](checkpoint-pacing.md). Admission has since raised a core's capacity, so `nvme` sells a fifth more.
