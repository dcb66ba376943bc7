# A node's restart under 2,000 clients breaks the budgets

Measured by the models that wrote the benchmarks. Two causes are fixed. The delay of clients with few requests is **open**, and so is [a stall after the restart](#a-stall-of-half-a-second-after-the-restart).

In three runs of `bench/overload --case storm --read-percent 30` on steady CPUs, the worst 1 s p99 of the clients was 28 to
45 ms against a budget of 5 ms, and that of premium neighbors 5 to 21 ms against 1 ms. On a loaded host, one neighbor
waited for 0.58 s.

The windows of two runs show that the reconnections are not the cause. The clients stay below 1 ms after the restart.

| When | What | Probable cause, by reading |
|---|---|---|
| The second of the kill | Clients 27 to 28 ms, neighbors 5 to 7 ms | The kill takes 30 ms, in which the node is silent. A shard with 2,000 connections is avoided [20 ms later](../ping-budget.md). Then each client core does the failovers of 333 hosts |
| About 1 s after the restart | A neighbor's longest request takes 31 to 39 ms | The last sync of a rejoin reaches its timeout of 30 ms behind the other volumes' syncs |

Sending the premium requests over TCP, past the shard's shared UDP port, did not help: 7 ms at the kill, 20 ms at the rejoin.

## The kill

`RestartStormTest` has 200 clients, and passes. It missed the cause, which starts at 571 connections. Two thousand simulated
clients would take minutes, so `ManyConnectionsTest` adds idle connections instead. It reproduces the delay.

**Cause.** The [allowance in advance](../ping-budget.md#two-thousand-clients) is 10 ms at 2,000 connections. A client waits for it
before its first ping, and again for the reply. So a read is hedged after 11 ms, and a write bypasses the node after 23 ms.

**Fix.** A connection with over 1,000 conforming requests a second gets no allowance in advance. That allowance limits the
pings of thousands of clients, and a shard cannot serve more than a few hundred at that rate. They still get the allowance
that follows too many pings.

| On simulated time, 4,000 requests a second | Before | Now |
|---|---|---|
| Write p99 in the second of the kill | 12 ms | Under 1 ms |
| Longest read | 11 ms | Under 3 ms |

**What remains.** Clients with fewer requests keep the allowance, without which their pings
[overload the shard](../ping-budget.md#two-thousand-clients). With three nodes, their write p99 is 12 ms in that second. The
expected failure is `ManyConnectionsTest.ClientsWithFewRequestsKeepTheirBudgetWhenANodeIsKilled`.

**The confirmation of reads is not a cause.** One run of the main job had a request of
[23 ms at a kill](paused-machines-read-old-data.md). But a read whose epoch check went to the killed node asks the third member
150 µs after its own reply. `NoReadWaitsForTheConfirmationOfAKilledNode` has that node in each slot. The run is still unexplained.

## The rejoin

**Cause.** Writes waited for a last sync, even if every write since the previous one had been forwarded. That sync is bulk work at
both nodes, and takes five round trips behind the other volumes' syncs and handshakes.

**Fix.** The holder keeps each forwarded write until it is answered, and stages the unanswered ones with the view, as after a
bypass. The `accept` names the range that the replica has stored, by the rule that a sync already used. After a gap, the
replica is still behind, and syncs as before.

**Rejected.** Giving the last sync a priority leaves its round trips, on a connection that it shares with other syncs. Staging all
writes since the previous sync needs no new field, but a busy stripe has too many.

**Not reproduced on simulated time.** With 300 clients, or 200 and 20 µs for each iteration of a shard, the longest write at a
rejoin was about 4 ms before the fix. `ScheduleTest.RejoinReplaysUnansweredForwardsWithoutASync` shows that the sync is gone.
Random schedules rarely have two unanswered forwards, so 4,000 seeds also ran with every second forward dropped. They passed, and
3 of 2,000 failed when the replay omitted a write.

**Cost.** 16 bytes in each `accept`.

## On a cluster

The clients' write p99 in ms, on a quiet machine. The premium neighbors' figures of these runs were not recorded.

| | At the kill | Around the rejoin | Longest request |
|---|---|---|---|
| Before, one run | 22.5 | 2.0 | 43 |
| After, two runs | 12.8; 25.7 | 0.7; 1.5 | 39; 72 |

The 22.5 ms are the two allowances and the stall timeout. Counting the allowance once would halve that. It was not tried, because only many quiet
runs could show that the storms of pings do not return.

## A stall of half a second after the restart

**Open.** These are the first runs on the datagram transport and at the default capacity, with 30% reads. The node is killed at 2 s and restarted at 4 s. No block was wrong, and no request failed.

| Machine | Commit | Clients | The premium neighbors' longest request, ms | Healthy after, s |
|---|---|---|---|---|
| Quiet Zen 3, no steal time | dd2f7556 | 1,786 | **592**, at 5.6 s | 8.3 |
| The same | 3dfc4e2c | 2,000; without backoff | **481; 677** | 4.7; 4.7 |
| Busy Zen 5 | Between those | 2,000 with `capacity_iops_min = 160000`; 1,780 | 20; 19, at the kill | 2.8; 3.5 |

Only the first run's details were kept. Its worst window began at 4.7 s, and the aggressors and small clients also had requests of 0.7 s then. The premium volumes had no failovers besides
those of the kill, so every shard kept answering probes. A request's mean time in a shard's queue was 1,435 µs, against 204 and 243 on Zen 5, and the media's time barely differed.

So the suspect is the restarted shard: it serves the first volumes that rejoin while it still has the handshakes and syncs of 2,000 clients, which a slower core may not sustain. That is a guess. One
neighbor had also waited 0.58 s on TCP, on a loaded host. Next, record that shard's queue time and profile from 4 to 6 s on a slow core.

In the second Zen 5 run, the small clients had a p99 of 1.6 s from 11 s on, while the generator was 11 ms late and other work may have shared its CPUs.
