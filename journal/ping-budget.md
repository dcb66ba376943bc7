# A budget for pings

**Problem.** With 300 clients that each kept eight requests waiting, three shards completed 6,000 to 64,000 IOPS. A
trace of one shard showed 40,000 to 140,000 pings and up to 12,000 accepts a second, and a few hundred bulk requests.
`bench/fan-in --case steps` collapsed in the same way between 142,000 and 190,000 IOPS, with p99s of 10 ms to 5 s.

A client cannot tell a queue from a stall. Once a shard's socket holds a few milliseconds of input, its pings are late
too, so every client concludes that this shard stalls often. Each then pings sooner, and moves its stripes. Pings go
ahead of requests, so the shard ends up doing nothing else.

| Option | Result |
|---|---|
| A longer timeout for each of the shard's connections | Used before, at 60 µs each. A write then waits 20 ms for a silent shard with 300 clients, also when the cluster is idle |
| Each client learns its own timeout | Exists, and is what fails here: the evidence of an overload is the same as that of frequent stalls, which it must not learn to tolerate |
| Pings queue behind requests | Not built. A long queue would cause failovers |
| The shard counts pings, and its replies extend the clients' timeouts (chosen) | Below |

Only the shard knows both the total rate of pings and whether it has been running. Above 4,000 a second it doubles the
allowance, which halves every 250 ms. Pings that follow a pause of its own are free, so a node that stops regularly is
still avoided. A shard that dies leaves its last allowance behind, and that is zero unless it was overloaded.

Connections with conforming requests have a budget apart from the others, so that bulk clients do not delay their hedges.

## Measured

Three shards and four client cores on 8-vCPU guests, 300 clients at depth 8, two runs each:

| | kIOPS at 70% reads | At 30% | Failovers in 6 s | Pings a second at one shard |
|---|---|---|---|---|
| Before | 10 to 51 | 6 to 29 | 691 and 1,204 | 70,000 to 140,000 |
| With the budget | 108 to 160 | 116 to 140 | 0 | Mostly under 4,000 |

## What failed

Exempting every ping after a pause was wrong. A shard that sleeps between packets pauses constantly, so its budget never
applied, and [returning nodes did not rejoin](fleet-run.md). Pauses now exempt pings for at most a tenth of the time.

## What remains

A shard that is both overloaded and then silent is avoided up to three allowances later, at most 0.4 s.

Beside a node that stops for 5 ms in every 100 ms, the performance tier's write p99 rose from 0.67 to 2.1 ms with the
budget (one run each), probably because an allowance turns off the immediate bypass.

## A link that is slower than the core

`bench/overload --case twice-peak` had a p99 of 1 to 5 s at 70% of its links' 5,000 packets a second. Counters in the
clients showed a wave about every 5 s. It starts with a pause of 10 ms or more. A connection with 30 requests a second
then sends about five pings, three probes and a hedge in each gap between two replies, which is several times its load.
The link's queue fills within 0.1 s, and 30% of spare rate drains it in seconds. The link delivers at most 2,500 pings a
second, so the budget of 4,000 never applied.

Single runs on 10 vCPUs of a 2.8 GHz Xeon, where 20 nodes and 60 clients wait for each other's CPUs.

| Variant | p99 at 70%, ms |
|---|---|
| Before | 4,798 |
| No ping before 1 s, as a lower bound | 63 |
| A core raises its stall timeout when its pings exceed one in 16 requests | 1,317. Each wave ends sooner, but one saturated link does not raise it |
| The shard's budget is one ping in 16 requests, with a half-life of 250 ms, and the *recent delay* below | 459 |
| That budget with a half-life of 4 s | 271 |
| The same with the recent delay | 146 |
| A half-life of 4 s only after the maximum allowance, and 300 more pings a second | 426; with the recent delay 242 |
| **The same, counting only connections that ping within 16 requests of their last ping** | 396 and 225 |

- **Counting every ping was wrong.** A shard behind a one-way partition gets pings and no requests. Its allowance reached
  128 ms and decayed slowly, and the next fault cost a write 260 ms instead of 10.
- **The recent delay** (`experiments/recent-delay.patch`) is the shorter of a connection's last two reply times, as a lower
  bound of its timeouts. It helps because Karn's rule discards most samples while pings use the stream. But two
  stalls in a row delayed a hedge by 10 ms, and at 30% loss the longest write rose from 146 to 1,889 ms. Rejected.
- **What remains** is the first 0.1 s of a wave. Even one ping from each of 60 clients is 24 ms of that link, and the
  allowance waits in the same queue.

## Two thousand clients

On a slow guest, `bench/overload --case storm` had seconds in which the premium neighbors' p99 was 13 to 189 ms. One shard then
received up to 50,000 pings a second for about 0.7 s, and sent as few as 145 datagrams in 200 ms. Each late request causes
about eight pings and four probes, which cost several times as much as the request. The allowance that would stop them is in
the replies that wait behind them.

I tried to give the replies more time: answering pings first, counting a lower tier's turn in time instead of steps, and a
pause after each full batch of datagrams. They alternated within one run, with a stop of 25 ms every 2 s. Two of them seemed
to remove the storms, but one of those turned out to change nothing in the code. The unchanged variant had always had each
node's first stop, and the allowance that remains from a storm prevents the next. In another order, no variant helped.

So a shard now grants an allowance in advance: 7 µs for each connection beyond 571, or 10 ms with 2,000. Such a shard's stall is
noticed later by twice that. The worst p99 of a second in ms, on that guest:

| | Premium neighbors | The clients |
|---|---|---|
| Before: one run at 70% reads; three at 30% | 30; 25, 189, 164 | 264; 39, 294, 411 |
| After: one at each | 6.4; 33 | 60; 37 |

These are few runs, and the rest of the neighbors' delay has not been traced.
