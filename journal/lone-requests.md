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

## What remains

1. Four cores sell 199,000 IOPS, because the main job reserves 190,000. With a node down and 30% reads, the other three
   would need 113,000 requests a second each, and serve about 87,000. Selling 150,000 would close that gap.
2. A lone write still takes a whole log block. Under load, about three share one.
3. Prefetching the sessions of a batch, and polling the UDP socket without epoll, might each gain a few percent.
