# Each stall of etcd started replacement_timeout again

Script: `etcd_stall_restarts_replacement_timeout`. Found by a model that tested repairs on the running system.

**Symptom.** With a pause of etcd of 2.5 s every 21 s and a `replacement_timeout` of 30 s, a dead node was never rebuilt.

**Cause.** After an interruption of over 2 s, a controller discarded all silence that it had observed before. The same
clock gives a member up, ends the wait of a takeover, and detects stalled repairs.

**Fix.** An interruption is now an observation gap, which `Context::has_timed_out` subtracts. All those timeouts use it.
It also requires `node_timeout` of silence since the last interruption. Otherwise a node that had returned during a long
outage could be given up just before its first heartbeat.

**Unchanged.** The timeouts of holders and of the leader, 30 s at most by default, still start again, because their
subjects need that time to find a controller after an outage. A controller that starts has observed nothing.

**Cost.** None.

**Tests.** `ObservationGapsTest.InterruptionsPauseTheReplacementTimeout` and
`test_dead_node_is_replaced_although_etcd_stalls_repeatedly`.
