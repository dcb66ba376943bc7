# Full results of release 0.1.0

These are the complete tables behind [the performance page](../docs/performance.md) as it stood for that release, with the
comparisons against earlier commits and the circumstances of single runs.

## The roofline

```sh
bench/roofline --case limits
```

In this section and the next three, runs used 9 or 10 CPUs while the guest's others were busy. Cells have
the range of three runs. `baseline` is the tag of that name. It and Ceph ran in a separate series.

| Unavoidable work for 4 KiB, µs | Read | Write, for each of two copies |
|---|---|---|
| Shard: TCP, with 15 requests in a packet | 0.59 to 0.97 | 0.46 to 0.84 |
| Shard: cold copy from or to `ram` media | 0.52 to 0.58 | 0.22 to 0.25 |
| Shard: CRC32C | 0.09 | 0.09 |
| Roofline: IOPS per storage core | 632,000 to 821,000 | 432,000 to 641,000 |
| Client: TCP | 0.52 to 0.88 | 0.59 to 0.87 |
| Client: AES-XTS and CRC32C | 0.44 to 0.58 | The same, once |
| Roofline: IOPS per client core | 707,000 to 1,031,000 | 439,000 to 573,000 |

A request with a packet of its own costs each side 6 to 10 µs instead.

## Native API

```sh
bench/roofline --seconds 2 --case peak --case latency --case volume --peer ceph --peer ./vitastor
```

Four storage cores and four client cores, two copies, 4 KiB, and a working set of 1 GiB on tmpfs.
Vitastor has no checksums or encryption, and `./vitastor` is a peer program
outside this repository. Both peers reach tmpfs through system calls, and Keel through a mapping.

| | Keel | `baseline` | Vitastor 3.2.3 | Ceph RBD 16.2 |
|---|---|---|---|---|
| Reads, kIOPS per storage core | 326 to 336 | 203 to 248 | 55 to 61 | 17 to 28 |
| 70% reads | 283 to 291 | 158 to 209 | 34 to 42 | 4.9 to 7.1 |
| Writes | 153 to 181 | 126 to 149 | 20 to 24 | 1.9 to 3.2 |
| Depth 1 read, p50 µs | 23 to 24 | 16 to 23 | 157 to 189 | 208 to 322 |
| Depth 1 write, p50 µs | 31 to 33 | 24 to 28 | 371 to 537 | 872 to 1,122 |

| | Target | Reads | 70% reads | Writes |
|---|---|---|---|---|
| Keel ÷ Vitastor | 5 | 5.5 to 5.9 | 7.0 to 8.4 | 7.3 to 7.7 |
| The same, with the clients' CPU time | 3 | 5.3 to 5.7 | 5.8 to 6.9 | 5.4 to 5.6 |
| Keel ÷ roofline | | 0.51 to 0.59 | 0.52 to 0.58 | 0.38 to 0.47 |
| Depth 1 ÷ bare TCP round trip | at most 2 | 1.5 to 1.8 | | 2.0 to **2.5** |
| One volume at depth 256, kIOPS | 400 | 490 to 513 | **366** to 475 | **232 to 317** |
| The same with the `nvme` profile | 400 | **368 to 393** | **354** to 408 | **228 to 282** |
| One volume on `baseline`, without a profile | | 193 to 248 | 166 to 220 | 140 to 163 |

Bold figures miss their target. One client core serves a volume, and sends each write twice.

## NBD

```sh
bench/roofline --seconds 2 --case nbd --peer nbdkit
```

Three nodes and one agent core, against `nbdkit memory` on the same four CPUs. nbdkit keeps one copy,
without checksums or encryption. The target is to be no slower.

| | Keel | `baseline` | nbdkit |
|---|---|---|---|
| Depth 1 read, p50 µs | 63 to 75 | 62 to 66 | 88 to 100 |
| Depth 1 write, p50 µs | 72 to 81 | 69 to 71 | 88 to 173 |
| Four jobs at depth 64: reads, kIOPS | **222** to 299 | 119 to 132 | 194 to 230 |
| The same: writes | **106 to 157** | 69 to 89 | 234 to 299 |
| 1 MiB at depth 8: reads, MiB/s | **1,172 to 2,348** | 1,500 to 1,760 | 2,329 to 2,866 |
| The same: writes | **772 to 1,625** | 815 to 1,147 | 2,177 to 2,330 |

One agent core does all of an export's socket work, whereas nbdkit uses all four.

## Request sizes

```sh
bench/roofline --seconds 1 --case sizes --peer nbdkit
```

One job at depth 64. Each cell has the lowest kIOPS of reads and of writes. A 512 B write reads its
block first.

