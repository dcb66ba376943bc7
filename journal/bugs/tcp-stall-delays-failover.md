# A lost TCP packet delays a failover to 0.85 s

Script: `tcp_stall_delays_failover`, found by a model that tested failure detection.

If a node's TCP packets were lost for 0.2 s and it was then cut off, requests above a reservation waited 0.85 s instead of
0.05 s.

**Cause.** While a shard echoed UDP probes, the holder excused its silence for five times as long as it had lasted at the
last echo. That factor could not simply be lowered: probes followed at doubling intervals, so it was what tolerated one
lost echo.

**Fix.** The next probe follows one failure timeout after an echo, and is repeated four times within another. The excuse
ends then, or by the former rule if that is sooner. Both times grow with the round trip and the shard's allowance. The
script's longest write takes 0.26 s, of which 0.2 s is the stall before the cut.

Probes every 10 ms were not built, because 500 stalled clients would take half of a shard's core.

**Cost.** A stalled stream has 25 probes a second. They [have padding](throttled-node-stalls-requests.md). While a
shard echoes, requests above a reservation still wait for TCP's retransmission, for up to 1 s.

**Tests.** `HealthEstimatorTest.ShardThatIsCutOffDuringAStallOfItsStreamIsSilentSoon` and
`ThreeLostProbesInARowDoNotEndTheExcuseOfAStream`.
