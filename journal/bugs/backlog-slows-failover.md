# A queue in a shard delayed the detection of its failure by seconds

Partly fixed. `LearnedTimeoutTest` reproduces the delay on simulated time.

`bench/fan-in --case backlog` had not run since the switch of the transport. It accepted requests of 1,432 ms, and some volumes completed
nothing for a second after the kill. [Switches and traces](../experiments/backlog-switches.patch) separated the two. All figures are single runs on 32-vCPU guests.

## Wrong guesses
The suspects were the latest changes of the transport. With shortened phases and almost no steal time, none was the cause.
No run lost 1,000 packets in a socket in these phases.

| Off (`KEEL_X`) | Longest request in the overload, ms | In the phase of the kill |
|---|---|---|
| Nothing | 1,459 | 5,907 |
| `BacklogLimit::fits_path` (1) | 323 | 4,923 |
| The foreign queue delay of short paths (2) | 623 | 5,995 |
| Both rules against probe storms (12) | 542 | 3,251 |
| The second socket (16) | 437 | 6,895 |
| All of those (31) | 686 | 4,936 |
| Nothing, with receive buffers of 128 MiB (32) | 321 | 1,091 |

## The failover
A prompt request may wait in a shard, and the learned timeout followed those waits up to 630 ms. The probes and the rounds of `FailureDetector`
use the same timeout, and a verdict takes several. On a short path it is now at most 20 ms above the minimum. Long paths are unchanged, because none was measured.

| In the phase of the kill | Longest request, ms | Lowest second ÷ reservation |
|---|---|---|
| Without the bound (512) | 3,930 | 0 |
| With it, while the host stole 0.5 to 2.4 s in that phase | 276, 322, 119 | 0.55, 0.34, 0.68 |

The better design is probably a separate timeout for probes, which a shard answers at once. [Later traces](repeated-stalls-delay-requests.md#failed-attempts) gave no reason to build it.

## The overload
At its start, a volume accepts up to 650 requests, which then wait in the client. A trace showed that they count as within the reservation, of which an idle volume
saves a second. Those are refused only in a standing queue. But gaps of 50 to 300 ms between completions count as stalls, and excuse four times as long.
Both rules came with [the flow control](../flow-control.md). [A later trace](../backlogged-clients.md) found why a saturated shard leaves such gaps, and fixed it.

| Variant | Longest request, ms | The same on a busy machine | `data_plane_test` |
|---|---|---|---|
| As it is | 1,724, 1,567, 976 | 343, 996 | Passes |
| An unused reservation is saved for 10 ms (1024) | 2,111 with steal time, 700 | 117 | Passes |
| Only the core's own stalls excuse a queue (2048) | 150 | 114 | Four tests of stalls and congestion fail |

Neither was kept.
The peak of this case also varies from 177,000 to 403,000 IOPS between runs, with and without the bound. Below 240,000 it cannot meet the reservations.

## A fully booked cluster
`--case booked` had 7.3 budgets around the kill once. Three further runs without the bound had 0.53, 0.20 and 0.31, so the capacity stays at 80,000.
With the switches 2 and 12 it had 29, with 21,000 probes a second, so that miss may have been a short [storm](probe-storm.md).
The only run with the bound had 125, while the host stole 8.4 s in that phase, and 6.1 before the kill.

## `bench/failover`
| Longest request, ms | Kill | Its rejoin | Pause | Its rejoin | In flight at the kill, done in 10 ms |
|---|---|---|---|---|---|
| Without the bound | 623 | 1,127 | 185 | 491 | 90.3% |
| With it | 270 | 696 | 755 | 1,977 | 100% |
| With it, and 4.3 s of steal time | 544 | 1,068 | 374 | 1,340 | 99.7% |

The pause was worse in both runs with the bound, which so few runs cannot tell from chance. The partition was skipped.
**In all three runs, no rejoin or resync was reported healthy within its phase.** The cause was [the placement](paired-nodes.md), and not the bound.