| | 512 B | 4 KiB | 16 KiB | 64 KiB |
|---|---|---|---|---|
| Native API | 425; 190 | 346; 234 | 144; 85 | 43; 22 |
| NBD | 120; 99 | 127; 112 | 79; 54 | 27; 15 |
| nbdkit | 80; 107 | 72; 82 | 60; 61 | 28; 25 |

## More cores

```sh
bench/roofline --seconds 3 --case scaling --case exports --peer nbdkit
```

Three runs on an otherwise idle 32-vCPU guest of an older EPYC model.

| Three nodes, 70% reads | 1 core each | 2 cores | 4 cores |
|---|---|---|---|
| kIOPS | 761 to 859 | 1,310 to 1,463 | 1,903 to 2,223 |
| Share of linear; the target is 0.9 | | **0.83 to 0.86** | **0.62 to 0.65** |

Four independent clusters of single-core nodes on that machine reach 0.72 to 0.79 of linear.

| Four NBD exports at depth 64 on seven CPUs, kIOPS | Reads | Writes |
|---|---|---|
| Keel: three nodes and four agent cores | 495 to 507 | 355 to 397 |
| nbdkit | 294 to 335 | 381 to 410 |

## The store

```sh
bench/roofline --case file --case recovery --case sparse
bench/roofline --case sequential --case full-store --case map-cache
```

Three nodes on an 8-vCPU EPYC guest, in three runs. With `file` media they share one virtio disk
with ext4. Commit 43bc477, before the work on `file` media, ran the 4 KiB loads in a
separate series, and the other rows once.

| `file` media | Target | Now | 43bc477 |
|---|---|---|---|
| Reads, kIOPS | | 125 to 135 | 116 to 134 |
| The same ÷ the disk's own rate | 0.85 | 0.86 to 1.05 | |
| Writes, kIOPS | | 43 to 49 | 14 to 16 |
| Both replicas' writes ÷ the disk's `O_DSYNC` writes | 0.85 | 1.50 to 1.69 | |
| Device bytes ÷ data bytes | 1.3 | 1.09 to 1.11 | 1.51 to 1.62 |
| Read p50 at depth 1, µs; the disk's is 76 to 130 | | 80 to 82 | 80 to 118 |
| Write p50 at depth 1, µs; the disk's is 177 to 214 | | 281 to 305 | 222 to 342 |
| First writes of 1 MiB, MB/s | | 364 to 392 | 253 |
| Resync of every second block, MB/s | 200 | 206 to 210 | 109 |
| Rebuild of a node, MB/s | 200 | 212 to 237 | 159 |
| Sparse volume: `nbdinfo --map`, s | | 0.15 to 0.26 | 0.26 |
| `nbdcopy`, s | | 5.6 to 5.9 | 7.5 |
| Trim in 2,048 requests, s | | 2.7 to 3.0 | 3.6 |
| Until the space is free after that trim; after deletion, s | | 1.4 to 1.9; 2.5 to 2.8 | 1.1; 2.0 |

These write rates need a long device queue, which a shard keeps only while all its active volumes are
backlogged. Beside a lightly loaded volume, bulk writes get less than half of them.

| `ram` media | Target | Reads | 70% reads | Writes |
|---|---|---|---|---|
| 1 MiB sequential on a fresh volume, GB/s, on the 32-vCPU guest | 2 | 2.7 to 3.3 | **1.96** to 2.8 | **1.6 to 1.8** |
| The same after random overwrites | 2 | 2.4 to 2.9 | 2.1 to 2.3 | **1.3 to 1.5** |
| 90% full and overwritten ten times ÷ fresh | 0.85 | 0.98 to 1.04 | 0.89 to 0.97 | 0.95 to 1.04 |
| Map cache at 1% ÷ cached, in two runs on the 32-vCPU guest | 0.4 | 0.74 to 0.82 | 0.74 to 0.81 | 0.97 to 1.01 |

The client's one core limits sequential writes: it encrypts each byte and sends it twice, which allows
about 1.8 GB/s over loopback. With the small cache, a node's memory goes from 111 MiB idle to 112 MiB.

## Caps

`bench/rates --duration 3s` prints these figures. *Large* is one run with 8 nodes on a 32-vCPU EPYC guest, at
70% reads. *Small* is an 8-vCPU guest: the worst of three native runs with `--nodes 4 --slowdown 4`, and one
NBD run with `--nodes 3 --slowdown 8`. That option also divides the highest caps.

