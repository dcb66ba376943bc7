# A node restarts under 2,000 clients

## The load generator

2,000 `IoContext`s would preallocate 16 GiB, and one thread would need a system call for each in
every iteration. `own_client` volumes instead have an engine and a lease reporter each, on one event
loop that polls only the engines with work. Connections, leases and HTTP calls are real.

Two errors of the generator looked like faults of the product, with client latencies of seconds. The
reporting threads inherited the worker's pinned CPU. And Linux 6.16 gives a process so few futex hash
buckets that `futex_wake` was the top function of the control CPUs.

## The damage

The guess was that handshakes would be the cost: an accept and five HMACs for each client. They did
not appear near the top of the profile, and neither accepts nor handshakes needed a change.

**Level-triggered epoll.** The restarted shard spent two thirds of its time in `sock_poll`,
`ep_try_send_events` and the dispatch of events. It reads a few bulk sockets in each iteration, and
epoll reported 256 of the waiting ones again each time. The longer the queue, the slower it drained,
and a victim's socket was seen once per rotation of the ready list. Sockets are now edge-triggered,
and repeat the event themselves after a receive that may have left bytes.

**Lease reports.** Every holder reported every step of its view changes, each a write to etcd. A node
serves only once its first heartbeat is answered, and that waited in the same queue: the restarted
shard's CPU was idle, and calls to the API took seconds. Holders now collect changes for 50 to 150 ms,
unless one asks for a swap, and wait 3 to 6 times as long as their last call took. In the model of
`report_schedule_test.cc`, that takes the queue of a controller at a third of the offered rate from
1.35 s to at most 0.53 s.

`bench/overload --case storm --read-percent 70` on an 8-vCPU EPYC guest: 3 nodes, one core for all
2,000 clients, and two for etcd, the controller and 2,000 reporting threads. The victims' budget is
1 ms. The first two rows alternated for their last two runs; the third ran after them.

| | Victims' worst 1 s p99, ms | Clients' worst 1 s p99, s | Start until clean, s |
|---|---|---|---|
| Level-triggered | 107, 17, 35, 3.3 | 1.1, 1.7, 1.4, 3.3 | over 11, over 11, 7.8, over 11 |
| Edge-triggered | 1.5, 9.2, 0.34 | 0.28, 0.49, 0.34 | 6.1, 6.8, 4.2 |
| And coalesced reports | 1.5, 0.30, 0.32 | 0.46, 0.24, 0.19 | 4.4, 4.3, 3.8 |

The larger futex hash came with the second row, and has a part in its time until clean. The clients'
own p99 is that of one core doing the failovers of 2,000 hosts. This guest also stalls for
milliseconds on first-touch page faults, with or without a storm.

## A storm of pings

Later runs did not recover at all: the clients' p99 stayed at 100 to 450 ms, even before the kill,
and stripes stayed degraded. After one reply of over 15 ms, the failure detector kept pinging the idle
connection, to see whether the stalls recur. On 6,000 connections, those pings are the next stall, and
a replica on a stalling shard does not rejoin. An idle connection now pings only after several stalls
in a row. In one run of each, the clients' p99 in the last second went from 132 ms to 0.45 ms, and
the time until clean from over 11 s to 3.0 s.

## The time until healthy

It varied from 3 s to over 11 s, although the clients' latency was normal after 2 to 3 s. That was
[the controller's cache](controller-overload.md). It is now 3.9 to 5.4 s on this guest in six runs, and
1.7 to 2.6 s on 32 CPUs.

## A livelock of pings

With three cores for the clients instead of one, victims stalled for 5 to 19 s in three of five runs, and
no run became healthy. The first guess was that the threads of the clients starved the one that grows
the store. A trace of the restarted shard showed otherwise: 86,000 iterations a second, a growing
backlog, about 15 dispatches a second, and no timer at all for 10 s.

A client whose request waits in the scheduler pinged every 10 ms, and 2,000 of them offered more than
a core answers. The shard reads old input first, and sends due output before any other work. Each step
therefore read pings or answered them, and the requests that they were about never ran. One client core
had been too slow to cause this, and so hid it.

| Change | Effect |
|---|---|
| The pause between pings doubles while only pings are answered | A wait of 3 s takes 10 pings, not 300 |
| After 16 sends in a row, other work gets a step | In `congestion_test.cc`, a shard stopped accepting at 110 pinging connections, and now accepts all |

The second also stops a client that floods a shard on purpose. They were not measured separately on a
cluster. No run with six client cores since then has stalled.

## What remains

The victims' worst second is at the budget or slightly above it ([results](results-0.1.0.md#overload-and-recovery)). Before
any fault it is already twice that of the main job, because each request of 2,000 clients has packets
of its own, and has priority too. A profile of the shards during the outage is flat, with half of the time in
`send` and `recv`.
