# Where a volume's time goes

A slow volume looks the same from outside whether its cap, its neighbors, the media or a failover is
the cause. Only the holder sees a whole request, and only the shard knows how it spent its part.

## On the I/O path

A reply did not use the 12 header bytes of the service counters. It now carries the microseconds in
the shard's queue and media there. The holder subtracts them from its round trip, so no clocks need
to agree. All times are those that the polling loops already have.

| Problem | First idea | What is built |
|---|---|---|
| A request behind 3,000 others never meets the closed gate itself | Time the first request's wait. That reports a capped volume as `client_queue` | One sum for each volume of the time that the gate was closed. A request's share is the difference between its issue and its arrival |
| A failover begins 50 ms before anyone knows | Record each stall's start, from the failed member's last reply | Only the time at which I/O resumed. What a request waited before then, outside the gate, is failover. This misattributes one queue's worth of ordinary waiting for each view change |
| `submit` does not know the time | Use the last poll's, which is arbitrarily old in an idle application | The next poll stamps it |
| A shard takes one credit window, so a deep backlog is nearly all in the client | Report it as it is | The parts stay as measured. The bottleneck counts the client queue toward the shard's if that is the largest part of the round trip |

The first ideas were rejected on paper, and not measured.

## To the operator

| Option | Why not |
|---|---|
| Ask the holder | A process that uses the library listens on no port |
| Sum at the shards, and send with heartbeats | Shards see neither the caps nor failovers, and heartbeats are written to etcd |
| Have the reporting thread sample all volumes | It would post hundreds of tasks to a polling core at once |
| **Each active volume ends its own interval, and the lease report takes it along** | |

Intervals end at an offset that the volume's identifier gives. An idle volume has no timer.
Controllers do not talk to each other, so the client asks all of them and merges.

## Cost

`journal/experiments/accounting_cost.cc`, three runs on an 8-vCPU EPYC guest:

| | Runs |
|---|---|
| Holder, ns a request: 1 volume; 300 volumes | 19, 19, 21; 23, 23, 26 |
| Controller, ms to decode and record 30,000 reports: without; with an interval | 67, 68, 85; 253, 298, 335 |
| Controller, ms for one `keel top` over 30,000 active volumes | 25, 34, 35 |

An interval adds 280 bytes to a report. Nearly all of the controller's cost is JSON. Reporting every
tenth second while nobody watches would remove most of it, and was not worth a second mode.