| `--cases`, volumes of 8 stripes | Target | Native | NBD |
|---|---|---|---|
| `caps`, both: highest second ÷ cap, completed | 1.05 | 1.035 | 1.036 |
| The same, sent to the shards | 1.05 | 1.044 | |
| `caps`, small: lowest mean ÷ cap | 0.98 | 0.99 | 0.99 |
| The same, large, up to 64,000 IOPS and 500 MiB/s | 0.98 | 0.99 | **0.97** |
| The same at 400,000 IOPS, which needs more than one client core delivers | 0.98 | **0.87** | **0.16** |
| `misbehavior`, small: highest second ÷ cap, after 1 s | 1.05 | 0.92 | 0.90 |
| A skewed neighbor's lowest second ÷ reservation | 1 | 1.04 | 1.22 |
| Well-behaved neighbors' p99 ÷ budget | 1 | 0.32 | 0.58 |

## Reservations

From `bench/rates --duration 3s` with 8 nodes on a 32-vCPU EPYC guest. Unless stated, each figure is the worst
of three runs, which cover 70% and 30% reads.

| `--cases` | Target | Native | NBD |
|---|---|---|---|
| `uniform`, `hot-stripe`, `hot-block`, fully booked: lowest second ÷ reservation | 1 | 1.04 | **0.30** |
| Around a node's kill; with it down | 1 | 1.04; 1.04 | **0.31; 0.31** |
| All three phases with `--nodes 3 --slowdown 4 --duration 2s` on 8 vCPUs, eight runs in all | 1 | | 1.02 |
| `hot-stripe`, `--nodes 4`, all three phases | 1 | 1.04 | **0.46** |
| The same on `file` media: one disk, 8 vCPUs, 30% reads | 1 | 1.005 | |
| The same on 8 vCPUs at 30% reads, with 82,000 reserved IOPS on each client core | 1 | **0.84** | |
| Reservable ÷ peak IOPS | 0.33 | 0.35 to 0.55 | |
| The same with `--nodes 4`: 70% reads; 30% | 0.33 | **0.29** to 0.38; 0.37 | |
| `weights`: largest error of a share (NBD: `--slowdown 4`) | 10% | 3, 7, **13%** | 5, 6, **11%** |
| `client-core`, `--nodes 3` on 8 vCPUs: lowest second ÷ reservation; error of a share | 1; 10% | 1.04; 0.4% | 1.04; 1% |
| `hot-shard`, one run: lowest second ÷ base share | 1 | 4.0 | |
| Bystanders' p99 ÷ budget | 1 | 0.21 | |
| Lowest second ÷ reservation, 40 s later | 1 | 1.05 | |

**Through NBD, the promise is confirmed only on slowed devices.** At full speed, 32 vCPUs are too few for both
the agent and the load generator. The bold figures are with half of the client CPUs for the agent, where the
generator is saturated. With the default third, each agent core has 71,000 reserved IOPS, and one run gave 0.50.

## Overload and recovery

`bench/overload` runs six premium victims at 80% of their reservation beside aggressors at depth 256,
on `ram` media with the `nvme` profile. With 28 CPUs it uses 4 nodes. With fewer it uses 3, smaller
devices except in a storm, and on NBD one agent core, which then is the bottleneck. These are single
runs on EPYC guests, with the share of reads in parentheses. Misses are bold.

| Case | Figure | Target | Native | NBD |
|---|---|---|---|---|
| `overload`, 600 s, 8 CPUs | Goodput ÷ peak | 0.95 | 1.02 (30%) | 1.23 (70%) |
| | `busy` p99, µs; errors; memory growth, MiB | 100; 0; flat | 88; 0; 0 | –; 0; 0.01 |
| | Victims' p99 ÷ budget | 1 | 0.34 | 0.60 |
| `overload`, 5 or 6 s, 32 CPUs, 8 generator cores | Goodput ÷ peak | 0.95 | 1.07 (70%), 1.02 (30%) | **0.76** (70%), **0.81** (30%) |
| `resync`, `rebuild`, 8 to 10 CPUs | Highest second ÷ limit, either end | 1.05 | 1.036 (30%, three runs) | 1.026 |
| | Lowest second ÷ reservation: source | 1 | 1.01, 1.01, 1.01 | 1.01, 1.01 |
| | The same: target | 1 | 1.01, **0.93**, 1.01 | 1.00, 1.00 |
| | Victims' worst 1 s p99, ms | 1 | **1.03**, 0.32, **1.2** | 0.54, **2.8** |
| `budget-change` | Request until the new rate, s | 1.25 | 0.95, 0.90 | |

On 32 CPUs, [libnbd limits the goodput](sustained-overload.md). The case now has 12
generator cores, with which it has not been measured.

In a storm, a node restarts under 2,000 further clients, all of which reconnect. On 32 CPUs:

