# A storm of probes makes a fully booked cluster miss its budget

Open. A fix was measured, but has not run through the tests or the main job, and is not in the code.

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

The second row had at most 0.2 budgets in all other phases. It has three changes:

1. `ServerConnection::complete_header` puts `min(bit_width(connection_count / 64), 7)` in bits 5 to 7 of `flags`.
2. `ClientConnection::on_arrival` keeps that exponent.
3. `get_timeout` uses `kTimeoutMin * (1 << exponent)`.

That is 2 ms with 300 connections, and no change below 64. Hedges are then later too, which may harm budgets of 1 ms;
counting only the active connections would limit that. The steep tail of `bench/fan-in --case limit` may have the same cause.
