# Datagrams beside TCP

**Problem.** With hundreds of clients, nearly every request has a packet of its own, and TCP adds a bare
acknowledgment, a socket to poll and a system call for each.

**Design.** A connection has one sequence of numbered frames, and each frame may take either transport. The receiver
takes only the next number. So write order, duplicates and replay need no rule in the replication protocol, and
repeating frames over TCP needs no congestion control of its own. See [the protocol](../docs/design/wire-protocol.md#datagrams).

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

## What remains

- 1% loss still causes a few failovers. The target is none.
- Reordering and duplicates have no latency figures on a real network.
- io_uring has not been measured again at this fan-in.
