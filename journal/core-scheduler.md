# One scheduler for a core

**Problem.** The shard, the client engine and the agent each had their own "priority work, then one bulk
step". Priority was also a cliff: one burst, or a few large reads, made a database bulk for a while, although
it stayed within its reservation.

**Design.** `ArrivalCurve` decides whether a request conforms, as in pClock. `CoreScheduler` runs every use of a
core as a job with a priority and a deadline. Reservation, limit and weight tags are unchanged.

## The order of conforming work

| Option | Result |
|---|---|
| Earliest deadline first, as in pClock | Rejected on paper. A lower tier's overdue burst outranks a fresh premium request |
| Strictly by tier | A nearly saturated agent core spent all its time on unbatched premium requests. The standard tier's p99 through NBD was 7.6 and 12.5 ms in two of three main jobs |
| By tier, but a lower tier that has waited 100 µs takes every other step (chosen) | Three main jobs through NBD had a worst p99 of 741, 313 and 350 µs |

A shard's UDP port carries all tiers, so it is read with the highest priority. Reading it with the priority of its
recent requests gave a worse p99.

## The arrival curve

- Small requests have a bucket of their own. Otherwise a scan would take the priority of the same volume's commits.
- Requests are charged even when they do not conform. Otherwise an aggressor would always have a reservation's worth
  of urgent requests.
- The debt is at most 30 ms, which the 3% margin repays in one second. 200 ms would take several seconds.
- The bounded debt let a volume at five times its reservation, in bursts every 100 ms, send 70 conforming requests in
  each burst. So a `RateWindow` also counts the last second, which is how "well-behaved" is defined. A fixed window was
  rejected on paper: three bursts in ten would still conform in part. Beside `bursts` of `bench/isolation` on shared
  cores, three alternating runs on an idle guest, the worst p99 ÷ that alone fell from 18 to 20 to 1.6 to 2.0 with the
  library, and from 23 to 36 to 1.3 to 1.6 through vhost-user-blk. The aggressors' throughput did not change.
- A request must fit the remaining burst. Otherwise one token admits 1 MiB of urgent work.

## The throughput that it lost

The first version lowered the main job's worst p99 from about 305 to 268 µs, and the aggressors' throughput by 7%, or 17%
around a failure. On a busy machine no setting moved that by more than the noise, which sent the search the wrong way.

The old loop had refilled the device in every other step. Now the refill was one bulk job among the sockets' jobs, and the
device's queue of 90 µs emptied while it waited. On a quiet 32-vCPU guest, with a short main job at 30% reads, six
alternating runs each:

| Refill | Queue beyond saturation | kIOPS a core | Worst p99, µs |
|---|---|---|---|
| In deadline order | 10 µs | 85 to 109 | 230 to 276 |
| In deadline order | 25 µs | 100 to 109 | 220 to 272 |
| 1 ms ahead of its deadline | 10 µs | 116 to 142 | 226 to 281 |
| 1 ms ahead | 25 µs | 97 to 140 | 243 to 338 |

That short job had no failure. In the whole one, 1 ms raised the victims' longest stall around a node's restart from
under 7 ms to 29 to 65 ms. Those figures match the timeouts of a rejoin, so its sync probably waits too long in the
sockets. A smaller job on three nodes ran three restarts with each lead, on each of twelve noisy 8-vCPU guests:

| Lead | Mean kIOPS | Stalls above 25 ms, of 36 | Longest, ms |
|---|---|---|---|
| None | About 290 | 1 | 38 |
| **200 µs (chosen)** | About 320 | 0 | 21 |
| 1 ms | About 385 | 7 | 43 |

On the quiet guest, 200 µs brought the stalls back to 3.5 to 6.4 ms, but also the throughput: 95,000 to 103,000 IOPS a
core, and 80,000 to 108,000 beside databases, against 129,000 to 145,000 with 1 ms. So the loss is not made good.

Counting bytes showed that the longer lead is no gain. It moves device time from the imports to the 4 KiB aggressors:

