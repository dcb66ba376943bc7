# Batching the connections of backlogged clients

## The problem

In the main job a shard's core is the bottleneck, and a profile put half of its time in the kernel's TCP
path. Each iteration read and flushed every ready connection, so a call moved only the few frames of one
iteration, and the iteration was long. A victim's request waits for about three iterations: one to be
read, one or more for the device, one to be sent.

An aggressor gains nothing from prompt service. Its next request only joins a queue that is already deep.

## The change

A connection with at least 8 blocks waiting in the scheduler is *backlogged*. The shard serves one such
connection per iteration, and each at most once per 100 µs in each direction. A reply to a request that was
dispatched in a reserved phase is sent at once, which protects a victim that shares a connection with an
aggressor.

## Variants

The main job with 2 MiB prefilled per volume and phases of 2.5 s, on an idle 32-vCPU EPYC guest. The
variants ran in turn, three rounds. The p99 is the worse of reads and writes of the worst well-behaved pool,
in microseconds.

| Variant | p99, 70% reads | kIOPS | p99, 30% reads | kIOPS |
|---|---|---|---|---|
| No batching | 514, 586, 676 | 378, 355, 341 | 569, 1,745, 586 | 311, 305, 319 |
| **Interval 100 µs (chosen)** | 510, 586, 545 | 442, 408, 401 | 522, 618, 545 | 367, 336, 360 |
| Interval 200 µs | 477, 791, 545 | 433, 369, 417 | 586, 700, 618 | 352, 271, 332 |
| 100 µs, at most 40 µs of cost dispatched per iteration | 403, 489, 461 | 445, 368, 390 | 465, 522, 473 | 340, 313, 334 |
| 200 µs, the same, and reads of 64 KiB | 498, 502, 416 | 411, 359, 431 | 522, 528, 502 | 309, 309, 330 |
| 100 µs, credit window 48 instead of 128 | 545, 498, 473 | 383, 419, 451 | 561, 502, 586 | 337, 371, 340 |
| 200 µs, device queue 200 µs instead of 120 µs | 750, 643, 676 | 488, 536, 532 | 692, 692, 717 | 425, 420, 418 |
| 100 µs, device queue 80 µs | 387, 717, 346 | 350, 343, 388 | 440, 469, 408 | 312, 312, 345 |

Batching by itself gains about 15% of throughput, and does not raise the p99.

The rest is one trade-off: whatever makes an iteration do more raises both the throughput and the p99. The
depth of the device queue is the strongest control, from 400 µs at 80,000 IOPS a core to 700 µs at 105,000
(30% reads). It stays in the middle.

Two guesses were wrong. A smaller credit window was expected to keep the queued data in the L2 cache and so
speed up the checksums and copies; it changed nothing measurable. And a profile taken while compilers ran on
the other CPUs blamed cache misses in CRC32C for 19% of the time; on the idle machine it is 11%.

## The regression that the main job did not show

The main job puts victims and aggressors on different client cores. With `--mix` they share cores, and so
connections, and the first version of the batching was far outside the 1,000 µs budget. Worst p99 of either
read share, three runs each:

| Version, with `--mix` | p99, µs |
|---|---|
| As first written | 179,306, 5,603, 9,241 |
| A read that fills the buffer makes the connection urgent again | 2,073, 1,630, 1,679 |
| No batching at all, for comparison | 1,073, 946, 1,106 |
| A connection for each volume, with batching, for comparison | 1,548, 1,597, 1,810 |
| No batching of a connection that carries a volume within its reservation | 1,020, 930, 1,090 |
| **The same, and the client issues 20 µs of work per iteration instead of 50 (chosen)** | 938, 938, 831 |
| The same, and a credit window of 64 instead of 128 | 840, 725, 733 |

The first row was head-of-line blocking: reading 128 KiB per batch was slower than the aggressors sent, so
their queue moved from the scheduler into the socket, in front of the victims. The claim that a shared
connection is harmless holds only while the shard drains it.

The fourth row shows that the rest of the delay is not in the shard's socket. It is probably the client core,
which receives the aggressors' replies in larger bursts; that was not traced. The smaller credit window was
not adopted, because its cost on slower media and networks is unmeasured.

## Where a shard's time went after that

