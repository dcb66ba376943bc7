# Metrics, and deciding when a promise is missed

## Counting without sharing

**Problem.** A metrics library's counters are atomics that the scraping thread also touches, and labelled lookups take a
lock. Neither may be on the I/O path.

| Option | Result |
|---|---|
| prometheus-cpp's registry on the data plane | An atomic operation for each counter and request. Not built |
| Each scrape posts a task to each shard | A hung device would hang the scrape that should report it |
| Export the report that the node already collects for its heartbeat (chosen) | No new work on a shard. The report's age is itself the signal for a hung shard |

An agent has no such report, so a scrape posts one short task for each volume. The controller, which is off the I/O path, uses
the registry for its request histograms. The library's own HTTP server would have added CivetWeb beside cpp-httplib, so only its
core is linked.

`bench/operations scrapes` saturates an agent core that has 75 volumes, and alternates nine times between no scrapes and
scraping every daemon with a pause of 0.1 s, which is over 100 times the usual rate. The machine was busy with other work:

| | IOPS: mean (range) | Read p99 in µs: mean (range) |
|---|---|---|
| No scrapes | 99,700 (82,100 to 109,900) | 892 (766 to 995) |
| Scrapes | 97,500 (83,900 to 106,600) | 960 (799 to 1,188) |

## Judging promises

**Problem.** An alert must catch one victim among 30,000 volumes, for native clients too, without 30,000 series and without firing for
an aggressor, whose p99 is high because of its own cap.

| Option for P6 | Why not |
|---|---|
| A PromQL rule on the agents' series | Native clients have no endpoint. A five-minute average within the reservation hides bursts above it |
| One histogram for each tier | One victim vanishes in it |
| Count the seconds whose p99 is above the budget | At 100 IOPS a second's p99 is nearly its maximum, so a volume that just keeps its promise misses in many of its seconds |
| The holder counts requests above the budget; the controller sums them over each volume's well-behaved seconds (chosen) | The grant must carry the budget. The count comes from the histogram that the holder already had, once a second |

P4 needs the offered load, which a closed-loop client hides. "Below its reservation with requests pending" is true of every volume at
depth 1. By Little's law, a volume with reservation × budget requests outstanding would reach its reservation at the budget's latency,
so that is the threshold: 1.25, 4 and 8 requests for the default tiers.

A second without a completion looked like a sufficient sign of a stall. But a nearly idle volume has such a second whenever a request
straddles the end of an interval, which in a fleet is always true of some volume. Three in a row are required.

## The recovery estimate

Volumes are thin, and the controller knows only sums for each store. Sizes for each member would multiply the size of the heartbeats
that etcd stores. `bench/operations estimate` makes half of the volumes full and half empty:

| Size of a pending replica | Case | Predicted ÷ actual duration, a quarter and half of the way |
|---|---|---|
| The store's average | Drain (one run) | 0.93, 0.98 |
| | Lost node (one run) | 0.43, 0.51 |
| For those in progress, the average of the sources in progress (chosen) | Drain (three runs) | 0.76 to 0.83, 0.81 to 0.83 |
| | Lost node (three runs) | 0.85 to 0.96, 0.69 to 0.97 |

The first version was wrong by the factor of two because empty replicas finish at once, which leaves only full ones. A drain did not
suffer from that, since the draining store's own sum shrinks with it. The second is somewhat too low in both cases. The likely cause,
not confirmed, is that the last copies use fewer stores than the present rate assumes.

## Mixed loads, and the shard at fault

The first judge skipped every second whose mean request exceeded 16 KiB, because the holder's histograms do not know sizes. `fio --bssplit=8k/80:128k/20`
has a mean of 32 KiB, so a database could miss its budget for every small request without an alert. The holder now compares each small request with the budget.

| Option for naming a shard | Result |
|---|---|
| The member with the most time in all round trips | Under skew that is the busiest member, however healthy |
| A histogram for each member | Up to 96 histograms for each volume, updated by every request |
| Sum only the round trips above the budget, by the member that replied last (chosen) | A healthy volume pays one comparison for each request. The report names one member with its share, so a cause that all members have in common shows as a small share |

## The cost to the main job

`bench/feature-cost --rounds 4` on 10 vCPUs of a busy Xeon guest. Each figure is the worse read share of one run.

| Case | kIOPS: lowest; median; highest | Worst p99 ÷ budget: lowest; median; highest |
|---|---|---|
| Plain | 300; 303; 322 | 0.42; 0.49; 16 |
| Every daemon is scraped each second | 271; 307; 373 | 0.29; 3.1; 21 |
| Every volume has a snapshot | 270; 316; 339 | 0.34; 1.6; 18 |

The throughput shows no cost. The p99 cannot resolve 5% on this guest: every case has runs in which all tiers stall for 15
to 40 ms. Encryption and capabilities cannot be turned off, so every figure includes them, and TLS and tokens are not on
the I/O path. A first version kept a second set of volumes for the snapshots, which admission refused.
A second run of five rounds was stopped after seven minutes, in its last round, and has no figures.
