# Overlapping requests stalled a client core

Scripts: `hot_block_stalls_agent_core`, `overlapping_requests_stall_agent_core`. Found by models that tested isolation.

**Symptom.** With 1,024 requests in flight for one block, or block status requests over a thousand writes, a neighbor's p99 was 100 to 240 ms.

**Cause.** Each completion searched again for the conflicts of every blocked piece that overlapped it. A batch of replies cost O(n³) comparisons, in one step that
the core's scheduler neither bounded nor counted.

**Fix.** A blocked piece waits in a list of its latest conflict, and searches again only when that completes, or starts if both are writes. That alone would
leave one completion to start and encrypt a whole window of writes. So a job of the core does the searches and the starts, in steps of 20 µs. The first search
of a piece is charged to the volume's next slice.

**Cost.** A piece that was blocked starts one poll later. A search is still linear in the pieces of its chunk, but its own volume pays for it.

**The script's neighbor still has a p99 of 1.4 ms** on a quiet machine, against a budget of 1 ms. The engine's steps are not the cause. In a
simulated copy of the load, 99.9% of its polls took at most 71 µs of real CPU time, against 84 µs with the requests spread over the volume, and the
neighbor's p99 was 275 µs, against 298. The script's threads sleep between requests, and its client is in Python. On a loaded machine, that
alone gave 1.5 to 1.9 ms without any aggressor. On a quiet one it gave 0.52 to 0.58 ms alone, and 1.35 to 1.67 ms beside the
aggressor, in three runs. So the aggressor does break the budget there.

**The cause of that remainder is the kernel's scheduler,** as far as a loaded machine can show it. Without CPUs of their own, the agent, the shards
and the client wait in run queues, and the aggressor keeps those threads busy. These are the neighbor's p99 in ms, in alternating windows of 1.2 s on four CPUs that
other programs also used, as the median of five:

| Scheduling | Alone | Beside the aggressor | The agent's wait for a CPU in a window, ms |
|---|---|---|---|
| Default | 2.1 | 4.5 | 136; 398 |
| `SCHED_RR` for the agent | 1.7 | 4.8 | 8; 5 |
| `SCHED_RR` for the agent, the shards and the client | 0.95 | 0.76 | 23; 19 |

Whole iterations of the agent's reactor, with the NBD front end and its system calls, took at most 118 µs of CPU time in 99.9% of cases beside the
aggressor, and 124 alone. One run on twelve quiet CPUs showed no difference with the default scheduling either: 0.96 and 0.90 ms.
Nothing was changed. A real-time policy needs a privilege and would have to cover the client, and the budgets already require a CPU for each polling thread.
`test_neighbor_of_a_hot_block_keeps_its_budget_on_a_sleeping_core` is the expected failure. On a loaded machine, that load alone makes it fail.

**Tests.** `ClientCoreTest.RequestsForOneBlockAreComparedAFewTimesWithEachOther` and `SpanningRequestsAreComparedAFewTimesWithEachWrite` allow 40,000 comparisons.
The former algorithm needed 530,151 and 1,004,950.