| | Target | `storm`, native (70%) | `storm-no-backoff`, native (30%) | The same, NBD (70%) |
|---|---|---|---|---|
| Start until `cluster status` is healthy, s | 10 | 1.7 | 2.6 | 2.1 |
| Victims' p99 before, ms | | 0.54 | 1.00 | 0.64 |
| Their worst 1 s p99, ms: while the node is down | 1 | 0.87 | **5.9** | **1.08** |
| Once it serves again | 1 | **1.15** | **1.4** | **1.03** |
| The 2,000 clients' own worst 1 s p99, ms | 5 | 1.08 | **64** | **64** |

The clients share six cores, which they saturate if they do not back off.

## Isolation

`bench/isolation` runs 300 well-behaved volumes (47,000 IOPS, a working set of 4 MiB each) on 4
single-core nodes with `ram` media and the `nvme` profile, beside the aggressors of
`bench/isolation.toml`. *Shared* puts both on the same client cores or agent.

This is one run of `bench/isolation --cpus 18-31` on a 32-vCPU EPYC guest whose other CPUs were busy;
repeated runs differ by up to a factor of 3. Cells give 70% / 30% reads, and **bold** misses its target.
The first table has the worst victim's read or write p99 in µs, whichever is higher. The target is 400.
Alone, it is about 190 with the native API and 250 with NBD.

| Case | Aggressors | Native, separate | Native, shared | NBD, separate | NBD, shared |
|---|---|---|---|---|---|
| `one-deep` | 1 at depth 256, offering 400,000 IOPS | 228 / 317 | 230 / 224 | 383 / 358 | **602** / 367 |
| `many-deep` | 24 of them | 346 / 322 | 281 / 305 | 338 / 387 | 305 / **449** |
| `writes-1m` | 8 writing 1 MiB | 289 / **424** | 264 / 281 | 383 / **477** | 330 / **408** |
| `writes-32m` | 6 writing 32 MiB | 285 / **424** | 301 / 272 | **995** / **420** | 289 / **457** |
| `first-writes` | 8 that make the stores grow | 228 / 251 | 185 / 202 | **35,914** / 338 | 232 / 264 |
| `trims` | 8 that fill and trim their volume every 100 ms | 354 / 301 | 243 / 261 | 354 / **791** | 305 / **569** |
| `flushes` | 24 that flush after each write |  |  | **815** / **545** | 230 / 281 |
| `sub-block` | 24 writing 512 bytes | **444** / **457** | 322 / 350 | **485** / **481** | 285 / 346 |
| `bursts` | 24 sending 500 requests at the same moment | 342 / 309 | 305 / 317 | 276 / **815** | 297 / 383 |
| `map-scans` | 8 that miss a map cache of about 1% | 276 / 293 | 301 / 305 | 354 / **782** | 342 / **408** |
| `connections` | 96 clients; with NBD, 1,536 connections | 338 / 305 |  | **436** / 391 | 379 / **424** |
| `reconnects` | 6 in a reconnect loop | 247 / 249 |  | 309 / 367 | 326 / **403** |
| `stalled-reader` | 24 that stop reading for 500 ms | 309 / 338 |  | 358 / **408** | 309 / **461** |
| `cpu-bound` | 24 at depth 256 on profile `none`; target 250 | **375** / 196 | 196 / 220 | **257** / **350** | 226 / **586** |

During the 35,914 the load generator itself stalled for 67 ms; three more runs gave 305, 285 and 326.

| Figure | Target | Native, separate | Native, shared | NBD, separate | NBD, shared |
|---|---|---|---|---|---|
| `one-deep`: p99 ÷ alone | ≤ 1.5 | 1.21 / 1.32 | 1.45 / 1.32 | 1.40 / 1.37 | **2.67** / **2.09** |
| `one-deep`: p99.9 ÷ budget | ≤ 1 | 0.53 / 0.59 | 0.46 / 0.51 | 0.95 / **1.56** | 0.86 / **1.34** |
| `one-deep`: IOPS ÷ FIFO's | ≥ 0.85 | 1.00 / **0.82** | **0.70** / **0.61** | 0.95 / 0.91 | **0.85** / 0.86 |
| `one-deep`: p99 with FIFO, µs |  | 305 / 358 | 610 / 823 | 358 / 889 | 922 / 1,663 |
| `many-deep`: p99 ÷ alone | ≤ 1.5 | **1.75** / 1.26 | **1.71** / **1.74** | 1.29 / 1.44 | 1.32 / **2.56** |
| `many-deep`: p99.9 ÷ budget | ≤ 1 | 0.74 / 0.56 | 0.58 / 0.66 | **1.01** / **1.06** | **1.45** / **1.47** |
| `many-deep`: IOPS ÷ FIFO's | ≥ 0.85 | 0.88 / **0.73** | 0.90 / **0.75** | 0.89 / 1.15 | 0.91 / 0.90 |
| `many-deep`: p99 with FIFO, µs |  | 17,695 / 26,608 | 17,957 / 21,103 | 477 / 528 | 750 / 1,548 |

