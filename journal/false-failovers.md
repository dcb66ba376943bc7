# False failovers, and the last milliseconds of a fault

**Problem.** After [the health estimate](shard-health.md), separate machines still had failovers without a fault: 111 to
340 in 5 s on [eight nodes](fleet-run.md#eight-nodes), with up to 4.5% of the stripes degraded. On one machine with 300
clients, a kill cost 9 to 15 ms, a pause up to 19 ms, and 5 ms stalls put the p99 at 1.7 times the budget.

## A queue is not a failure

To a client, a congested link, a throttled shard and a stall all look like silences that end. These changes were not
measured one by one.

| Change | Reason |
|---|---|
| A connection's round trip is the third longest of its last eight, and its timeouts are multiples of that | A queue delays most samples, and a stall few |
| Only the shard reports that it is throttled, from how late it meets its own deadlines | Clients had inferred that from repeated silences, and so left shards behind a busy link |
| A silent shard is given up after 3 s instead of 0.5 s | Giving up makes all its stripes sync. A bypass costs only those that write |
| The writes that a bypass keeps serve both replicas | Replicas that were late in turn had caused a sync |
| Reads continue during a view change, at a replica that has every settled write | They had waited 3 to 11 ms for a node's return |
| A rejoin's timeout excludes eight round trips, and a shard admits at least 100 syncs a second | On a slow network, the last sync was abandoned and repeated |

Eight storage guests with two vCPUs, 150 clients on five guests, 600 volumes, 4,930 stripes, default timeouts and equal
rates within a tier. This is one run at 483576f, with phases of 5 s and a last one of 8 s. The network is tunnelled, and
its p99 is that of a UDP echo during the same load.

| Offered IOPS | Completed | p50; p99, ms | Network's p99, ms |
|---|---|---|---|
| 24,000 | 24,000 | 2.8; 17 | 14 |
| 48,000 | 48,000 | 3.9; 31 | 38 |
| 72,000 | 72,000 | 6.2; 34 | 29 |
| 96,000 | 96,000 | 8.6; 43 | 32 |
| 120,000 | 120,000 | 11; 98 | 61 |
| 144,000 | 144,000 | 16; 192 | 104 |
| 176,000 | 176,000 | 26; 321 | 103 |
| 208,000 | 204,000 | 60; 1,451 | 100 |
| 360,000 | 274,000 | 1,435; 6,879 | 91 |

No phase had a failover, a sync listing or a degraded stripe. Batching raises the throughput with the backlog, so the
*peak* is the highest rate that completed in full. After the last phase, the generator still had its refused requests to
retry, 400,000 of them for twelve premium volumes. Nine of its 15 processes finished within 5 s and the last after 6.9 s,
so the phase that was to show the latency afterwards has no result. The network's p99 in it was 23 ms.

## Tracing the remaining misses

A temporary build recorded every health change, view change, request over 1 ms and pause of a polling thread in shared
memory. It found five causes in Keel and two outside it.

| Cause | Evidence | Change |
|---|---|---|
| Each heartbeat made six passes over a shard's members | With 2,000 clients, every shard paused for 3 to 6 ms and for 1.7 ms in each second | One `MemberSurvey` visits 8 members in each poll. The pauses are gone from the trace |
| After 20 ms of overdue base shares, only the refill job dispatches. It was bulk, and took turns with every client's ping replies | A stall of 2 ms grew into a scheduler queue of 220 ms, and premium volumes had a p99 of 56 ms | The job inherits the priority of the waiting requests |
| One pause of all shards raised the stall timeout | For the next second, a real fault cost reads 4 ms and writes 16 ms | The delay must recur within a second |
| A false alarm began a bypass onto a witness that was really paused | That write waited 52 ms, for the failure timeout | A stalled witness is bypassed like a replica |
| A shard that resumed counted as good from its first ping reply | Reads and replays queued behind its backlog for 7 to 10 ms | It stays stalled for 25 ms |
| The generator ran 100 clients on each core | A reset took 60 µs of that core, so the last client learned of a kill after 6 to 10 ms | `bench/slow-nodes` uses 18 client cores where it has them |
| The guest stops several threads at once | Up to seven threads of five processes, all with bulk TCP traffic, paused for 5 to 8 ms and resumed within 0.5 ms of each other | None. A shorter pause of that kind had almost no profile samples, so its vCPUs were not running |

The first guess for the kill was `close`, but that was only 17% of those cores' samples, and nothing else stood out.
Deferring it was therefore not built.

`bench/slow-nodes --fan-in` on 32 vCPUs, one run at 70% and one at 30% reads in each column. Each cell has the longest
read, the longest write (both in ms) and the worst 1 s p99 ÷ budget. The last column has all the changes, the generator's
included, so it does not show what the last four changes of Keel gain by themselves.

| Fault | Before | With the survey | All, on 18 client cores |
|---|---|---|---|
| Kill | 15; 17; 5.4 | 12; 13; 3.9 | 5.2; 5.3; 0.24 |
| Pause | 5.5; 15; 2.2 | 35; 52; 13, on a guest with more stalls | 6.2; 7.2; 0.72 |
| One-way partition | 2.0; 4.2; 0.64 | | 3.2; 5.3; 0.56 |
| 5 ms stalls | 2.8; 3.4; 0.74 | | 2.8; 5.2; 0.67 |

Four of the last column's ten outages had a read over 3 ms. Three coincide with pauses of the guest or the generator.
The fourth took 3.2 ms, and its cause is unknown.

| Premium volumes' worst 1 s p99, ms | Before | With the survey | All |
|---|---|---|---|
| `storm` | 0.9 | 56; and 621 on a host that paused all threads for 5 to 20 ms throughout | 0.30, 0.35, 0.50, 0.61 |
| `storm-no-backoff` | 344 | 0.30, 0.40, 0.80, 0.80 | |

## The cost without faults

Shards receive 0.994 to 1.000 packets for each read and each copy of a write. A build without the reply timeout and the
round-trip samples completed 449,000, 580,000 and 269,000 IOPS, in turn with 544,000, 510,000 and 563,000 for the product.
That host was too noisy to resolve 3%. In a profile of the same job, the functions of health, hedges and bypasses have under
0.1% of the shards' samples, which limit that job, and 0.6 to 3.3% of each client core's.

A later build switched the silence timers, the round-trip samples, hedges and bypasses off in every other phase of one run,
so that both sides share the host's noise. Each run had 16 pairs of 0.7 s of the fan-in job at 70% reads, on 12 vCPUs of a
2.8 GHz Xeon.

| Run | With detection, kIOPS | Without | Mean ratio of a pair, and its standard error |
|---|---|---|---|
| 1 | 388 | 373 | 1.049 ± 0.030 |
| 2 | 294 | 295 | 1.000 ± 0.026 |
| 3 | 305 | 305 | 0.999 ± 0.013 |

## Reads over 3 ms

On that Xeon, with 13 client cores, a build printed the times of every conforming read over 2.5 ms in five outages. A
real-time thread on each polling CPU recorded the machine's stalls, which `bench/slow-nodes` now always does.

| Reads over 2.5 ms | Time | Cause |
|---|---|---|
| 1, of 2.9 ms | 1 ms after a pause began | It waited for a view change |
| 4, of 3.6 to 5.3 ms | 1.5 to 2.9 s after the node's return | No connection was late, so the client's own thread had not run. Two coincide with a recorded stall |

The longest reads of three outages, 3.9, 5.4 and 10 ms, are not among these: they waited before the library got them. The
generator was late by 3.4, 5.2 and 9.6 ms in those phases, and the machine stalled for 1.8, 4.9 and 7.2 ms. The monitor
measures a stall up to 1 ms too short, and does not see another ordinary thread that takes a polling CPU.

Further runs on that guest, while other programs used it. Each cell has the longest read and write, the machine's longest
stall and the generator's longest lateness (all in ms), and the worst 1 s p99 ÷ budget.

| Fault | 3 client cores, 70% reads | 13 cores, 70% | 13 cores, 30% |
|---|---|---|---|
| None | 4.1; 4.0; 2.1; 2.7; 0.47 | 18; 18; 6.8; 17; 1.3 | 44; 45; 8.5; 38; 5.4 |
| Pause of 0.3 s | 3.3; 5.1; 3.5; 0.3; 1.3 | 8.1; 8.3; 2.1; 1.9; 0.83 | 48; 50; 7.8; 37; 4.6 |
| Pause of 2 s | 8.8; 11; 1.5; 2.5; 3.1 | 1.9; 11; 3.6; 0.3; 0.64 | 22; 30; 6.4; 20; 1.8 |
| Kill | 7.6; 8.9; 0; 0.7; 0.61 | 3.4; 6.8; 1.8; 2.3; 0.50 | 29; 28; 8.2; 27; 2.8 |
| Input cut | 5.4; 4.7; 1.9; 1.1; 0.67 | 8.0; 7.9; 1.9; 2.1; 1.3 | 3.7; 25; 4.1; 4.2; 0.59 |
| Output cut | 3.6; 10; 2.8; 0.5; 0.90 | 4.4; 4.5; 3.7; 4.1; 0.59 | 6.4; 11; 3.8; 4.8; 1.0 |
| 5 ms stalls | 4.4; 8.8; 6.2; 0.9; 0.74 | 4.1; 8.7; 7.3; 2.4; 1.3 | 7.2; 7.5; 5.7; 6.5; 0.90 |
| Slow device | 3.1; 5.2; 9.8; 0.2; 1.1 | 3.3; 5.1; 4.5; 1.6; 1.0 | 5.0; 5.9; 4.4; 4.5; 1.2 |

The runs with 13 cores were repeated under `nice -n -20`, so that other programs rarely took a polling CPU.

| Fault | 70% reads | 30% |
|---|---|---|
| None | 2.2; 1.5; 8.0; 1.2; 0.37 | 27; 29; 3.5; 25; 3.3 |
| Pause of 0.3 s | 3.5; 7.7; 5.1; 2.1; 0.69 | 36; 37; 9.3; 36; 3.2 |
| Pause of 2 s | 2.8; 7.4; 4.2; 0.3; 0.62 | 35; 36; 8.3; 23; 1.1 |
| Kill | 3.2; 8.8; 5.4; 0.9; 0.87 | 15; 16; 4.9; 11; 2.2 |
| Input cut | 6.3; 6.1; 5.5; 5.9; 0.59 | 11; 13; 6.2; 12; 0.80 |
| Output cut | 5.1; 5.6; 6.9; 4.7; 0.56 | 4.2; 8.3; 5.4; 3.8; 0.59 |
| 5 ms stalls | 3.8; 5.9; 0; 0.2; 0.56 | 9.1; 9.3; 4.9; 5.9; 2.7 |
| Slow device | 1.4; 2.0; 2.5; 0.5; 0.77 | 5.8; 6.3; 4.6; 5.3; 0.97 |

At 30% reads, the generator's threads are late by 25 to 38 ms in the first phases of both runs, even without aggressors or
a fault, and the lateness then fades. The monitor sees no such stall, so those threads probably block or compute. This was
not traced.

## What remains

- `bench/overload --case twice-peak` has no failover, but a p99 of 1.0 to 1.2 s at 70% of its links' rate, against 0.19 s at
  their full rate. Its skewed load had hidden that behind a p99 of 8.5 s, so the load is now even. The trace shows a wave of
  400 to 2,000 view changes about every 5 s, and a quiet interval with no request over 21 ms. The probable cause is that the
  stall timeout halves in each quiet second, until it is below what the network needs.
  [The cause was a storm of pings](ping-budget.md#a-link-that-is-slower-than-the-core).
- The 2,000 clients of a storm share six cores, and their own p99 is 9 to 22 ms in the second of the kill.
- Pings are answered at bulk priority, so a shard that conforming requests saturate looks stalled until its allowance arrives.
- `ping_timeout` remains as an optional lower bound. None of these runs sets it.