| Refill | kIOPS | MiB/s | Worst p99, µs |
|---|---|---|---|
| 200 µs ahead (chosen) | 482 to 548 | 2,967 to 3,195 | About 230 |
| 1 ms ahead, or in every other step | 562 to 630 | 2,655 to 2,895 | About 270 |

## The bursts of a lower tier

Standard volumes that burst together within their reservations are conforming work too, and delayed premium requests in
three ways. A lower tier that had waited took the very next step, so each of a premium request's steps waited for one.
A packet could hold 500 reads, all handled in one step. And the bursts filled the device's queue to its longer bound.

Now the lower tier gets a step only after a step's worth of tighter work, a step ends after 64 frames, and only the
tightest tier may use the longer bound. The three were measured together, with 24 frames a step. Premium p99 of reads and
writes in µs, which is 175 and 138 alone:

| Beside | Before | After |
|---|---|---|
| Bursts above the reservation | 317, 309 | 251, 228 |
| Bursts within it | 358, 494 | 268, 241 |

For premium volumes that burst themselves, three stricter rules were tried: the lower tier's step after 80 µs or after
400 µs, and only once it has waited for an eighth of its budget. Beside `joint-bursts` of `bench/isolation`, the p99 was
1.04 to 1.44 times that alone, against 0.93 with the present rule, on a busy guest. None was kept.

## When a shard reads its UDP port

On a saturated shard a datagram is always waiting, so receiving starved the replies, and with them the checkpoint, which
took 500 ms for 6 ms of work. For 60 µs after a batch, the port now goes behind other conforming work.
Its own gain was within the noise of two runs each.

Giving each batch 15 µs for each of its datagrams looked more principled, and was worse. In the last phase of
`fan-in.toml`, the p99 was 4.0, 4.7 and 21 times the budget, against 1.5, 1.6 and 1.8.

## Bursts beside bursts

On an idle guest, the victims' p99 beside `joint-bursts` was 2.2 times that alone with the library, 4.3 times through NBD
and 6.6 times through vhost-user-blk. A busy guest had hidden this, because its noise raised the p99 alone too. Splitting
the figure by tier showed two causes.

On separate client cores, the ratio was that of the standard victims, which are the bursts' equals. The target is for
tighter tiers, so the benchmark now holds standard victims only to their budget in this case.

On shared cores, every tier waited 2 to 3 ms. All conforming requests of a core shared one connection to each shard, and
the shard read it with the priority of its most urgent recent request. So 4 MB of standard writes were premium work, in
FIFO order. A lower tier now moves to a connection of its own when a tighter one uses the default connection. A host with
one tier keeps one connection. The p99 in µs with the library on a busy guest, one run each:

| | Premium | Performance | Standard |
|---|---|---|---|
| Alone | 1,155 to 1,401 | 432 to 553 | 432 to 537 |
| One connection | 2,572 | 2,212 | 2,572 |
| **A connection for each tier (chosen)** | 1,483; 1,155 | 946; 643 | 4,080; 2,638 |
| The same, and a lower tier's step only after 80 µs | 1,044 | 700 | 3,064 |
| The same as chosen, and 8 frames a step (alone: 741, 305, 338) | 799 | 465 | 2,671 |
| Both, and the longer device bound for the performance tier | 954 | 528 | 5,079 |

The stricter rules move delay to the standard tier, whose budget is 5 ms, so none was kept. On an idle guest, the ratio fell
from 6.9 to 7.5 to 2.0 with the library, and from 6.0 to 8.8 to 1.9 through vhost-user-blk. On separate cores it is 1.09,
so the rest arises on the shared client core or agent, which encrypts the bursts between the victims' requests.

The victims of `bench/isolation` first burst at the same instants, three on each client core. Their p99 then was 1.4 to
2.2 ms alone, and 1.2 to 1.9 times that beside aggressors. They now have `burst_jitter`, which is an easier load. The main
job keeps the simultaneous bursts.
