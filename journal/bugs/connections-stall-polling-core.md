# A new connection stopped a polling core for 30 ms

Script: `connections_stall_polling_core`, found by a model that tested isolation.

A neighbor's reads took 21 to 29 ms at exactly the connections at which `FDSize` of the agent doubled, against 0.4 ms
otherwise. In a process with threads, Linux waits for an RCU grace period when it grows the descriptor table, and the
call that grew it was the polling thread's `accept4`.

Each reactor now grows the table to 65,536 entries, or to the process's limit, with one `F_DUPFD` when it is created.
That covers nodes, agents and programs that use the library, whose `connect` had the same stall. Accepting on another
thread would not help: while the table grows, every other thread that needs a descriptor waits too.

It costs 0.5 MiB of kernel memory for each process, and one such wait at its start. A process with more than 65,536
descriptors still has a stall at each further doubling. The test is `ReactorDescriptorTableTest`.
