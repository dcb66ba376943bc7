# Flow control and failure handling over one transport

## The problem
With `Channel` on [the rpc module](one-transport.md), 34 tests failed, and `busy` still took a long path for a queue. On
[400 machines](fleet-run.md), slow ones had caused thousands of failovers, and one `busy` in 6 to 13 requests within their
reservations. Figures are from simulated time unless they name a benchmark. Changes were tried in groups, so a gain is given
by itself only where one test shows it.

Deleted: the client's `CongestionWindow` with its slice sizes, `StartupWindow`, `QueueState`, `PollGaps`,
`StandingQueueDetector`, the network window, drains and source comparison of `PullPacer`, the detection of slow links, and
four retry intervals, which are now the connection's timeout.

## What passes the window
A reserved message is prompt. The hard part is a deep queue, whose bulk messages hold all credit.

| Attempt | Result |
|---|---|
| Mark slices when the pipeline issues them | 0.4 to 0.85 of the reservation beside imports. The mark waits behind up to 640 blocks in the holder |
| Mark them when the holder sends them, with mClock's tag from the arrival time | Deep queues pass. Writes of 64 KiB at 95% of the reservation wait for 100 to 160 ms: a tag that is charged for every request covers only 1 − utilization of them |
| Conforming requests are charged only if covered. A reserved one has 16 more credits, and a timer | Worse for others: recovery gets 2,258 of 3,000. Each reserved write of an import takes its 7 bulk predecessors past the window, and the import then idles until the next is due |
| Behind a shrunken window, bulk writes wait in the holder (chosen) | 8,400 of 8,000, and recovery has its 3,000 behind 24 imports |

A bulk pull counts against the reservation when it arrives, because it may wait for 40 ms: 2,985 of 3,000 otherwise.
A source may have as many of the 2,048 blocks as remain for the others, which replaces three mechanisms against slow sources.

A rejoin over 20 MB/s gave readers a p99 of 14.5 ms, for a budget of 5. The 30 clients sent 1 MB of MTU probes at their
reconnection. Keeping the packet size, with the rule above, gave 6.1 ms. Starting pulls with 8 KiB instead of 64 met the budget.

A channel's credit grows by the reservation times the *base* round trip. With the present one, a link at half of the offered
rate had a queue of over a second: more credit made a longer round trip.

## Probes
| Finding | Change |
|---|---|
| A stripe that began to use a shard which was late already never judged it, and waited 30 ms | The send reports it. A stall that one stripe has found counts for the others of the core |
| While two members were late, every step of the holder probed them again | A round repeats its probes at its own time |
| Each false alarm probed all members: 9% more packets on a path with jitter. In `bench/fan-in`, a shard at 80% load spread its queue to the others | The quantile is 0.5%, not 2%. Rounds start after a grace time, which doubles with each recent silence up to 2 ms. The simulated path now has under 1.5% |
| At 30% loss the timeout grew to 90 ms, and a write took 2.9 s. A repeated fragment hides its gap, so losses counted as false alarms | Only a silence below two timeouts, without a recent gap, raises it. A lossy path gets two probes and no backoff. Under 0.4 s |
| A quantile that falls by the packet stays high on an idle connection | It also falls by a quarter in each second that has not used half of it |
| Hedges filled a link that had become slow: a p99 of 40 to 75 ms at 60% load | A hedge needs the answer to a later probe, which no shared queue can give. Within 5 ms |
| At the end of a stall of the client's link, the first replica to answer got hedges: 1,617 in 8 s | That probe must follow its own silence too: 17 |
| Rounds of two timeouts took 2.5 ms to a bypass | One timeout: 1.5 ms |

Counting a resumed shard as late blocked hedges to it, and a read waited 40 ms. It now only reports a large backlog.

## Slow machines
`SlowMachineTest` stalls the link or the CPU of one of ten clients, or of a node, for half of the time. It and real processes found three faults.

- **An outage of the client's link above 3 s left a member.** Connections become unreachable one by one, and the stripe failed
  over from the first to two that were only late. It now waits for those, and reports itself unavailable. At the outage's end,
  the member that answers last gets its rounds like any other. Four tests had relied on that failover.
- **A stall above 100 ms moved connections to TCP,** if that path answered first. Its answer also made the held UDP answers
  replays. TCP must now answer a second probe.
- **Stalls of the link replaced healthy witnesses,** 11 to 19 failovers in 15 s. Two members that were late for a moment started the
  wait for [a new witness](witness-replacement.md), which only a reply to that stripe ended. Any packet now does, and so does a late survivor.

