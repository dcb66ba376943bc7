# Datagrams beside TCP

**Problem.** With hundreds of clients, nearly every request has a packet of its own, and TCP adds a bare
acknowledgment, a socket to poll and a system call for each.

**Design.** A connection has one sequence of numbered frames, and each frame may take either transport. The receiver
handles them in that order. So write order, duplicates and replay need no rule in the replication protocol.

The first version had no reorder buffer. A datagram was sent only when the whole stream was acknowledged, and lost ones
were repeated over TCP. [That trapped connections in TCP](#the-way-back-from-tcp). The next section measures that version.

## Measured

150 clients offer 50,000 IOPS to three nodes, on four 8-vCPU guests. Cells have the range of the p99, in ms.

| Network | With datagrams | TCP alone |
|---|---|---|
| No loss | 0.23 to 0.74 | 0.30 to 4.4 |
| 0.1% loss | 0.4 to 3.1 | 1.5 to 4.8 |
| 1% loss | About 5.1, with 0 to 4 failovers | 6.7 to 7.6, with 74 to 95 failovers |

With an MTU of 1,500, the two are about equal. At 400 IOPS a node, a request takes 3.4 packets instead of 5.0,
including the control plane's.

## What failed

| Attempt | Result |
|---|---|
| Ask for a repeat over TCP after 0.5 ms | When a shard paused for 0.4 ms, every client sent it a TCP segment. The p99 became 3 to 10 ms. The request is now a datagram |
| Datagrams of 17 KiB, for 16 KiB requests | Fragmentation at an MTU of 1,500 halved the calibrated capacity. The limit is now 8,900 bytes |

A wrong frame size in the ring of unacknowledged frames corrupted memory on a real cluster. The simulator had not
found it.

## The way back from TCP

Any stall of 10 ms overflows a shard's UDP socket or the clients' windows, which moves all connections to TCP. A shard
then needs about 10 ms to visit 300 sockets. In that time each connection gets further frames, so it always has an
unacknowledged one in the stream, and never returns. One trace at 90,000 requests a second had 24,000 TCP reads and
13,000 pings a second, for as long as the load lasted.

Datagrams now overtake the stream, and wait in a reorder buffer of at most 16. Their header says where the stream ends,
so the receiver can tell a loss, and asks for one datagram's worth of frames. Three shards at 171,000 IOPS and 30% reads,
on a busy machine:

| | Completed | p50; p99 of writes |
|---|---|---|
| Before | 143,000; 171,000 with 119,000 in the phase before | 16 ms; 1 s in the first run |
| With the reorder buffer, seven runs | 171,000 in each | 0.6 to 3.1 ms; 2.7 to 37 ms |

A network with 1 ms of jitter then caused needless repeats, because pings overtook requests. Once an original and its
repeat have both arrived, a gap must therefore persist for 250 µs.

At 1% loss, a client's reply timeout then grew to its maximum of 5 ms, because every loss looked like a false alarm. A
silence that ends with a gap or a request for a repeat no longer raises it. A lost request for a repeat waited for the next ping,
and is now sent again after 0.5 ms. Several losses in a row can still cause a bypass.

These rules about losses came from one failing seeded test, and went in together, so their separate gains are unknown.
The test of an overloaded link failed with two of the intermediate versions, and nothing aimed at it made it pass again.

## io_uring and sendmmsg

[A bare server](experiments/datagram_server.cc) answered 300 peers on four 8-vCPU guests, three times each. The table has
each guest's median, in thousands of replies a second.

| Server | Guest 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| epoll, `recvmmsg`, and a `sendmsg` for each reply (chosen) | 121 | 147 | 148 | 113 |
| The same with `sendmmsg` | 133 | 143 | 151 | 126 |
| io_uring, with multishot receives and deferred task work | 127 | 149 | 146 | 126 |

The gain is at most 12% of a bare core with batches of 16, and the kernel has 60% of a shard's time. A shard sends two or
three replies between two polls of its device, so it would gain a few percent at best.

## What remains

- Reordering and duplicates have no latency figures on a real network.

## A replayed probe

A shard took a probe's source as the client's address, so a replayed probe redirected its datagrams until the client's next
frame. The source now gets only the echo. Only a datagram with a higher frame count changes the address.