| Share | |
|---|---|
| 48% | Kernel, of which 18 points are copies to and from sockets |
| 25% | Keel's own code; no function is above 1.3% |
| 15% | The C library, nearly all `memmove`: into a buffer, to and from the `ram` device, into the output |
| 11% | CRC32C: once for a read, twice for a write (on arrival, and again for the log's torn-write check) |

## Batching by packets, on both ends

The interval above applied only to shards. With four volumes at depth 128 the kernel still took 60% of a
shard and 66% of a client, and one volume reached 240,000 reads a second. `socket-copies.md` then showed
that a packet costs about 7 µs whether it carries 1 block or 8. The client issued 20 µs of work per
iteration and flushed every connection, so its packets carried two or three requests.

All figures are kIOPS on 9 CPUs of a guest whose other 23 were busy, so runs differ by 15%. Variants ran
alternately. "Peak" is four volumes at depth 128 on four shards; "one" is one volume at depth 256.

| When a held frame is sent (single runs, 70% reads) | Peak | One | One, `nvme`, depth 4 |
|---|---|---|---|
| In every iteration, as before | 619 to 714 | 154 to 157 | 39 |
| As in Nagle's algorithm: once as much is held as is in flight | 1,046 | 179 | |
| At a full packet or after 200 µs | 1,082, 1,094 | 342 | 13 |
| **The same, or in the first iteration without work (chosen)** | 971, 983 | 402 | 39 |

Nagle's rule was the first guess, and fails exactly when the client is the bottleneck: the queue is then in
the client, little is in flight, and so nothing is held. A timer alone triples the latency of shallow queues.
Holding only while the core is busy needs no threshold on the depth, because an idle core loses nothing by
sending. A first test seemed to show that flushing when idle removes the whole gain. It had defined idle as
3 µs without a frame, measured from the previous flush, which nearly every iteration exceeded.

Each change by itself, three runs:

| | Peak: reads | 70% reads | writes | One: reads | 70% reads | writes |
|---|---|---|---|---|---|---|
| Before | 870, 897, 1,044 | 699, 756, 790 | 529, 530, 566 | 233, 245, 258 | 152, 194, 210 | 123, 134, 138 |
| Held while busy | 1,427, 1,560, 1,588 | 1,217, 1,270, 1,367 | 710, 748, 799 | 354, 425, 524 | 371, 433, 453 | 277, 282, 288 |
| And cut at whole packets (chosen) | 1,222, 1,533, 1,654 | 1,086, 1,218, 1,370 | 646, 665, 874 | 368, 429, 576 | 316, 432, 461 | 188, 263, 302 |

The cut is within the noise. It stays on the evidence of the microbenchmark: a 64 KiB chunk and its header
are just over one packet. Depth 1 did not change measurably (p50 18.6 to 20.6 µs).

The main job, with four client cores and a small working set, went from 84,000 and 85,000 IOPS per storage
core at the tag `baseline` to 110,000 and 130,000. The worst p99 was 457 and 766 µs before, and 528 and 465
after. That pair also spans some changes to the store and to read steering.

### The client's work per iteration

Shards that are not saturated reply in small packets, and the client reads every ready socket in each
iteration. On `nvme`, `recv` took 16% of its core against 8% without a profile. While no volume on the core
has priority, it now issues 150 µs of work per iteration instead of 20. Medians, with the range:

| | 20 µs | 150 µs |
|---|---|---|
| One, `nvme`, 70% reads (6 runs) | 345 (296 to 405) | 439 (330 to 507) |
| Peak, 70% reads (3 runs) | 1,331 (1,243 to 1,349) | 1,502 (1,416 to 1,558) |
| NBD, four jobs, reads (9 runs) | 263 (194 to 299) | 254 (218 to 328) |

### What gained nothing

With eight connections to each shard at depth 64 each, medians of six runs: a limit of 100, 200, 400 and
800 µs gave 935, 1,026, 1,049 and 1,036. Waiting for 20 µs of idleness before an idle flush gave 854.

## Slack: the holder tells every shard how long a frame may wait

Beside priority requests, 24 volumes at depth 256 got only 0.65 to 0.75 of FIFO's throughput at 30%
reads. Cycle counters around each step showed that only one shard had a queue. The other three were idle
for 2% of the time, and each idle moment flushed their replies: 20,000 packets a second, a fifth full,
for 14% of the core. They stayed just short of saturation on overhead, and could not take reads from the
fourth. "An idle core loses nothing by sending" was wrong.

Only the holder knows that a volume is backlogged *somewhere*. It now puts a *slack* in each request, a
fraction of the volume's mean wait in the schedulers, and both ends honor it even when idle. A volume that
does not queue has no slack, so shallow queues and hot blocks are unaffected.

Variants were switched inside one cluster in phases of 0.4 s, with 4 shards and 6 client cores on a busy
guest. Medians of kIOPS at 30% reads; compare within a table only.

| First attempts, 24 at depth 256, 5 phases each | kIOPS |
|---|---|
| As before | 582 |
| A device queue of 110 µs instead of 90 | 568 |
| Two pending group commits instead of four | 568 |
| 120 frames in a packet instead of 30 | 580 |
| No idle flush behind a *local* queue of 300 µs | 597 |
| Receive steps of 140 KiB instead of 68 | 606 |

| Slack, 8 phases each | 24 at depth 256 | Victims' write p99, µs | Main job: thousand blocks/s |
|---|---|---|---|
| None | 496 (445 to 513) | 264 | 571 |
| **1/8 of the queue time (chosen)** | 569 (514 to 622) | 307 | 624 |
| 1/4 | 579 (487 to 629) | 305 | 596 |
| 1/4, and the shard lets input collect for 100 µs | 582 (546 to 632) | 301 | 602 |

A later series gave 516 against 572 kIOPS, with a write p99 of 291 against 281 µs.

A client core that also serves priority requests made 48,000 receive calls a second for one deep volume,
against 15,000 with FIFO. It now lets replies collect for 200 µs while it has requests to issue: 207 to
222 kIOPS. Always issuing first gave 272 to 311 in another series, but would move the backlog from the
core's scheduler into its sockets, where weights do not apply.

## Slack for each stripe

With eight nodes, a saturated shard still had under four requests in a packet. Its queue took 4 ms, but the slack followed a
volume's mean over all shards, and was 0.2 ms. Runs differed by 20%, so the variants alternated every second within one run of
`bench/rates --cases uniform`. kIOPS of the large reservations, as means of 13 seconds:

| Slack | First run | Second run |
|---|---|---|
| A quarter of the volume's queue time | 495 | 566 |
| Three quarters of it | 516 | |
| At least a quarter of the stripe's queue time | 496 | |
| Half of it | 538 | 593 |
| Three quarters | | 615 |
| **All of it** | | 627 |

With 300 clients at depth 8, it saves 10% of the packets and gains 1%.