On 14 CPUs, 4 KiB aggressors over NBD are limited to about 250,000 IOPS by their client cores, so they do
not saturate the nodes. Neither does a single aggressor.

`bench/scenarios/isolation-disk.toml` has 16 standard volumes, and aggressors that saturate the network.
The second row is three runs on five 4-vCPU guests, whose tunnel has a round trip of 1 ms.

| Worst p99 | Alone | Beside 8 at depth 256 | Beside 2 writing 1 MiB |
|---|---|---|---|
| `bench/slow-link`: `ram` media behind 2 Gbit/s | 0.2 ms | 0.8 to 1.1 ms; once **65** | 1.5 to **11** ms |
| `file` media, one node to a disk; the target is 2 times alone | 9 to 35 ms | 1.4 to **3.8** times | **2.4 to 9.1** times |

## Weaker algorithms

`bench/policies` runs three failures under each, and prints a table and a plot. One run
on a 32-vCPU EPYC guest, with the native API and 70% reads:

| Failure | Figure | Target | FIFO | mClock | dmClock | Keel |
|---|---|---|---|---|---|---|
| 24 volumes at depth 256 | Victims' worst p99, µs | 400 | 15,663 | 627 | 602 | 255 |
| | Total IOPS | | 834,000 | 794,000 | 808,000 | 703,000 |
| A volume on 8 nodes | Highest second ÷ cap | 1.05 | 114 | 7.21 | 1.048 | 1.034 |
| | Lowest second ÷ reservation, under skew | 1 | 0.06 | 1.39 | 1.02 | 1.07 |
| 2,000 clients reconnect without backoff | Victims' worst 1 s read p99, µs | 1,000 | 26,739 | 1,212 | 1,475 | 541 |
| | Until every stripe is clean, s | 10 | 6.5 | 1.9 | 2.4 | 1.5 |

![The table as bar charts, with missed targets in orange](policies.png)

## Failover

`bench/failover` starts 6 single-core nodes on `ram` media with the `nvme` profile, and 96 uncapped
volumes of one stripe and 16 MiB each: 24 with weight 4 and 72 with weight 1, 4 KiB requests, 70%
reads, Zipf 0.8 across blocks. A closed loop measures each volume's peak rate. From then on, each
offers 70% of that as an open loop, while one node at a time fails and returns. Six premium volumes
offer 3,600 IOPS each throughout. Pinning needs 17 CPUs; `--nodes N` scales the cluster and the load.

The whole cluster runs in a network namespace of its own, in which `bench/partition-node` drops all
packets to and from a node's ports for 4 s. The node's own connections to the controller stay up.
This needs root, `nft` and `ip`; without them, the two `partition` lines say `skipped`.

Three runs of `bench/failover` on an idle 32-vCPU EPYC guest, with peaks of 955,000, 1,070,000 and
1,122,000 IOPS. Bold figures miss their target.

| Figure | Target | Runs |
|---|---|---|
| Longest request, ms: kill; its rejoin | 100 | 93, **231**, 78; 65, **241**, **115** |
| Longest request, ms: pause; its rejoin | 100 | 75, **278**, **159**; 24, **236**, **146** |
| Longest request, ms: partition; its rejoin (one run, on a busy guest) | 100 | 85; 27 |
| Longest request with `--nodes 10`, ms: the worst of the first four phases | 100 | **190**, **115**, **404** |
| p99 of an unaffected premium volume, µs: before; the worst of those phases | unchanged | 234, 228, 208; 255, 226, 241 |
| p99 of an unaffected uncapped volume, ms: before; during the kill | unchanged | 3.0, 5.6, 1.2; **13**, **26**, **15** |
| In flight at the kill and complete within 10 ms: 6 nodes; 10 | 99% | 100% in each; 100%, 100%, **75%** |
| Bytes moved ÷ changed: uninterrupted; interrupted | 1.2 | 1.000 in each; 1.003 in each |
| Resync rate, MiB/s | | 183, 216, 192 |
| Start until serving, s: 544 MiB; 5 GiB | 5 | 0.43, 0.27, 0.26; 0.52, 0.47, 0.32 |
| Failovers in one run of `--saturation`, at 706,000 IOPS or more | 0 | 0 |

The long requests are queueing of volumes far above their reservations. With one node of six down, the
load is at least 85% of the peak, and at times the five remaining nodes saturate.

## PostgreSQL

`sudo bench/postgres` runs pgbench at 500 transactions a second, with 16 clients and 300 MiB of data, on a
premium volume. An uncapped volume on the same four nodes takes 1 MiB writes as fast as it can. Afterwards
it crashes PostgreSQL. The recovered database must pass `pg_amcheck` and `pg_checksums`, and have exactly
the acknowledged transactions. A clone of a snapshot that was taken under this load must pass the same
checks, with every transaction that preceded the snapshot.

