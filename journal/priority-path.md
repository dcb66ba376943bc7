# A priority path for well-behaved volumes

## The problem

The scheduler put a victim first, and its p99 beside 24 volumes at depth 256 was still 460 to 640 µs,
against 170 to 230 alone. Its *median* was 255 µs against 114, so the delay was no rare event. Tags
order one queue, but a request also waited for a loop iteration to be read, for 120 to 190 µs of device
queue, and for another iteration to be answered. Under load an iteration took about 100 µs.
[batching.md](batching.md) had tuned the constants, and each traded p99 for throughput.

Synchronized bursts gave 1 to 9 ms. Their reservation credit put them in the same phases as the victims.

All figures are from a 32-vCPU EPYC guest whose other CPUs were busy. A spinning thread there loses
2.4 to 5% of its time in interruptions of about 50 µs, and 0.3% in ones above 500 µs. The same binary
varied by a factor of 2 within minutes, so variants were switched inside one running cluster, in phases
of 0.4 to 0.6 s. Tables give the premium tier's p99 in µs for three rounds. Compare within a table only.

## Who gets priority

The dispatch phase is the wrong test. An aggressor has reserved dispatches too, and a Poisson source
near its full reservation falls to the weight phase regularly. `PriorityMeter` is a token bucket at twice
the reservation that is charged for *every* request: a volume is nearly always within it, or stays in
debt. The holder decides, because it sees all stripes. The shard meters the claims.

## The shard

An iteration does all priority work, and then one step of the rest: one packet out, one in, 16
dispatches or one checkpoint slice. A trace of the prototype gave medians of 9, 17, 11 and 7 µs for them.
Each row removes one part, beside 24 volumes at depth 256 and 70% reads:

| Variant | p99 | Median read, write | kIOPS |
|---|---|---|---|
| No aggressors | 198, 206, 232 | 111, 60 | 47 |
| **Everything** | 293, 326, 272 | 148, 105 | 699 |
| Whole iterations and the 120 µs queue, instead of steps | 514, 537, 561 | 220, 261 | 628 |
| Priority requests wait for the next dispatch step | 358, 485, 362 | 165, 136 | 725 |
| Device queue of 120 µs instead of 90 | 379, 289, 322 | 155, 114 | 751 |
| Dispatch in its turn, instead of in every other step | 506, 395, 289 | 144, 102 | 565 |
| Bulk frames wait 200 µs, instead of up to 800 | 358, 297, 342 | 148, 106 | 728 |

Steps were expected to cost throughput, and the first version did: 76 to 85% of FIFO's. The media idled
while the core sent and received. With a refill in every other step, the short queue carries more than
the long one did.

Against FIFO, 24 volumes at depth 256 get 0.89 to 0.98 at 70% reads. At 30% reads, two runs gave 0.93 and
six later ones 0.73 to 0.82, with either binary, so the target of 0.85 is missed there. The likely cause
is that each priority write has two packets and a log block of its own on two shards, which FIFO batches.

The last row is unresolved. Before the refill change, a longer wait gained 15% (486 to 559 kIOPS, and
539 to 590 with FIFO). Afterwards its gain is lost in the noise.

Two dispatch steps of 20 µs of cost were too small (401 kIOPS against 520 with 40 µs). Never flushing a
partial packet on an idle core gained up to 10% for a single aggressor, but would add 200 µs to every
shallow volume above its reservation.

## Shared client cores

On a shared core, victims and aggressors shared a connection, and so all of it was read with priority.
[shared-connections.md](shared-connections.md) had concluded that there is no queue in the socket. That
holds for a steady load only: a burst fills all credit windows at once, and a shard needs 10 ms to read
them.

| Variant, 30% reads | Bursts | 1 MiB writes | 24 at depth 256 |
|---|---|---|---|
| One connection | 5,079, 5,538, 4,358 | 424, 444, 399 | 399, 399, 692 |
| Bulk in flight grows by a block per 20 µs | 1,417, 1,352, 922 | 412, 457, 461 | 358, 403, 395 |
| The same, per 50 µs | 485, 428, 569 | 473, 537, 514 | 553, 432, 643 |
| **A second connection for bulk volumes** | 375, 317, 358 | 247, 237, 293 | 272, 255, 261 |
| Both (20 µs; classes fixed in advance) | 322, 322, 326 | 251, 305, 251 | 276, 251, 247 |

