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

## Where a shard's time goes now

| Share | |
|---|---|
| 48% | Kernel, of which 18 points are copies to and from sockets |
| 25% | Keel's own code; no function is above 1.3% |
| 15% | The C library, nearly all `memmove`: into a buffer, to and from the `ram` device, into the output |
| 11% | CRC32C: once for a read, twice for a write (on arrival, and again for the log's torn-write check) |

Not tried yet: deriving the log's checksum from the verified block checksums, and sending read data from its
buffer with `sendmsg` instead of copying it.
