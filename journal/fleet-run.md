# 400 storage machines

[The results](results-0.1.0.md#separate-machines) have the hardware and the figures. This is how they came about, and what they leave open.

## The rehearsal misled

Eight storage guests and five clients completed about 120,000 IOPS: 15,000 a node, exactly the fleet's
target. From that, 400 single-core guests looked good for 3 million. They carried 0.5 million.

The rehearsal had the fleet's load on each node, but not its fan-in. With 5 clients, a connection
carries thousands of requests a second, and both Keel and the tunnel put many in one packet. With 150, it
carries under ten. At 1,000 IOPS a node, a storage guest received 3,100 packets a second and sent 2,000,
and it saturated at about 12,000. Two of them, in percent of their one CPU:

| Load | Keel | Tunnel | Stolen | Idle |
|---|---|---|---|---|
| 400 IOPS a node | 5, 7 | 17, 26 | under 2, 3 | 74, 55 |
| 1,000 | 11, 9 | 35, 36 | 7, 19 | 29, 13 |
| 1,875 offered | 9, 9 | 48, 46 | 35, 39 | 0 |
| 16 nodes, about 10,000 (one guest) | 12 to 20 | 32 to 42 | 18 to 26 | 8 to 30 |

In `perf`, the shard's own code had 5% of the samples, its system calls 13%, and the tunnel 63 to 66%.
Keel's own time for a request also rose, from about 16 to 60 µs, because nothing is batched. A fleet's
per-request cost is the unbatched one, and a small cluster cannot show it.

## The ping timeout

`sockperf` at 1,000 messages a second showed a p99 of 30 ms and a maximum of 46 ms on one of two pairs,
which trips the default of 40 ms. Eight nodes at 60,000 IOPS, alternately:

| `ping_timeout` | Failovers in 13 s | Read p99, ms | IOPS |
|---|---|---|---|
| 40 ms | 5,327; 665; 9,262 | 1,132; 64; 4,597 | 57,753; 59,970; 54,236 |
| 250 ms | 0; 0; 0 | 71; 64; 72 | 59,858; 59,999; 59,896 |

So it became a configuration key, and the check interval and the stall threshold follow it.

## Two runs

| | First | Second |
|---|---|---|
| `ping_timeout` | 250 ms | 2 s |
| One stall starts continuous pings | Yes | No |
| How 500,000 IOPS began | In one step, after most connections had closed as idle | After three minutes of lower load |
| Completed at that load | 333,000 | 499,000 |
| p99 | 15 s | 188 ms |
| Failovers in that phase | 2,071,000 | 49,000 |

Three things changed at once, so their separate gains are unknown. The second run collapsed in the same
way at 750,000. Neither read a wrong block.

## What broke

| Fault | Since then |
|---|---|
| Some nodes stayed saturated. Four had each pulled 180 to 310 MiB and served under 2,300 reads, where a typical node had pulled 2 MiB and served 36,000. About 5,000 stripes were degraded all the time, and after the rack's return, about 25,000 | [Probes and rejoins are paced](congestion.md). The guess had been that the rejoin delay was too short |
| At 750,000 offered, 2.3 million failovers lowered the throughput to 413,000 | [The timeout learns](congestion.md) |
| Meanwhile up to 139 live nodes counted as down, the leader changed every 5 to 15 s, and detaches timed out | [The cache and the heartbeats go first](controller-overload.md) |
| One controller won admission. Its 50 clients created their volumes in 30 s, and the others needed 70 to 80 s | [Controllers take turns](controller-scale.md) |

## A rehearsal with the fan-in

The second rehearsal had 9 storage guests, and 140 clients on 4 guests, all with one vCPU, and
`ping_timeout = "500ms"`. In two runs, every stripe was clean within 8 s of a node's restart and of the end
of a partition. The second offered 27,000 IOPS and completed 21,400, with 333 failovers, and the next
phase had the p99 of the first. Its three single-core controllers lost their leader once without a
fault, when all clients detached at once. The old version was not run on these guests.

## What is not fixed

- **Read leases are renewed for each stripe.** A stripe that is read less than once a second sends two
  renewals with most reads. One renewal for a connection would remove them. Their share was not measured.
- **Placement ignores the client.** Keeping a host's volumes on a few dozen nodes would restore batching,
  and cost some spread of a rebuild.

The run near 1,000 machines was dropped: it would have measured the same tunnel.