| Phase | Transaction p99 of three runs, ms | Slowest transaction, ms |
|---|---|---|
| Alone | 4.4, 5.4, 5.1 | 53 |
| Beside an import of 1,030 to 1,090 MiB/s | 4.2, 4.9, 4.9 | 68 |
| The same, with a node killed | 4.3, 5.7, 4.7 | 46 |

Latencies count from each transaction's scheduled start, and a phase has about 10,000. Everything runs on
10 CPUs of an AMD EPYC guest, with `ram` media and the `nvme` profile. The device is a loop device on
`nbdfuse`, and the data fits in the page cache, so the figures are those of commits.

## Snapshots

`bench/snapshots --cpus 12-21`, three times, on a shared 32-vCPU AMD EPYC guest: 4 nodes with ram media and the
`nvme` profile, and one 4 KiB random writer on the attached volume. A cell has the highest median of a run, and
the maximum of all runs, in ms. Commands are timed as whole processes; `show` is the cost of any command.

| | 1 GiB, 64 MiB written, 30 snapshots | 16 TiB, 2 GiB written, 30 snapshots | 64 GiB, 256 MiB written, 256 snapshots |
|---|---|---|---|
| `snapshot show` | 39 / 49 | 40 / 59 | 39 / 59 |
| `snapshot create`, attached | 51 / 69 | 59 / 77 | 53 / 77 |
| `snapshot create`, detached | 57 / 68 | 65 / 85 | 70 / 136 |
| `volume clone` | 45 / 58 | 48 / 59 | 48 / 62 |
| Attach the clone, read and write 2 MiB | 58 / 68 | 60 / 72 | 63 / 79 |
| `snapshot delete` | 44 / 65 | 51 / 69 | 47 / 107 |
| Longest write during a `show` | 1.6 / 7.5 | 1.9 / 7.9 | 1.2 / 10.6 |
| Longest write during a `create` | 1.9 / 7.4 | 2.8 / 8.2 | 1.4 / 13.3 |
| Longest write during a `delete` | 1.9 / 3.1 | 2.7 / 6.8 | 2.5 / 8.8 |

For a few seconds after its holder's controller fails, a snapshot may take up to a second longer.

`bench/deletion` measures a neighbor's reads, one at a time, while a snapshot and then its volume are
deleted. Three runs on 10 CPUs of a busy 32-vCPU AMD EPYC guest, on `ram` media with the `nvme` profile:

| | Idle | Snapshot deleted | Volume deleted |
|---|---|---|---|
| Freed on 3 shards, GiB | | 2.6 | 2.6 |
| Until a heartbeat reports that, s | | 3.3, 3.3, 2.9 | 3.0, 3.2, 2.6 |
| p99, µs | 492, 302, 292 | 553, 354, 362 | 317, 283, 300 |
| Worst p99 of any 100 ms, ms | 2.3, 1.0, 2.1 | 2.8, 2.6, 1.5 | 1.9, 0.7, 1.4 |

## Operations

`bench/operations maintenance scrapes estimate restore`, on 10 CPUs of a busy AMD EPYC guest, with 5 nodes on `ram` media and the `nvme` profile:

| Figure | Value |
|---|---|
| Longest request when a node goes silent, with and without maintenance | 2 to 4 ms; 50 to 52 ms |
| IOPS of a saturated agent while every daemon is scraped about ten times a second | 98% of that without scrapes |
| Predicted ÷ actual duration of a drain or a rebuild, a quarter of the way | 0.76 to 0.96 |
| Backup of 1,000 volumes with 24,000 members | 0.1 s |
| Their restore: step 2, step 3, step 5, and until all are confirmed clean | 4 s, 4 s, 3 s, 51 s |

## Scale

```sh
scripts/build keel keel_fleet
build/bin/keel_fleet simulate        # placement, admission and repair of 1,000 nodes, in 20 minutes
bench/control-plane                  # single operations, in a minute
bench/control-plane --case fleet     # real controllers and etcd with 100,000 volumes, in 10 minutes
bench/overload --case congestion     # a small fleet behind saturated links, in 3 minutes
```

The fleet of these commands has 1,000 nodes in racks of 25. Each node has 50 TB and 240,000 IOPS in
four shards. Its 100,000 volumes are log-uniform from 50 GiB to 2 TiB, with about 9 stripes each, and
85% standard, 13% performance and 2% premium. They are thin, and book 2.2 times the space.

### Simulation

The controller's real logic runs against nodes that are only heartbeats. Copy times are modelled, not
measured: the stores are full, and the copies of a shard share its default recovery limit, 61 MB/s.

