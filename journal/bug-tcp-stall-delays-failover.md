# A lost TCP packet delays a failover to 0.85 s

Script: `tcp_stall_delays_failover`, found by a model that tested failure detection. **It is not fixed.**

If a node's TCP packets are lost for 0.2 s and it is then cut off, requests above a reservation wait 0.85 s instead of
0.05 s. While a shard echoes UDP probes, the holder excuses its silence for five times as long as it had lasted at the
last echo.

That factor cannot simply be lowered. Probes are sent at doubling intervals, so it is what tolerates one lost echo. The
fix is probably to probe at a fixed interval once a shard has echoed, within [the ping budget](ping-budget.md), and to
count the timeout from the last echo. That needs measurements under overload, and was not tried.

`HealthEstimatorTest.ShardThatIsCutOffDuringAStallOfItsStreamIsSilentSoon` is the expected failure.
