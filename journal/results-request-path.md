# Results after the request path's redesign

These runs are of commits up to 022fbcc. [core-scheduler.md](core-scheduler.md), [lone-requests.md](lone-requests.md),
[vhost.md](vhost.md) and [simulator.md](simulator.md) interpret them.

## The main job

```sh
bench/main-job
bench/main-job --interface nbd
```

4 single-core nodes on `ram` media with the `nvme` profile serve 300 well-behaved volumes and 8
aggressors. Each cell has three runs, alternating with release 0.1.0, and the worse of 70% and 30% reads. In this
section and the next, phases were shortened to 2 or 3 s and working sets to 4 or 8 MiB a volume.

| | Native API | 0.1.0, native | NBD | 0.1.0, NBD |
|---|---|---|---|---|
| Worst p99 beside the aggressors, µs; the tightest budget is 1,000 | 234, 232, 237 | 317, 268, 259 | 741, 313, 350 | 358, 537, 342 |
| The same ÷ the p99 alone | 1.39, 1.30, 1.31 | | | |
| Its p99.9, µs | 309, 301, 297 | | | |
| IOPS per storage core, thousands; the target is 100 | 103, 103, 102 | 104, 112, 111 | **80**, **90**, **93** | 86, 94, 94 |

These tails need dedicated CPUs. On an oversubscribed host, the p99 reaches tens of milliseconds.

## Hundreds of clients

```sh
keel dev up --directory DIR --nodes 4 --cpus 0-7 --media ram --device-profile nvme --agent-cores 1
keel bench bench/scenarios/fan-in.toml --directory DIR --cpus 8-27
```

300 volumes of the performance tier have a client each, and stay within their reservations. Nearly every request
arrives alone. Cells have the worse of the read and the write p99 in ms, in three runs. The budget is 2 ms.

| Offered IOPS | Reads | Keel | 0.1.0 |
|---|---|---|---|
| 57,000 | 70% | 0.22, 0.21, 0.20 | 0.24 to 0.34 |
| 114,000 | 70% | 0.25, 0.30, 0.23 | 0.44 to 1.1 |
| 114,000 | 30% | 0.54, 0.58, 1.06 | 1.2 to **2.1** |
| 171,000 | 70% | 1.5, 1.1, **2.7** | **8 to 207** |
| 228,000 | 70% | **10 to 2,800** | **400 to 500** |
| 228,000 | 30% | **1,700 to 4,900** | **1,100 to 1,600** |

The last two rows are from a separate series. **Admission sells about 250,000 IOPS on these four cores.** With this many
clients, keep the reservations below half of what it sells.

## vhost-user-blk

```sh
bench/vhost --case iops --duration 700ms
bench/vhost --case latency --case sequential --duration 400ms
```

One volume with a working set of 128 MiB, on one client or agent core and three nodes with `ram` media and no injected latency.
The peer is `qemu-storage-daemon` 7.2 on one core and a tmpfs file, without replication or encryption. The figures are medians
of three alternating runs, on 6 CPUs of an AMD EPYC guest whose other CPUs were busy. Rates varied by a factor of 2 to 3.

| | Native | NBD | vhost-user-blk | Its three runs | Peer |
|---|---|---|---|---|---|
| 4 KiB read at depth 1, p50 in µs | 29 | 53 | 33 | 32, 34, 33 | 10 |
| Write | 38 | 63 | 42 | 41, 42, 43 | 9 |
| 4 KiB reads at depth 256, kIOPS | 283 | 71 | 254 | 254, 190, 452 | 204 |
| 70% reads | 253 | 71 | 234 | 234, 151, 413 | 197 |
| Writes | 162 | 68 | 158 | 158, 85, 212 | 209 |
| 1 MiB sequential reads, GB/s | 2.2 | 1.3 | 1.9 | 2.6, 1.9, 1.9 | 2.7 |
| Writes | 1.0 | 0.9 | 1.2 | 1.2, 1.2, 0.9 | 3.1 |

The load generator polls its queues. A guest that takes interrupts costs the agent a system call for each batch of completions.

## Simulation

All 36 are detected: 29 in the protocol and the controller, and 7 in the store's recovery, checkpoints,
reads and merges. The one that takes longest needs 18,229 seeds, and 6 name a scripted schedule instead.
`security.toml` beside it has the bugs that cluster tests must detect.
`snapshots.toml` has the bugs in snapshots, clones and the sharing of their blocks.

`keel_simulator --seed 0 --count 1000000` at commit `59c0c2f` takes 5.0 billion steps and 137 days of
virtual time. No seed gives a wrong answer. Two make no progress:

- Seed 191,170: a restore during an unfinished move, with a rolled-back store, leaves a stripe unavailable.
- Seed 906,687: a corrupt block is not repaired.

`--coverage` prints the states that a run reaches. These are from 90,000 seeds at commit `ba12579`:

| State reached | Times | Seeds |
|---|---|---|
| Write or trim acknowledged | 4,256,202 | 90,000 |
| Snapshot checked against the history | 414,749 | 42,601 |
| Acknowledgement checked against recovered disks | 373,701 | 58,231 |
| Failover | 320,364 | 67,154 |
| Swap applied | 86,074 | 34,534 |
| Corrupt block repaired | 43,054 | 2,715 |
| Crash with incomplete device writes | 26,639 | 18,617 |
| Database restored from a backup | 11,413 | 11,413 |
| Sync shared the blocks of a relative | 6,244 | 2,963 |
| Store refused data for lack of space | 5,800 | 559 |
| Snapshot attached and read with a node down | 3,493 | 3,493 |
| Another disk lost after a rebuild | 3,198 | 2,189 |

## Commit d0944a3 against release 0.1.0

`bench/main-job --scenario bench/scenarios/main-job.toml` in full, alternately on an idle 32-vCPU guest:

| | Native API | 0.1.0, native | NBD | 0.1.0, NBD |
|---|---|---|---|---|
| Worst p99 beside the aggressors, µs | 243, 268, 281 | 297, 305, 276 | 297, 289, 293 | 436, 354, 367 |
| The same through a node's kill | 272, 322, 253 | 309, 346, 305 | 313, 313, 342 | 643, 440, 440 |
| kIOPS per storage core | 102, 96, 101 | 104, 112, 105 | 87, 81, 78 | 91, 95, 91 |
| Thousands of blocks per storage core | 153, 140, 149 | 147, 162, 151 | 121, 111, 106 | 122, 115, 121 |

The tail is 10 to 20% shorter. The aggressors get 4% fewer requests natively and 11% fewer through NBD, which is 1% and
8% in bytes. [The refill's lead](core-scheduler.md#the-throughput-that-it-lost) trades one for the other.

`bench/fan-in --case limit` shows no collapse beyond the budget. The queue grows until a client's requests share packets,
which takes a few milliseconds. Worst p99 in ms:

| kIOPS a core | 35 | 40 | 45 | 50 | 55 | 60 | 65 | 70 | 75 | 80 |
|---|---|---|---|---|---|---|---|---|---|---|
| First run | 0.45 | 0.31 | 3.7 | 4.4 | 9.0 | 4.6 | 5.0 | 5.5 | 12 | 18 |
| Second | 1.0 | 0.85 | 4.1 | 25 | 23 | 5.9 | 6.8 | 9.2 | 64 | 19 |
| Third | 0.29 | 0.34 | 0.90 | 2.3 | 13 | 2.6 | 4.7 | 5.2 | 32 | 8.2 |