| Event | A node's booked IOPS ÷ mean | Booked bytes ÷ mean | Copies |
|---|---|---|---|
| 900 nodes receive 90,000 volumes | 0.989 to 1.023 | 0.995 to 1.004 | |
| 100 nodes are added | 0.938 to 1.046 | 0.971 to 1.052 | 4,345 TB from 1,000 nodes to 100, in 70 h |
| 10,000 volumes are added | 0.990 to 1.027 | 0.995 to 1.012 | |
| A node is lost | 0.990 to 1.026 | 0.994 to 1.013 | 48 TB from 832 nodes to 851, in 39 min |
| A rack of 25 nodes is lost | 0.989 to 1.033 | 0.994 to 1.014 | 1,191 TB among 974 nodes, in 4.6 h |

A rebuild starts after the `replacement_timeout` of 10 minutes.

| Reserved at the first refusal | Of the empty fleet's reservable IOPS | Of those that the status reports then |
|---|---|---|
| Shards of 200,000 IOPS (`--node-shards 1 --node-iops 200000`) | 98% | 99% |
| Shards of 60,000 IOPS | 96% | 96% |

### Controllers

Three controllers, three etcd members on one virtual disk, and the load generator share an 8-vCPU EPYC
guest.

| Operation on an idle cluster, in ms: median and worst of 90 | CLI, 50 GiB | CLI, 2 TiB | HTTP, 50 GiB | HTTP, 2 TiB |
|---|---|---|---|---|
| Create | 36, 47 | 39, 47 | 10, 17 | 13, 24 |
| Attach | 36, 45 | 42, 58 | 7, 14 | 9, 23 |
| Delete | 39, 52 | 39, 54 | 9, 14 | 9, 16 |
| Show, with the first controller silent | | 63, 71 | | |
| Update, until the holder has confirmed it | | 671, 789 | | |

The CLI's attach includes the agent's takeover of every stripe. The HTTP attach only gets the lease.

With the fleet's volumes, and synthetic nodes that offer 1,000 heartbeats a second. Two runs, over TLS:

| Figure | Measured | Target |
|---|---|---|
| Creations a second, from 256 callers | 923; 782 | 1,000: missed |
| Attaches a second, from 256 callers | 2,731; 2,356 | 2,000 |
| Restart of all controllers, then 30,000 attaches | 29 s; 35 s | 60 s |
| Show, p99 | 10 ms; 8 ms | 100 ms |
| A page of 1,000 volumes, p99 | 48 ms; 74 ms | 100 ms |
| Attach alone, p99 | 15 ms; 12 ms | |
| The same beside a caller that lists from 256 threads | 17 ms; 24 ms | |
| 150 holders report four changes of every stripe of 30,000 volumes | 30 s; 37 s | |
| Meanwhile: changes of the leader, and nodes that count as down | None | None |
| A new leader after a kill | 2.7 s; 3.1 s | 5 s |
| A controller's peak memory | 1,337 MiB; 1,385 MiB | 2 GiB |
| etcd's database, which does not grow in a minute at rest | 340 MiB; 335 MiB | 1 GiB |

Creations are serialized by admission, so more controllers or cores do not raise their rate.

### One machine

`bench/fleet` runs 400 nodes, 30,000 attached volumes and 2,000 clients with one controller, in 7
minutes and about 40 GiB. The volumes are not prefilled, and the clients have `ping_timeout = "1s"`.
The control plane gets a quarter of the CPUs. This is one run without that division, on 9 vCPUs of an
EPYC guest that were also compiling.

| Figure | Measured | Target |
|---|---|---|
| `keel dev up --nodes 400` | 19 s | 60 s |
| Load | 807 IOPS, p99 37 ms, no failover, no wrong block | |
| Idle node: highest CPU | 0.37% of a core | 1% |
| Idle node: memory without its `ram` media, with about 1,700 members | 52 MiB | 78 MiB |
| Idle volumes: connections to nodes | 0 | 0 |
| Idle volumes: traffic | Only each client's digest poll, 1 KB a second for any number of volumes | None |
| Idle controller; idle etcd | 0.8 cores and 1.3 GiB; 0.5 cores | |

At 10,000 IOPS, the number of connections decides how many CPUs it needs. With `--nodes 32 --node-iops 313`,
12 shared vCPUs give a p99 of 27 ms and no failover. With `--nodes 200 --node-iops 50`, 8 vCPUs fall 6 to 16 s
behind, and the benchmark fails. 400 nodes have not carried that load on one machine.

`bench/overload --case congestion` limits each of 20 nodes to 5,000 packets a second, under 1,500 volumes
and 60 clients with the default `ping_timeout`. It needs root. One run on 8 vCPUs, at 70% reads:

