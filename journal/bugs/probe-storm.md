# A storm of probes made a fully booked cluster miss its budget

Fixed. `ProbeStormTest` reproduces it on simulated time.

## The problem
With the new transport, four fully booked nodes with 300 clients had a worst p99 of 4 to 177 budgets. The previous
transport had 0.5 to 4.6. Its ping budget divided a shard's probes among its clients. The new timeout is at least 250 µs
beyond the round trip, however many clients a shard has.

After a node's kill, probes were about 90% of the survivors' packets, most of them from `FailureDetector`. They made the
socket queues 42 to 71 ms long, which made more requests late. The sockets overflowed only then. In one run a storm also
began with all nodes up.

Wrong guesses: stolen CPU time, the store and page faults (the shards' loops, queues and media took at most 1 ms),
failovers (there were none), and TCP and lost packets (both came later).

## Options

| In the phase of the kill | p99 ÷ budget | Longest request, ms |
|---|---|---|
| No change | 120, 77, 177 | 284 to 555 |
| **The minimum timeout grows with the shard's connections** | 0.4, 0.2, 0.2, 0.2 | 9 to 33 |
| The same, only for the detector's rounds | 57, 0.2; 7.8 with all nodes up | up to 324 |
| The shard skips more answers to probes | 2.5 | 90 |

The second row had at most 0.2 budgets in all other phases.

## The fix
The shard puts `bit_width(connection_count / 64)` in three bits of every packet, and the client doubles its 250 µs that often: 2 ms
with 300 connections. Hedges are then later too, so only the connections with a request in a period of 62 ms count. The count falls by
an eighth in each period, and only a request starts one, because a stall would otherwise lower the timeout just before the queue drains.

On real nodes, booked with 69,000 IOPS, the four phases then had 0.13 to 0.23 budgets. A second run, in which the host stole 3% of the time, had 1.5 to 7.4.

The simulator had never shown the storm, since its packets cost a shard no time. The test gives each 14 µs, at half of that capacity. After
one stall of 3 ms, the old code had answered 14,600 of 33,000 requests at the end of the test, and the new one has a p99 of 2.4 ms.

## A second storm, on a slow network
The same test with 150 clients of 30 requests a second, a round trip of 3 to 20 ms, and 50 µs for a packet. Stalls of a second are harmless
there: one costs 7 probes for each connection. But jitter that *begins* after the handshake is not. It reorders the packets, which looks
like loss, and a lossy path has no backoff and learns no timeout.

| When the round trip rises from 50 µs | Probes in the first second, for 13,500 requests | The next second's p99 | Other tests |
|---|---|---|---|
| The first fix alone | 352,000 | 1.6 s | |
| Every 16 probes beyond the replies double the minimum timeout | 42,000 | 19 ms | At 30% loss, writes took 684 ms instead of under 400; a false failover |
| Only probes whose answers took longer than the timeout count | 160,000 | 1.7 s | Pass |
| Only probes during a silence count: 16, and then every 8 | about 45,000 | Below 21 ms | One stall of two members could reach 16, and slow the next detection |
| The same with 32, and then every 4 | about 45,000 | Below 21 ms | Pass. But the many stripes of a real core raised a dead member's timeout to 146 ms, and its failover took 0.8 s |
| Only probes on a lossy path count | 97,000 | 1.0 s | |
| **At most 12 of one silence count** | Below 4 for a request | Below 21 ms | Pass |

The third row failed because a queue delays the very answers that would end it. Hedges and bypasses needed no change: they have a budget
of an eighth of the requests, and need an answer of the other replica.

## Probes on 400 machines
That run had no storm, but 100 to 155 probes in 1,000 requests. Its machines stall for milliseconds several times a second, and a silence of over
two timeouts teaches the timeout nothing. A model with stalls of 2 to 64 ms gave 128. **These gains are simulated only:**

| Change | Probes in 1,000 requests |
|---|---|
| **The other members are probed after a further timeout on a long path, instead of a quarter (chosen)** | 77, with the same p99 |
| An unused timeout falls by 1/16 a second instead of 1/4 | 99. Recovery from a congestion would take a minute |
| Every silence raises the timeout | 110. It would learn to tolerate stalls |

## A third storm: a client that lacks CPU time

`bench/overload --case twice-peak` collapsed on a machine with a load of 30 to 70, and never recovered. Its links drop packets behind a queue of
0.4 s. Any timer that ran 250 µs late made all earlier samples count as the *base* round trip, in case they had waited for this core. Behind
such a queue that held for every sample, so the timeout stayed far below the round trip. Each cell is one run on that busy machine.

| | Completed of 10,000 IOPS | Probes for a request | Of 27,000 |
|---|---|---|---|
| Before | 3,660; 3,650 | 38; 34 | 4,400 |
| Only the estimated absence is subtracted | 9,630 | 5.3 | |
| **And only just after its end** | 10,600, with the warm-up's backlog | 3.3 | 25,400 |
| And 24 probes of one silence count, in place of 12 | 11,200 | 2.6 | 25,900, and 20,700 against 26,900 in the next phase. Not kept |

The start of the load still causes a storm of some seconds, and the p99 at 27,000 is 4 s. Whether a quiet machine has that is unknown.
The 400 machines ran with this bug, which probably added to their probes and hid queues from the sharing delay on the starved ones.
