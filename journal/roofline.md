# The distance to the roofline, and the targets that remain

Unless stated, figures are from 9 CPUs of an EPYC guest whose other 23 were busy, with variants
alternating. `results-0.1.0.md` has the results; `batching.md` has the change that mattered most.

## Where a shard's time goes

At its peak with 70% reads, a shard runs at 40 to 50% of the roofline. The rest is in many small parts:

| Share | |
|---|---|
| 39% | Kernel: 23 points in `send` and 10 in `recv`. Packets are not all full |
| 18% | Copies, mostly the cold ones of `ram` media, and their prefetch |
| 10% | Cache misses in the block map |
| 5% | CRC32C |
| 28% | Everything else; none of Keel's other functions is above 0.7% |

The roofline counts the first, second and fourth row only.

## Compiler options: no gain that could be shown

GCC inlines about a dozen small copies and fills per request as `rep movs` and `rep stos`, which start
slowly on this CPU. kIOPS, the median and range of six runs:

| | Peak, reads | Peak, writes | One volume, reads | One volume, writes |
|---|---|---|---|---|
| `-O2` (chosen) | 1,698 (1,537 to 1,822) | 828 (755 to 940) | 468 (336 to 623) | 286 (231 to 370) |
| `-mstringop-strategy=libcall` | 1,611 (1,474 to 1,710) | 790 (685 to 924) | 513 (389 to 727) | 326 (280 to 346) |
| The same, and `-flto` | 1,726 (1,496 to 1,762) | 861 (766 to 889) | 563 (506 to 709) | 306 (294 to 351) |

Shards gain nothing. The client may gain 10 to 20% from link-time optimization, which a quiet machine
would have to confirm; each link would cost 80 s of CPU time. It did not confirm: `-O3 -flto` on the data
plane's libraries gave these medians of six alternating runs.

| | Peak, 70% reads | Peak, writes | One volume, 70% reads | One volume, writes |
|---|---|---|---|---|
| `-O2` | 1,178 | 683 | 346 | 270 |
| `-O3 -flto` | 1,229 | 735 | 362 | 254 |

## A write at depth 1 takes 2.1 to 2.3 round trips

The client sends to the second member only when the first `send` has returned, about 7 µs later,
because loopback runs the receiver's TCP inside that call. Bare fan-out therefore takes about 1.6 round
trips, and the prototype of `write-fan-out.md`, without scheduler or store, takes 23 µs against Keel's
26. p50 in µs, the median of seven runs:

| | Read | Write |
|---|---|---|
| As it is | 19.3 | 25.7 |
| Sending in the first busy iteration after an idle one | 20.1 | 26.2 |
| The same, and spinning on `recv` of the last two sockets beside `epoll` | 26.2 | 31.1 |

Spinning on `recv` was expected to save `epoll`'s wake-up. It probably contends for the socket's lock
with the sender. The probe spins on `recv` too, on one socket. io_uring gained nothing either
(`epoll-or-io-uring.md`).

The bare round trip is 8 or 13 µs depending on the pair of CPUs, so one arbitrary pair gave ratios that
meant little. The benchmark now averages over the pairs that the run uses.

## One volume's writes

One client core's roofline is 440,000 to 570,000 writes a second, and the bare prototype reaches
374,000 to 423,000. The target of 400,000 needs forwarding (`write-fan-out.md`) or several cores for
one volume.

The client's profile has 38 to 46% in `send`, with full packets. A third of that allocates and zeroes the
packets' pages, because this kernel has `init_on_alloc`. AES has 15%, the load generator 11%, CRC32C 5% and
`recv` 5%. Further attempts, switched inside one cluster with the `nvme` profile at a quiet moment, in
kIOPS; each is the median of four phases:

| | 70% reads | Writes |
|---|---|---|
| As it is | 524 | 369 |
| 50 µs of work in an iteration instead of 150 | 500 | 343 |
| 400 µs | 521 | 362 |
| Prefetching each block before its encryption | 520 | 346 |
| Idle shards hold replies for 200 µs too | 561 | 386 |
| For 80 µs | 516 | 355 |

The only gain would add 200 µs to every shallow queue. Through NBD, `keel bench` gets about 100,000 IOPS
from one volume because its one libnbd thread is saturated; four fio jobs get 220,000 to 280,000 reads.

## Core scaling

On a quiet 32-vCPU guest of an older EPYC model, 12 shards reach 0.62 to 0.65 of four times the rate of
3. Their profile shows no lock. To separate the machine from Keel, four independent clusters of 3
shards ran at once, each as `bench/roofline --case scaling` with 8 `--cpus` and a `TMPDIR` of its own:

| kIOPS, three runs | | Share of linear |
|---|---|---|
| 3 shards | 761, 825, 859 | |
| 12 shards | 1,903, 2,093, 2,223 | 0.62, 0.63, 0.65 |
| Four clusters of 3 shards | 2,363, 2,615, 2,482 | 0.78, 0.79, 0.72 |

So the machine itself does not scale to 0.9. The remaining 10 to 20% probably comes from packets: a
volume's six replicas are on three connections in the small cluster and on six in the large one. On
four shards, twice the connections at the same total depth gave 1,026 kIOPS against about 1,330.
Longer batching delays did not win that back (`batching.md`).

## Tuning Vitastor

Version 3.2.3, built from its source outside this repository: an OSD on each storage core, files on
tmpfs, two copies, `immediate_commit`, and its own fio engine. It ran without data checksums, protocol
checksums, encryption or zero-copy sends. kIOPS of four OSDs, one to three runs:

| | Reads | 70% reads | Writes |
|---|---|---|---|
| 12 placement groups | 232, 236, 329 | 184, 174, 226 | 104, 109, 144 |
| 96 placement groups (used) | 258, 264 | 180, 190 | 118, 128 |
| Cached instead of direct I/O | 217 | 162 | 100 |
| Its older store format | 233 | 129 | 74 |
| A receive buffer of 256 KiB | 235, 241 | 177, 188 | 115, 112 |
| Synchronous socket calls | 188, 232 | 136, 130 | 66, 78 |

tmpfs sends Vitastor's io_uring requests to worker threads, whereas Keel's `ram` media is a memory
copy. On an NVMe device the ratio would be lower.

nbdkit runs on the storage CPUs, as Keel does. Allowed onto fio's CPU as well, it answered at depth 1 in
33 µs instead of 70 in a single run, probably because no halted CPU has to wake.
