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

## What those runs left open

- **Read leases are renewed for each stripe.** A stripe that is read less than once a second sends two
  renewals with most reads. One renewal for a connection would remove them. Their share was not measured.
- **Placement ignores the client.** Keeping a host's volumes on a few dozen nodes would restore batching,
  and cost some spread of a rebuild.

The run near 1,000 machines was dropped: it would have measured the same tunnel.

## With datagrams and the health estimate

These runs use the default `ping_timeout`. Storage guests have two vCPUs, one pinned shard and `ram` media with the `nvme`
profile; `space_overcommit = inf` and `capacity_iops_min = 200000` admit the thin volumes. The load is open loop, 4 KiB and
70% reads. The *network* is a UDP echo with 4 KiB replies between all clients and storage guests, during the same load.
Each figure is from one run, and the guests' speeds differ by up to a factor of two. No run read a wrong block or failed a
request.

### Eight nodes

At 0b6cf11, with 150 clients on five guests. The rows from 112,000 on have equal rates within a tier.

| Offered | Completed | p50; p99, ms | Network's p99, ms | Failovers in 4 to 5 s | Most degraded | Packets a request |
|---|---|---|---|---|---|---|
| 16,000 | 16,000 | 2.4; 12 | 11 | 0 | 0 | 3.2 |
| 48,000 | 48,000 | 4.1; 26 | 21 | 0 | 0 | 3.3 |
| 64,000 | 64,000 | 5.3; 43 | 27 | 1 | 0 | 3.0 |
| 88,000 | 88,000 | 7.0; 69 | 33 | 111 | 1.6% | 2.8 |
| 112,000 | 110,000 | 13; 633 | 44 | 340 | 4.5% | 2.5 |
| 143,000 | 143,000 | 20; 535 | 68 | 95 | 1.3% | 2.2 |
| 287,000 | 225,000 | 163; 3,003 | 145 | 140 | 1.3% | 1.6 |

Two seconds after the overload, every stripe was clean and the network's p99 was 6 ms. Batching raises the throughput with
the backlog, so there is no sharp peak: 143,000 is the highest tested rate that completed.

**Few clients for each node.** Placement that keeps a host's volumes on few nodes would lower a node's fan-in. The same
load from 15 clients in place of 150 estimates the gain:

| IOPS | Packets a request: 150; 15 clients | p50, ms | p99, ms |
|---|---|---|---|
| 32,000 | 3.7; 2.8 | 3.3; 2.6 | 21; 12 |
| 64,000 | 3.0; 2.4 | 5.3; 3.6 | 43; 25 |
| 88,000 | 2.8; 2.1 | 7.0; 6.1 | 69; 497 |
| 120,000 | 2.4; 1.8 | 14; 9.4 | 1,653; 58 |

That saves a quarter of the packets, and the last two p99s are too noisy to compare. Both cases had five tunnel peers,
so the estimate leaves out the tunnel's cost for each peer. Such placement is not built.

### 400 nodes

At 2ee83e8: 20 racks, three controllers with 8 vCPUs, 150 client guests with 4 vCPUs and two workers, 30,063 volumes and
247,310 stripes. Creating, attaching and prefilling took 85 s, and 163 million blocks were checked.

```sh
bench/fleet-scenario faults --nodes 400 --workers 0-1 --node-iops 1000 1500 2000 3000 4000 5500 7500
```

| Phase | Completed | p50; p99, ms | Network's p99, ms | Failovers | Most degraded | Packets a request |
|---|---|---|---|---|---|---|
| Alone | 399,000 | 2.0; 142 | 88 | 2,235 | 0.3% | 3.6 |
| With aggressors | 540,000 | 2.5; 110 | 84 | 2,020 | 0.5% | 3.8 |
| A node is down for 4 s | 540,000 | 2.5; 120 | 90 | 3,313 | 1.0% | 3.6 |
| The leader is killed; a new one takes 2.9 s | 540,000 | 2.4; 120 | 87 | 1,570 | 1.1% | 3.8 |
| A rack is cut off for 8 s | 538,000 | 2.4; 125 | 92 | 28,554 | 16% | 3.9 |
| 800,000 offered | 797,000 | 2.2; 283 | 126 | 3,592 | 6% | 3.8 |
| 1.2 million | 1,194,000 | 3.0; 472 | 176 | 5,265 | 6% | 3.5 |
| 1.6 million | 1,590,000 | 5.1; 1,334 | 165 | 9,703 | 6% | 3.3 |
| 2.2 million | 2,155,000 | 27; 4,463 | 188 | 17,214 | 21% | 3.1 |

- The network's median was 1.7 ms at the lightest load, and its p99 fell to 5 ms between phases. The cause of its stalls
  under load is unknown. They hide smaller effects, such as that of the aggressors: the worst victims' p99 was 1.08 times
  that alone. The highest rate was 1.035 times a cap.
- The median p99 of the 12,632 volumes without a replica on a faulted node was 70 ms before the faults, and 80 to 83 ms
  during them. The longest request took 8.5 s, while the rack was cut off.
