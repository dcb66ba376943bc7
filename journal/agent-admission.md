# What an agent admits, and its memory

## Reservations

A volume got half its reservation when its agent was short of cores, and the agent only logged a warning above 45,000
IOPS a core ([reservable-iops.md](reservable-iops.md)). The reason for not refusing was that it would keep a database down.
That holds for a restart, which is still never refused. A new attach can go to another host.

| Capacity of a core | |
|---|---|
| The constant 45,000 | With 17 backlogged volumes on a busy machine, a core served as few as 43,000 NBD writes a second |
| The rate seen under load (not built) | It is known only after the volumes are attached |
| A calibration through both exports (not built) | It needs an NBD client in the agent, and the busy machine's spread is larger than its gain |
| **A third of the rate that the node's calibration gives for the client's side of a write** | 5.2 to 5.7 µs a write, so 58,000 to 64,000 IOPS. NBD books twice its reservation |

The factors 3 and 2 were guesses, which `bench/vhost --case booked` then tested: 16 backlogged volumes book the whole core,
beside a rival of weight 1,000. Four runs on 6 CPUs of a guest whose other 26 were compiling:

| | kIOPS in all | Lowest second ÷ reservation |
|---|---|---|
| NBD reads | 54, 83, 120, 89 | 1.31, 2.51, 3.83, 2.80 |
| NBD writes | 43, 63, 66, 61 | 1.05, 2.02, 2.07, 1.81 |
| vhost reads | 178, 200, 219, 116 | 2.52, 2.90, 3.33, 1.69 |
| vhost writes | 100, 126, 135, 87 | 1.21, 1.68, 1.85, 1.20 |

The worst runs leave no room to sell more. Open-loop volumes, whose requests arrive alone, were not measured.

The calibration runs at the first attach, so it does not lengthen a restart. It counts the thread's CPU time, which load
barely changes. Emulation and sanitizers do, so the result is at least 20,000. A development cluster's one agent stands for
all hosts, and has no limit. Admission precedes the lease, because a forced attach must not fence a holder and then fail.

## Memory

Each NBD connection could hold 8 MiB, and the pools never shrink: 500 exports took 4 GiB and kept it.

| Option | Why not |
|---|---|
| One limit for a core | Stalled volumes and clients that read no replies would stop all others |
| An equal part for each export | With 500 exports, no part holds a request of 1 MiB |
| Returning memory to the kernel | It lowers no peak, and unmapping stalls the core |
| **1 MiB for each export, and 256 MiB of a core to borrow from** | |

An export may borrow no more than is still free, as in a switch's shared buffer, so busy exports converge to equal amounts.
That alone would starve a request that is larger than the remainder, so an export that has borrowed nothing goes first. The
rejected options were not built. With 200 exports that each kept eight 1 MiB writes in flight through NBD, the agent's peak
resident memory fell from 1,774 to 579 MiB (one run each).

If exports that make no progress hold all the shared memory, a neighbor's request above 1 MiB [continues in parts](bugs/large-vhost-write-waits-for-stalled-volumes.md).

## Many volumes whose requests arrive alone

With the main job's 300 volumes on one core, vhost-user fell seconds behind at 47,000 IOPS, which admission would have accepted.
Every iteration read all 300 rings, and a request takes several iterations. Now only the 16 most recently busy queues are polled
for 100 ms, and the others for 200 µs. Open loop with 300 volumes, one run each:

| p50 and p99, µs | Writes | 70% reads |
|---|---|---|
| All rings polled, 40,000 IOPS | 553, 2,638 | 545, 1,171 |
| Now | 358, 1,253 | 175, 791 |
| Now, 55,000 IOPS | 285, 709 | 313, 676 |

`bench/vhost --case booked` also books a core (67,285 IOPS) with 128 open-loop volumes that offer 1.1 times their reservations.
They completed all of it in every second through both protocols, with a p99 of 0.6 to 2.9 ms. `--case memory` has 500 exports with eight
1 MiB writes each: the agent kept 1,112 MiB through NBD, and 129 MiB through vhost-user.

## The factor 3 was too small

A later run measured 75,000 IOPS on a vCPU that then slowed down, and 128 open-loop volumes got as little as 0.69 of their reservations. With
fixed bookings, offering 0.95 of them in writes:

| Booked kIOPS | 60 | 75 | 90 |
|---|---|---|---|
| Completed, two runs | 57, 57 | 61, 59 | 50, 76 |
| p99, ms | 80, 1.1 | 1,061, 801 | 2,038, 935 |

An overloaded core does not recover by batching. It takes 13 to 20 µs a write, 60% of it in Keel's own functions with none above 5%, against 29% of 4 µs
for one volume. The likely cause is cache misses, because it serves 128 volumes in turn; the guest has no performance counters. The calibration, which took 3.3 to
5.7 µs on one machine, cannot see that. So the factor is now 5, and the result at most 45,000.

## 45,000 was still too much

On a guest whose other CPUs were compiling, two of five rounds of `--case booked` collapsed through vhost-user. The core completed 31,000 to 60,000
requests a second, volumes got as little as 0.59 of their reservations, and the p99 was 0.2 to 1.1 s. In the other rounds, it served 108,000 to 199,000 reads,
including the rival's. NBD, which books twice the reservation, never missed.

An overbooked core has 70% of its samples in Keel, spread over the first accesses to each object. The likely reason that it stays behind is that up to 32,000
waiting requests leave the cache too. Variants alternated every 30 ms in one agent, with 128 volumes that offered 160,000 IOPS:

| Gain in completed requests | Reads | Writes |
|---|---|---|
| Prefetch the stripe's holder | | −5 to 4% |
| Prefetch the links of its replicas | | −1 to 4% |
| **Both**, which changes a single volume's rate by 0 to 2% | 10 to 12% | 0 to 13% |
| Prefetch the volume's pipeline at submission; not kept, because it depends on the order of its fields | 0 to 5% | 4 to 7% |
| Turns of 32 requests instead of 8 | 0 to 2% | 1% |

None closes the gap, so a core now books at most 30,000, which is below the lowest rate that was seen with a backlog. It costs a third of what a core could book.
Six further rounds through vhost-user met every reservation, with a p99 of 0.2 to 1.2 ms for well-behaved volumes.

A `perf record` at 2,500 Hz was left running by mistake on the measured CPUs, so all figures of this section include its overhead.

## Reservations above one core

With [helpers](several-cores.md), the home keeps 23% of a request through vhost-user-blk, so it books a quarter. A socket export adds a whole request as
before, which leaves NBD and NVMe 24,000 IOPS in place of 15,000. Each helper books all that one stripe may get under skew, which is the reservation up to a core's
capacity. Booking only its even share would let other volumes in, and a hot stripe would take their time. A volume with booked helpers keeps them when it is
idle, because it would otherwise miss its reservation in the 40 ms in which a load starts.
