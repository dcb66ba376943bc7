# The cost of a lone request

With a client for each volume, requests no longer share packets, system calls or log blocks.
[Performance](../docs/performance.md#hundreds-of-clients) has the current figures.

## The roofline

A bare core that answers 300 peers over UDP serves 110,000 to 208,000 requests a second, depending on the guest. At 70%
reads a client's request is 1.3 shard requests. A shard needs about 10 µs for one with 7 client cores, and about 14 µs
with 20. The likely cause of the difference is cache lines that cross between more cores; that was not confirmed.

| A shard's CPU time | Share |
|---|---|
| Kernel | 56 to 61%. `sendmsg` alone is 40%, and on loopback includes the delivery to the client |
| Keel | 29 to 35%, in a flat profile. Its largest entries, at 2 to 3% each, are the first touches of a session and a map |
| libc | 6% |
| CRC32C | 2% |
| Reading the clock | About 1%; it was 5% |

[Neither io_uring nor `sendmmsg`](datagrams.md#io_uring-and-sendmmsg) changes the kernel's part by much.

## Collapses that were not CPU time

The first diagnosis of the collapse above 171,000 IOPS was that admission sold more than the cores had. A trace of each
shard's frames by type, every 250 ms, showed that the cores did other things.

- **The log.** A lone write takes a log block. A small store has a small log, so it checkpointed continuously and paused
  its writers. On three nodes at 30% reads, 87,000 to 97,000 IOPS completed, and 149,000 with a log of 200 MiB. The log
  now grows when it is half full within a second of the previous checkpoint.
- **Store growth.** Stalls of 100 to 600 ms in a run's first phase were writes that waited for the store to grow after
  the prefill. Large writes now slow down when the store is behind, even if they conform.
- **TCP.** After one stall, [no connection returned to UDP](datagrams.md#the-way-back-from-tcp).
- **Pings.** Clients took a queue for a stall, and [their pings took the core](ping-budget.md).

## Longer turns

Backlogged volumes took turns of one request, so even a saturated shard answered each in a packet of its own. A turn now
has one block for every 16 waiting volumes, up to 8. With few volumes nothing changes, and with many each waits for
milliseconds anyway. Its replies then share a packet, and so do the requests that they release.

Three shards and four client cores on 8-vCPU guests, 300 clients at depth 8, fully booked, alternately on three guests:

| Turn | kIOPS at 70% reads | At 30% | Lowest second ÷ reservation at 30% |
|---|---|---|---|
| One request | 133, 197, 138 | 108, 168, 113 | 0.66, 0.69, 0.52 |
| Up to 8 blocks | 297, 265, 270 | 217, 205, 167 | 1.23, 1.10, 1.01 |

A fully booked cluster with a node down still missed its reservations. There, nearly all service is reserved, and a
backlogged volume never has a second request due, so its turns stayed at one request. The first plan was to sell 150,000
IOPS instead of 199,000. Instead, a reserved turn may now take 20 ms of its reservation in advance. With 249 backlogged
clients, 30% reads and a node down, the lowest second rose from 0.61 to 1.01 times the reservation, and the throughput
by 10 to 25% (single runs). That did not hold with 20 client cores, where a request costs a shard more: four runs
completed 162,000 to 206,000 of the 199,000 reserved IOPS, and their lowest seconds were 0.39 to 0.95.

A trace of one shard in that phase showed 40,000 requests in 40,000 datagrams every half second, although each waited for
13 ms in the scheduler. A client sent one request to a shard every few milliseconds, and its slack ended after 1 ms. The
longest waits, 45 to 60 ms, were the debt of a shifted tag plus a turn taken in advance. Single runs on a busy guest, with
six client cores:

| Slack ÷ queue time, and its bound | Debt | Turn | Lowest second ÷ reservation at 70%; 30% reads | Longest request, ms |
|---|---|---|---|---|
| 1/8, 1 ms | 40 ms | 8 | 1.16; 1.03 | 58; 64 |
| 1/8, 4 ms | 40 ms | 8 | 1.28; 1.18 | 60; 57 |
| 1/2, 10 ms | 40 ms | 8 | 1.11; 1.01 | 89; 56 |
| 1/8, 1 ms | 40 ms | 4 | 1.17; 1.04 | 109; 72 |
| 1/8, 1 ms | 20 ms | 8 | 1.14; 1.04 | 43; 41 |
| **1/4, 4 ms (chosen)** | **20 ms** | 8 | 1.59; 1.28 | 44; 42 |

On an idle guest with 20 client cores, three alternating runs, the lowest second with a node down rose from 0.50 to 0.81
to 0.78 to 1.04, and the longest accepted request fell from 65 to 70 ms to 49 to 51. The main job did not change. With a
node down a write still takes 11 µs, in a flat profile of cache misses: the backlog of 8 MB does not fit the L2 cache.

## The last few percent

After those changes, a lone request takes 13 to 14 µs, and a bare UDP server 6.4 µs on the same guest. Runs in sequence
differ by more than any of the following gains, so both variants ran interleaved or side by side.

| Change | A shard's CPU time for a request | Kept |
|---|---|---|
| Prefetch the session, member and volume | −2 to −3% | Yes |
| Prefetch the store's layer | −0.4 to −1.3% | Yes |
| Prefetch the connections of a whole batch of datagrams | −1% | No |
| Keep the UDP socket out of epoll | −1.4 to −5.8% with `recvmmsg` in each poll. The form that was kept uses `ppoll`, and was not measured apart | Yes |
| A second socket for sending | −2% | No: replies would come from another port |
| `sendmmsg` | −1.7% | No: it needs a second output queue |
| Polls that are three times as long | −3% | No: a conforming request waits for one |
| No background step to restart the checkpoint timer | One poll less for every 3 to 10 requests; the time was not measured apart | Yes |
| Link-time optimization | −6% of the user time, so −2.5% | No: each link takes 80 s |

All of them together would give about 11 µs. The target of 75,000 IOPS with every p99 in budget needs about 9 µs, of which
the kernel takes 7. So the next large step is to bypass the kernel's UDP stack, with AF_XDP or DPDK, which loopback cannot
show.

## Eight nodes with deep queues

`bench/rates --cases uniform weights --interfaces native --read-percents 30 --duration 3s` on an idle 32-vCPU guest, three
alternating runs:

| | Release 0.1.0 | With the core scheduler and datagrams |
|---|---|---|
| Reserved kIOPS | 490 to 498 | 399 |
| Lowest second ÷ reservation with a node down | 1.10, 0.71, 0.78 | 1.21, 0.72, 1.47 |
| Largest error of a weighted share, without victims | 9, 3, 15% | 16, 37, 16% |
| With victims | 21, 15, 11% | 15, 22, 31% |
| kIOPS without victims | 820 to 1,030 | 889 to 941 |

So the missed seconds are not new. The shares had [a fault in the tags](weights.md#in-the-credit-of-heavy-flows), although I
had suspected saturated cores.

A trace of a missed second showed one shard with 78,000 requests a second, all in the base phase or conforming, while six
others served 170,000 to 210,000. Its profile had the same shape as theirs, and even its CRC32C of a block took twice as long.
So that vCPU was slow, presumably through the host's other guests. Episodes of 100 to 500 ms, in which one shard needs 18 µs
for a lone request, also decide the p99 of `bench/fan-in` on such a host. [A longer slack](batching.md#slack-for-each-stripe)
gains 10% there, which is not always enough.

## What remains

1. A lone write still takes a whole log block. Under load, about three share one.
2. Near saturation, replies wait for up to 9 ms in their send jobs, and the pings that this causes are answered first.
   A trace by the millisecond shows no stall behind it: the scheduler's queue is empty, and all 300 connections have a
   reply waiting. A client sends a shard 200 requests a second, so replies share packets only once they have waited 5 ms.
3. A shard measures its capacity at its start. On a guest whose other CPUs ran compilers, the same cores were about 35%
   slower, and a fully booked cluster missed both its budgets and its reservations.
