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
| `nvme` at the present capacity; phases of 5 s | 79,744 | 0.71 to 0.74 | 0.36 | 0.46 | 0.57 | 0.49 |
| `flash` | 16,896 | 0.74 to 0.75 | 0.31 | 0.37 | 0.58 | **2.54** |
| `flash` with paced checkpoints; phases of 6 s, and 5 s lost to the host | 16,128 | 0.78 | 0.31 | 0.36 | 0.37 | 0.83 |

The miss led to [paced checkpoints](checkpoint-pacing.md).
Admission also sold 5% less of `flash` in its second run, so not all of that gain need be the pacing's.

## Where the time goes at 8 TiB

[aged_breakdown.py](experiments/aged_breakdown.py) ran `bench/main-job --data-gib 16384` at 3dfc4e2c, on a 32-vCPU Zen 3 guest: 8,407 GiB on each of four shards. The run took 184 s, of which the host
withheld 0.1 CPU seconds in these phases. No block was wrong, of 32 million.

| | Alone, 70% reads | Alone, 30% | Contended, 70% | Contended, 30% |
|---|---|---|---|---|
| Map misses for each read | 0.60 | 0.57 | 0.71 | 0.70 |
| Thousand requests a second; MiB/s | 19; 185 | 18; 183 | 222; 1,586 | 187; 1,297 |
| Worst p99 ÷ budget, always a premium pool | 0.90 | 0.96 | **1.12** | **1.12** |
| Premium reads, µs: median; p99; longest | 569; 881; 2,267 | 578; 946; 1,729 | 651; 1,090; 1,676 | 668; 1,122; 1,635 |
| The generator's own lateness, p99 in µs | 68 | 73 | 64 | 79 |
| One premium volume's mean µs in one second: client queue; network; shard queue; media | 37; 194; 2; 187 | 82; 196; 1; 119 | 39; 227; 25; 217 | 73; 251; 9; 173 |
| The busiest shard's utilization | 0.25 | 0.20 | 0.96 | 0.92 |
| A shard's samples in the first run below, %: kernel; libraries; store; the rest of Keel; the aged device | | | 44; 14; 16; 16; 10 | 43; 17; 18; 15; 8 |
| Days for a scrub pass at the slowest shard's rate; the interval is 7 | 5.7 | 5.7 | 5.7 | 5.7 |

**The limit.** A read that misses needs 160 µs of media, and the volume saw 120 to 220, with requests of up to four blocks that arrive in bursts. For the throughput, four cores with bare UDP packets
serve 310,000 lone requests a second, and Keel served 0.60 to 0.72 of that, beside its imports. With 5 GiB, on another such guest, it served 328,000 at a worst p99 of 0.92 budgets.

**The shards were busy, not waiting:** their queues held a premium request for 25 µs on average. A request took 17 to 20 µs of a core, of which the store had about 3 and the benchmark's own device 1.7.

**The last ones** are the premium bursts, which [one client core needs 0.6 to 1.1 ms for](main-job-tail.md) at any size. The 200 µs above the small run are probably what map misses add to a
burst's last request. No premium read took over 2.3 ms.

**Two runs before it lost CPU time to their hosts:**

| CPU seconds that the host withheld | Worst p99 ÷ budget: alone; contended | Thousand requests a second, contended |
|---|---|---|
| 286 | 18; 3.0 | 139; 128 |
| 43, at afabd20a | 2.9; 1.43 | 167; 108 |
| 1 | 0.96; 1.12 | 222; 187 |

The code also changed between them, so not all of the gain need be the host's.
