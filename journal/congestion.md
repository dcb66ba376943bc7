# Failure detection in an overloaded fleet

On [400 machines](fleet-run.md), an overload caused 2.3 million failovers and lowered the throughput,
and some nodes stayed saturated while they served almost nothing. The shard answers pings ahead of
its scheduler, but nothing puts them ahead of a queue in the network.

## Reproducing it on one machine

`bench/overload --case congestion` puts each of 20 nodes behind an HTB class of 5,000 packets a second.
It has the fleet's 75 volumes for each node, 60 clients and the default `ping_timeout`. It runs 5,000
IOPS, then 30,000, which fills the links, and later cuts one node off for 5 s.

A first version gave one node a quarter of that link. All its 1,194 stripes left it in the first
seconds, and not one returned in the next 12 s, although it then had no requests at all. What it had
was pings.

## Three feedback loops

| Loop | Change |
|---|---|
| Each client pinged a slow shard back to back, to see whether it had recovered. That is a closed loop: N clients see N times one ping's cost, and from some N on, that alone is a stall. The fleet's 150 clients, at 20 pings a second and three packets each, would have taken 9,000 of a node's 12,000 packets a second | The reply has the shard's number of connections, and all clients together send 250 probes a second |
| When all shards are late, each misses the timeout in turn. Every late request also adds a ping | `PingTimeout` doubles while many connections have ended a silence of half the timeout |
| A rejoin takes dozens of packets, and a node that returns is asked for 1,200 within 100 ms. Holders time out on it, leave and start again | `PullAdmission` lets two syncs open their channel at a time, so the round trip paces them |

Single runs on an 8-vCPU EPYC guest. The partition needs about 1,200 failovers.

| | Overload: failovers | p99, ms | Afterwards: failovers | Partition: failovers | p99, ms | Until clean, s |
|---|---|---|---|---|---|---|
| None of the three | 13,339 | 2,802 | 918 | 2,917 | 38 | 7.5 |
| All | 40 | 163 | 0 | 1,258 | 2.9 | 4.7 |
| All but the timeout | 9,306 | 463 | 807 | 1,211 | 2.8 | 4.5 |
| All but the admission | 192 | 146 | 0 | 2,499 | 19 | 4.4 |
| All but the probe budget | 21 | 146 | 0 | 1,233 | 5.1 | 6.0 |

The probe budget gains little here, because with the other two no shard becomes slow. On simulated
time, 100 clients of a hung shard get 86,000 replies in 4 s without it, and under 1,500 with it. That
probes kept the fleet's nodes saturated is therefore an inference, not a measurement.

## Choices

- **One timeout for a core, not for each connection.** A connection that learned by itself would
  tolerate a single slow node, which is the case in which a failover helps.
- **Only silences that end count.** A dead rack never answers, so it cannot slow its own detection.
- **The shard paces rejoins, not the holder.** A holder does not know how many others there are. A fixed
  rate would be too high for these links and needlessly low for real ones.
- **A sync holds its turn only until its channel is open.** Until its first listing, it would wait
  behind the source's recovery queue, and for the whole sync, long copies would block short ones.

## A client's own backlog

`bench/fleet --nodes 200 --node-iops 50` on 8 vCPUs still collapsed: one volume completed nothing for a
minute. The kernel counted thousands of new connections a second, and 27,000 that were closed with unread
data. A poll runs 16 timers, but may read only three sockets. So a core that was opening hundreds of
connections saw 3 s of silence on those whose hello it had not read yet, closed them, and began again.
A check is now skipped while the connection waits for its own core, and that load completes, 6 and 16 s
late in two runs. Those CPUs are still too few for it.

## What it costs

After an overload, a silent failure is detected late for up to 18 s, while the timeout halves. In
between, it dips below what the network needs, which causes a few failovers: 20 in 70 s of
`congestion_test.cc`, against 2,099 without the timeout.

That test also found an older fault. A connection that is fast again is never pinged, so its last slow
sample stayed in the timeout for ever, and a failover 20 s later took 200 ms. The sample now expires.