`bench/slow-machines` does the same to real processes; [its figures](../docs/performance.md#failing-and-slow-nodes) are from a quiet
machine. At a load of 75, the other clients' p99 had been 13 to 31 ms, and not 1. Its first version stalled only the client's UDP port, and measured a p99 of 146 ms: the client moved to TCP.
With nine clients on one starved thread, 0.5 to 17% of the requests got `busy`, as in any overload. With a thread each, up to
0.25% still did, behind queues of 70 to 800 ms. A core's own queue now counts for nothing while it misses deadlines by 250 µs or more.
The next run had no `busy`, and neither had the one on the quiet machine, whose steal time was 0.2% of the CPU time used.

16 real nodes served 66 volumes at 6,400 IOPS behind a slow link. On saturated CPUs, some runs had up to 20% of `busy` and a p99 of seconds.
Three runs on the quiet machine, each with 0.1 s of steal time, had no `busy` and no failover:

| Link | p99, ms | Bound: twice the longest delay |
|---|---|---|
| A round trip of 20 ms | 28, 26, 26 | 40 |
| Stopped for half of the time, in stalls of up to 200 ms | 259, 225, 255 | 406 |

Three isolation cases that had failed at a load of 70 passed twice each there, without steal time:

| p99, ms | Budget | Measured |
|---|---|---|
| A neighbor of overlapping requests | 2 | 0.29, 0.25 |
| Small writes beside [the volume's own writes of 4 MiB](bugs/small-requests-wait-behind-own-large-write.md) | 1 | 0.44, 0.49 |
| A neighbor of a resync of 150,000 trims | 1 | 0.13, 0.12 |

## `busy`
**Latency and stalls.** A queue moves steadily, so the time for which one request stays the oldest is a stall, whoever has
caused it. That one signal replaces the accounting of poll gaps and the rule for jumps. A path that becomes longer starts
with such a stall, which thus raises the path's time; any quicker request lowers it again.

| Attempt for the path's time | Result |
|---|---|
| The lowest network time of any request | Requests of 1 MiB on a slow link made it 340 ms, and accepted ones waited 1.3 s |
| That of requests that found at most 8 others | On a link of 5 MB/s, those 8 are a queue of 45 ms. Detection lapsed, and requests waited 0.5 s |
| The connection's base round trip above the reservation; stalls within it (chosen) | Both pass. The first alone would never rise on a connection without bulk traffic |

Behind a real round trip of 20 ms, one run in three had 564 refusals at a p99 of 35 ms. The probable cause is a write that a view
change completed: its network time is zero, which became the path's. Such samples are now left out.

Time in the media is no stall. Slow shards complete requests in batches 8 ms apart, which excused 32 ms and let one wait 58.

A program that has been stopped submits a second of requests at once, and then does not conform. So the reservation that a
volume has left unused in the last second is refused only in a standing queue, like conforming requests.

**A backlog at one shard.** `BacklogAtOneShardIsRefusedWhileMostRequestsAreFast` [depended on its schedule](short-path.md).
The limit divided the age of the oldest request by all incomplete blocks. About 100 of those were at the fast shards, and
did not grow with the queue, so a growing queue was underestimated.

| Over 64 schedules | Longest request, ms | Above 20 |
|---|---|---|
| Incomplete blocks | 16.3 to 21.3 | 8 |
| Those that the oldest request had found | 15.1 to 22.6 | 9 |
| All blocks since the oldest request, complete or not (chosen) | 14.2 to 17.1 | 0 |

## What remains
| | Why |
|---|---|
| Beside a node whose CPU or link stalls, the longest request took 68 and 41 ms, for a target of 10 | Not traced |
| Twelve importing cores on 1 Gbit/s give a neighbor 5.0 ms, and 24 give it 8.9 | Their 72 smallest windows alone are 4.7 ms of that link. A window below one packet needs pacing in both directions. It was not built, because a foreign queue also drives windows to their minimum |
| At twice a link's rate, 89% of its writes complete in the first 2 s | The test's reservation is four times the link, so all writes pass the window, and spend 403 ms in the network. A reservation that equals the link gives 88%, and half of it gives 97% and 60 ms |
| Forty volumes that burst on one core: 8.7 ms, from 25 | Their 2,560 writes cost that core 7.7 ms, above the budget of 5 |
| A program that sleeps between polls finds a silent node after 6 sleeps, from 19 | Each round takes a poll |
| `LargeWriteTest`, and a cap with polls every 50 ms, which completes 3,959 of 8,000 requests | [The order of an NBD stream](bugs/small-requests-wait-behind-own-large-write.md) and [the gate's burst](bugs/timer-poll-misses-reservation-near-cap.md), which no transport changes |
| The request path has about 140 named durations, from 210 in b1c60a04; the aim was half | `qos/time_scales.h` has replaced 19 that had equal values and meanings with five. Most others are CPU costs, protocol timeouts and the constants of separate regulators, so merging them would change behavior |
