# One health estimate for each shard

**Problem.** Four detectors with two timers judged a connection, and the holder combined them through seven predicates.
With 300 clients, `bench/slow-nodes --fan-in` showed writes that waited 18 to 50 ms for a paused node and 30 ms for a killed one.
A node that stopped for 5 ms in every 100 ms put the write p99 at 4.3 times the budget, and 1% packet loss caused 111 failovers in 6 s.

`HealthEstimator` now has one silence, one timer and one ordered result. Only "slow" is separate. As one more level, it would
flicker whenever a slow shard is also late.

## What each change gained

Single runs with 300 clients at 70% reads, on 12 CPUs of a guest whose other CPUs were compiling.

| Change | Result |
|---|---|
| No allowance for each client. View changes travel in datagrams, at the volume's priority | Premium writes wait 3.4 ms for a pause instead of 18. A bypass takes 0.1 ms, so 600 of them are no burden |
| The reply timeout is at most 5 ms, forgets by time, and ignores syncs | Standard volumes had still waited 35 ms. Their prefill had raised the timeout to 32 ms, and at 15 replies a second it took minutes to fall. Now 8 ms |
| A shard that stalls more than once a second is bypassed without a ping | Write p99 beside the 5 ms stalls: premium 3,785 to 383 µs, performance 4,112 to 668 µs |
| Idle stripes spread their failovers over 0.2 s | A kill costs 12 to 20 ms instead of 21 to 30 |
| Pings repeat at doubling intervals | 111 to 75 failovers at 1% loss |
| A UDP probe's echo excuses a silent stream for up to 1 s | 75 to 0. They were bulk connections in TCP's 200 ms retransmission timeout, where every ping waited too |
| A silent replica is bypassed like a stalled one, and only by stripes that wait | A pause of 0.3 s causes 18 failovers instead of 616 |
| A device request must be outstanding 2 ms after it is found too old | A pause between a request and its poll had made the shard report slow media, which brought the 616 back in one run of two |

## A shard that stalls often

| Option | Result |
|---|---|
| Rate it slow, so that its stripes stay on the witness | Not built. Every noisy host would degrade its stripes and cost syncs, and the witness fills |
| Stay in the bypass between stalls | Rejected on paper. A standard stripe meets a stall every 2 s, and a premium one keeps 64 blocks within 0.1 s |
| Bypass each stall at once (chosen) | About 30 bypasses for each stall, and no degraded stripe. A client with 400 IOPS needs about a second to see three stalls |

## A slow device

Stripes do not leave a device that is ten times slower. Once the shard [learned its queue bound](write-cost.md), the write p99 fell from
1.34 to 0.84 of the premium budget, and reads already avoid it. The price is that volumes without a cap run at that device's rate, a third of the total.
A threshold below `MediaMonitor`'s 2 ms was not tried: it would also catch flash in garbage collection, and shards that wait for a CPU.

## The budget

A budget of 2% is too small. Beside the 5 ms stalls, bypasses need an estimated 5% more messages at 30% reads. So it is one message in 8 requests, and the
stall timeout, which doubles when many connections exceed it, is what stops bypasses in an overload. The burst follows the stripes of a core. A fixed burst
had given 300 small clients 300 times the burst of one large one. Clients that see only their own silences still pinged a saturated shard too much; see
[the ping budget](ping-budget.md).

## What failed

A simulated link at twice its rate (`congestion_test.cc`) completed 1,234 of 4,000 possible writes at first, and stayed congested at half its rate.

| Cause | Change | Writes |
|---|---|---|
| A view change sends every unsettled write again, and the budget counted five messages | It pays two for each such write, and one for each replayed write | 2,222 |
| A return that took over 30 ms was abandoned and repeated | Only a sync starts that timeout | 2,276 |
| The return itself sent a full window again | It waits until at most 4 writes are unsettled | 3,193, and the link's rate from the third second on |

Replaying a long silence was a mistake for busy stripes. After a pause of 0.3 s, each replayed about 150 writes at once. The replica stalled under them, and they left
and returned in a loop in which premium writes waited 350 ms. A stripe that keeps 64 blocks for a silent replica now syncs, unless the network is overloaded, and a second
bypass costs budget like the first. A limit of four returns was tried instead of the latter, and caused failovers on a link at half its rate.

On 8 separate machines with 150 clients, false failovers began where the network's p99 was 28 to 44 ms, and became rarer under more load, when the failure
timeout had doubled. It is therefore at least 8 times the stall timeout, which adapts much earlier. That has not been measured on those machines.

## What remained

[A later entry](false-failovers.md) deals with these.

- The write p99 of performance volumes beside the 5 ms stalls was 668 µs in one run, and 2,089 µs in a later one with the `PingBudget`. An allowance turns off the
  immediate bypass, which is the probable cause.
- A kill costs 9 to 20 ms with 300 clients on three cores. Their resets took 7 ms to arrive and be handled, before most view changes had started.
- Reads wait for a view change, so the return of a node costs some of them 3 to 11 ms.
- `bench/overload --case twice-peak` misses its targets. At 70% of the links' nominal rate, one run had 6,519 failovers, a p99 of 52 s and up to 9% of the stripes degraded.
  The skew probably overloads the busiest links at that rate, and each request behind a long queue added a ping to it. A connection with a round trip of 5 ms or more now
  waits two round trips before it pings.

## Samples that include a repeat

At 30% datagram loss, 4 of 300,000 simulator seeds had a read that never completed. A timed frame's round trip
included the wait for its repeat, which is three times the estimate. Such a sample is not late, so the estimate fed
itself up to its maximum of 500 ms, and no read lease lasted for the renewals. Following Karn's rule, a frame that may
have travelled in a datagram now gives no sample once the stream or a sign of loss has delivered anything. In a
simulated network with that loss and a round trip of 1 ms, the longest of 12,000 writes fell from 1,756 to 146 ms.
