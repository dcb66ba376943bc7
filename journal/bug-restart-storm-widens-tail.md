# A node's restart under 2,000 clients breaks the budgets

Measured by the models that wrote the benchmarks. **Open, without a test;** no fix was attempted.

In `bench/overload --case storm`, the worst 1 s p99 of the reconnecting clients was 9 to 60 ms against a budget of 5 ms, and
that of premium neighbors up to 33 ms on a loaded host. [One possible cause](bug-connections-stall-polling-core.md) has been
fixed since, and the benchmark has not run again.

The clients share six cores, which spend the time on connections, handshakes and the kernel. Simulated time charges for none
of these. With 30 simulated clients, a restart keeps the budget
(`SaturatedLinkTest.NodeRejoinsWithinTenSecondsOverAFastLink`), unless
[the link is slow](bug-returning-node-under-load.md). A test of 2,000 real clients needs idle CPUs and more than seconds, so
only the benchmark shows it.