The growth limit is `experiments/bulk-window.patch`. It was dropped because requests to a stalled shard
would fill its window and throttle the core's other volumes. The price is that a volume's *first* burst
still shares the connection.

A channel moves without a reset, which would be a failover: it opens on the other connection, stops
sending until everything is answered, and switches. The simulator's workloads rarely reach the threshold,
so it also ran with a threshold of one block and return delays of 1 to 4 ms: 8,000 seeds passed, with
58,469 moves.

## The agent

An iteration ran a slice of every ready export. Beside 24 volumes at depth 256 on the same agent:

| Bulk exports in one iteration | p99 | kIOPS |
|---|---|---|
| All, 64 KiB each | 561, 358, 668 | 254 |
| One, 64 KiB | 453, 330, 432 | 258 |
| **One, 32 KiB** | 350, 322, 412 | 250 |

An export's meter counts work and not requests, so flushes and reconnect loops use it up too.

An iteration still had one such slice *and* one step of the engine, each typically up to 30 µs, and the
slice ran even when a victim's reply was waiting. Victims' median write latency in µs on a shared agent,
over 4 phases each; the guest's stalls hid any change of the p99.

| | 24 at depth 256, 70% reads | 30% reads | Trims, 30% reads | kIOPS of the second |
|---|---|---|---|---|
| Both in each iteration | 131 | 166 | 163 | 170 |
| No slice while a priority reply is readable | 122 | 146 | 155 | 165 |
| **And slices and steps take turns** | 122 | 137 | 145 | 168 |
| And a slice either sends or receives | 121 | 145 | 140 | 177 |

## What is left

Cycle counters on a saturated shard at 30% reads, with 17,000 priority requests a second:

| Work | Share of the core | Each |
|---|---|---|
| Priority: receive and start; send | 9%; 12% | 5 µs; 7 µs |
| Bulk: receive and verify; send | 27%; 9% | 12 µs; 9 µs |
| Dispatch and commit; copies of `ram` media; checkpoints | 11%; 13%; 4% | 4 µs; 2 µs; 6 µs |
| The loop itself and 36,000 log blocks, against 13,000 with FIFO | 15% | |

FIFO serves the victims in shared packets, 10 ms late. Answering each at once takes a fifth of the core,
in the kernel's TCP, with no function above 2%. While the core is the bottleneck, that bounds the
throughput near 0.8 of FIFO's. No kind of step has more outliers than its share of the time, so the
victims' p99 is their median plus the guest's interruptions. Smaller steps only trade one number for the
other (main job, 30% reads, medians of 10 phases):

| | Write p50; p99, µs | Thousand blocks/s |
|---|---|---|
| **As it is** | 128; 365 | 646 |
| Receive steps of 34 KiB | 118; 319 | 589 |
| 8 dispatches in a step | 117; 324 | 603 |
| 16 pending group commits | 127; 360 | 618 |
| Writes count twice in the device queue | 124; 340 | 639 |

The last row looked free, but a second series gave 328 against 293 µs.

## Stalls of milliseconds

- **Page faults.** The first phase with aggressors had a p99 of 13 to 64 ms. Their queues made the pools
  grow, and `perf` counted 13,000 faults in the shards' `memmove`. Pinned threads now fault in 96 MiB of
  heap at the start. That removed the usual case; a first phase still showed 10 ms now and then, and that
  was not traced.
- **A full log.** Beside scattered writes with the map cache at 1%, the p99 was 78 to 132 ms. Each write
  dirtied a leaf, the checkpoint became long, and the victims' own commits filled the log meanwhile. The
  write delay looked only at the log, and so came too late. With dirty leaves counted against the log, it
  stays below 70% and the p99 is 191 to 241 µs. The aggressors lose up to half of their rate.

## Wrong guesses

- On a slower machine, the standard tier's read p99 was up to twice its write p99. A slow volume's read
  often has to renew its lease first, so the renewal now has priority. The premium tier's and the standard
  tier's overall p99 showed no gain (383 against 375 µs); the extra round trip remains.
- One run on that machine had a stall of 190 ms, and slow store growth was suspected. Growth throttled to
  20 MB/s left the p99 at 175 to 230 µs, so an earlier checkpoint for that case was not added.
