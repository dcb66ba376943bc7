# A node's restart under 2,000 clients breaks the budgets

Measured by the models that wrote the benchmarks. **Open;** no fix has been found, and no test shows it.

In three runs of `bench/overload --case storm --read-percent 30` on steady CPUs, the worst 1 s p99 of the clients was 28 to
45 ms against a budget of 5 ms, and that of premium neighbors 5 to 21 ms against 1 ms. On a loaded host, one neighbor
waited for 0.58 s.

The windows of two runs show that the reconnections are not the cause. The clients stay below 1 ms after the restart.

| When | What | Probable cause, by reading |
|---|---|---|
| The second of the kill | Clients 27 to 28 ms, neighbors 5 to 7 ms | The kill takes 30 ms, in which the node is silent. A shard with 2,000 connections is avoided [20 ms later](ping-budget.md). Then each client core does the failovers of 333 hosts |
| About 1 s after the restart | A neighbor's longest request takes 31 to 39 ms | The last sync of a rejoin reaches its timeout of 30 ms behind the other volumes' syncs |

Sending the premium requests over TCP, past the shard's shared UDP port, did not help: 7 ms at the kill, 20 ms at the rejoin.

`RestartStormTest` charges the surviving shards 20 µs for each iteration, and has a node fall silent and then fail under
200 clients. It passes, with 2.9 ms, and so did 300 clients, and 500 without the silence. It does not restart the node; a
restart under 200 clients with free iterations kept the clients' budget too. Each simulated client has a core of its own,
and 2,000 would take minutes.