| Phase | IOPS | p99, ms | Failovers |
|---|---|---|---|
| Normal | 4,991 | 1.3 | 0 |
| The links are saturated | 29,927 | 194 | 0 |
| Afterwards | 4,990 | 2.7 | 0 |
| A node is cut off for 5 s, and every stripe is clean 4.1 s later | 4,973 | 5.3 | 1,329 |

### Separate machines

```sh
bench/fleet-scenario faults --nodes 400 --node-iops 400 500 750 1000 1250 1875 2500 > fleet.toml
keel bench fleet.toml --part 7/150 --start-at $start --volume-set a --output 7.part   # on each client
keel bench fleet.toml --merge *.part --output report.json
bench/fleet-report report.json --without-nodes NAME...    # the nodes that were restarted or cut off
```

The operator causes each fault during the
phase of its name. The clients need a token with the roles `admin` and `host`. Each figure
is from one run.

| Part | EPYC guests |
|---|---|
| Storage | 400 with 1 vCPU and 4 GiB, in 20 racks; `ram` media with the `nvme` profile |
| Clients | 150 with 3 vCPUs; one native worker each, and `ping_timeout = "2s"` |
| Control | 3 with 8 vCPUs; a controller and an etcd member each |
| Network | Tunnels that use the guests' own CPUs. An idle 4 KiB round trip takes 0.9 to 2.6 ms, with a p99 of 1.6 to 5.1 ms (`sockperf`, 12 pairs) |

The network alone exceeds the premium budget on every pair, and the performance budget on 11 of 12.
The guests' speeds may differ by up to a factor of two.

The 30,000 volumes are 50 GB to 2 TB, with 247,000 stripes and a 2 MiB working set each. Their load is
open loop, 4 KiB and 70% reads. The aggressors are 50 random and 13 bulk volumes at their caps.
Creating, attaching and prefilling all of them takes 90 s.

**These machines carry 500,000 IOPS, not 6 million.** Of 42.7 million blocks read, none was wrong, and
no request failed. The overload ends the run before the final read-back.

| Phase | Victims offer | All complete | p50, ms | p99, ms | Longest, s | Own p99 of unaffected volumes, ms: median; 99th percentile |
|---|---|---|---|---|---|---|
| Alone | 160,000 | 160,000 | 2.7 | 16 | 1.7 | 8.6; 91 |
| With aggressors | 160,000 | 310,000 | 11 | 42 | 2.2 | 12.5; 79 |
| And a node is killed and restarted | 160,000 | 310,000 | 11 | 43 | 3.4 | 12.0; 69 |
| And the leader is killed; a new one takes 2.4 s | 160,000 | 308,000 | 10 | 43 | 3.0 | 12.5; 67 |
| And a rack is cut off for 9 s | 160,000 | 297,000 | 8.8 | 78 | 5.9 | 13.0; 132 |
| Alone, afterwards | 299,000 | 299,000 | 3.0 | 32 | 3.9 | 11.8; 240 |
| | 499,000 | 499,000 | 4.7 | 188 | 5.6 | 38; 1,125 |
| | 748,000 | 413,000 | 3,700 | 16,000 | 20 | 3,900; 14,000 |

The 12,427 unaffected volumes have no replica on the restarted node or in the rack.

| p99 over all volumes, ms: p50, p90, p99, worst | Alone | With aggressors | Worst ÷ worst; the target is 1.5 |
|---|---|---|---|
| Standard | 19, 26, 27, 27 | 28, 32, 39, 39 | Reads 1.45; writes 1.62: missed |
| Performance | 15, 23, 26, 26 | 26, 29, 31, 31 | Reads 1.15; writes 1.26 |
| Premium | 12, 31, 125, 125 | 25, 36, 401, 401 | Reads 3.20: missed; writes 1.14 |

In this table a volume has the p99 of its pool.

| Figure | Measured | Target |
|---|---|---|
| Highest rate ÷ cap in any second | 1.035 | 1.05 |
| IOPS of a node, with `bench/fleet-scenario peak`: 400 nodes; 16 nodes and 6 clients | 1,530; 8,200 to 11,400 | 90%: missed |
| Connections of a node | 150 to 168 | |

The limit is the tunnel. A saturated storage guest spends 9% of its time in Keel, 45% in the tunnel's
processes, and 38% is stolen by its host. It moves about 12,000 packets a second.

That run showed two faults, which [journal/fleet-run.md](fleet-run.md) describes: 10% of the
stripes stayed degraded after the rack returned, and the overload caused millions of false failovers and
a new leader every 5 to 15 s. The changes against them are tested on one
machine and on 16, but not at this size. A leader whose CPU is saturated for 2 s can still lose its role.

No run has had more than 400 real nodes.