- At 2.2 million, up to 25 live nodes counted as down for 3 s. The leader kept its role.
- One part was late for the phase of 3 million, so that phase has no report. The shards served 7% more reads than before.
- A node completed 5,400 IOPS, 30% of the rate of one among eight. It had about 300 connections.

`perf` on ten storage guests at 2.2 million IOPS, in percent of both vCPUs:

| Tunnel and its kernel workers | Shard: kernel | Shard: user space | Idle |
|---|---|---|---|
| 37 | 11 | 7 | 42 |

A guest then received 9,100 packets a second and sent 7,700, and the network's median was 22 ms. So the tunnel queues before
the vCPUs are full.

### Returning nodes did not rejoin

The restarted node's stripes stayed degraded for the remaining 230 s, and so did those of six nodes of the rack. Such a
node received 16,000 packets a second in place of 2,500, and served 15 reads. Thirty nodes with 150 clients on 50 guests
reproduced it, and a count of the messages showed two causes:

| Cause | Change |
|---|---|
| Holders whose sync waited sent 10,000 pings a second. The [ping budget](ping-budget.md) should have limited them, but each pause of 0.5 ms exempted the pings behind it, and a shard that sleeps or shares its CPU pauses constantly | Stalls exempt pings for at most a tenth of the time |
| The full link made holders abandon and repeat their syncs, and each superseded sync still took its turn in `PullAdmission` | A repeated sync replaces its waiting predecessor |

Three nodes were restarted together. With only the second change, two of them had not rejoined after 20 s. With both, all
three rejoined in 4 to 7 s. Neither change has run on 400 nodes.

### Thirty nodes after those changes

| Offered | Completed | p50; p99, ms | Network's p99, ms | Failovers | Most degraded |
|---|---|---|---|---|---|
| 42,000 | 42,000 | 2.1; 7.2 | 6.4 | 6 | 0 |
| 42,000; three nodes are cut off for 8 s | 42,000 | 2.0; 16 | 9.1 | 4,156 | 30% |
| 89,000 | 90,000 | 2.2; 13 | 11 | 55 | 4.2% |
| 149,000 | 149,000 | 3.4; 22 | 17 | 25 | 4.1% |
| 209,000 | 209,000 | 5.3; 35 | 25 | 63 | 3.9% |
| 268,000 | 268,000 | 8.5; 51 | 29 | 988 | 5.9% |
| 537,000 | 517,000 | 59; 633 | 59 | 3,075 | 10% |

Every stripe was clean 4 s after the last row.

**Still open.** Two of the three nodes rejoined within 8 s of the partition's end. The third stayed at 11,000 packets a
second, and about 750 stripes remained degraded until the load fell 50 s later. The budget's 4,000 pings a second suit a
shard's CPU, but are a third of what that guest's link carries. False failovers, and so syncs, also remain at every load.

## 400 nodes with host locality

At 3a31de1, with unpinned shards, and otherwise the settings above. [Performance](../docs/performance.md#separate-machines)
has the figures. Each is from one run. The placement, the failure detector and the client guests all changed since the
run that completed 2.15 million IOPS, so their separate gains are unknown.

**A guest's tunnel uses at most one CPU**, so many small client guests carry more than a few large ones. With 16 nodes:

| Client guests | Clients | Offered; completed | p99 |
|---|---|---|---|
| 2 with 8 vCPUs | 80, with 15 volumes each as in the fleet | 160,000; 116,000 | 6.3 s; each client guest dropped 11,000 packets a second |
| 2 with 8 vCPUs; pinned shards | 8 | 240,000; 231,000 | 2.2 s |
| 5 with 3 vCPUs | 10 | 240,000; 236,000 | 1.1 s |

The large run therefore had 194 clients, not the fleet's 2,000. The last row is its baseline. Only 500 guests were
available, so it had the same client vCPUs for each node, but 22% fewer client tunnels. With 6 million IOPS offered, six
parts did not finish, and the nodes counted 11,570 requests a second each. That is 88% of the baseline's counters, and
78% of its clients' figure. `perf` on ten guests of each kind, in percent of all their vCPUs:

| | Tunnel and kernel workers | Keel: kernel | Keel: user space | Idle |
|---|---|---|---|---|
| Storage | 30 | 11 | 9 | 48 |
| Client, with two workers | 32 | 16 | 24 | 26 |

The client guests were the limit: the tunnel's process took 0.9 CPUs on average, and each worker 0.7. Up to 64% of some
guests' time was stolen. The echo probe failed in this run, so the network's round trip is known only for 16 nodes.

| Phase, at 1.5 million IOPS | p99 of all, ms | Own p99 of 13,988 unaffected volumes: median; 99th percentile | Failovers |
|---|---|---|---|
| Alone | 296 | 32; 292 | 2,770 |
| With aggressors | 186 | 31; 350 | 5 |
| A node is down for 3 s | 1,569 | 32; 472 | 1,271 |
| The leader is killed; a new one within 3.5 s | 575 | 29; 350 | 0 |
| A rack is cut off for 8 s | 549 | 32; 426 | 25,495 |

The restarted node's stripes were clean within 8 s. The rack's 36,458 degraded stripes fell to 15,435 after 15 s and to
807 after 43 s, while the load quadrupled. The run ended there, so it does not show a complete recovery.
