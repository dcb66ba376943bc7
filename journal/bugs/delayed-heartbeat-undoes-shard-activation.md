# A delayed heartbeat undid a shard's activation

Found by the simulator, in 1 of 3,000 seeds with three copies (`--copies 3 --seed 32630` at commit 077a7c1a).

**Symptom.** In a cluster of six nodes, a stripe stayed degraded for the 125 s after the last fault. Its witness was on node1,
which was up, and got no request.

**Wrong guess.** The holder had attached while node1 had no power, and the transport was new, so the reconnection was suspected.
But the witness was on a store that node1 had replaced at 0.6 s. The trace prints node names, which hides that. The controller's
state at the violation showed the rest: the replacement lacked a fifth failure domain, because two shards were draining, and the
scenario had left only one of them so.

**Cause.** `plan_shard_state` changed only the store that the last recorded heartbeat had listed.

| Time | Event |
|---|---|
| 0.60 s | node1 replaces the rolled-back store A with B |
| 1.22 s | Its shard is drained, which marks B |
| By 1.52 s | A heartbeat of the process that was killed at 0.51 s arrives. A is current again, and B is a former store |
| 1.60 s | The shard is activated. A is not draining, so the command succeeds and writes nothing |
| 2.50 s | The shard of node2 is drained. `check_drain` counts node1 as active |
| 3.08 s | node1 lists B again, which is still draining. Its next store inherits that |

A drain in the same interval was lost likewise, and the shard then got new members.

**Fix.** A drain or an activation also applies to the node's former stores with the shard's endpoint.

**Rejected.** Refusing the command while the store `is_returning`, or changing the former stores only then. Both leave a replaced
store with the drain that an earlier activation has ended, and a new store inherits that after a delayed heartbeat.
The heartbeats of earlier processes [cannot be refused](delayed-heartbeat-gives-up-store.md).

**Cost.** A drained disk that was replaced, and is installed again after its shard's activation, is active. It used to be draining.

**Tests.** `FailedDiskTest.ActivationAfterADelayedHeartbeatAppliesToTheNewStore`, `DrainAfterADelayedHeartbeatAppliesToTheNewStore`
and `NewStoreDoesNotInheritAnEndedDrainThroughADelayedHeartbeat` fail without the fix.
`ActivationKeepsTheDrainOfAFormerStoreAtAnotherEndpoint` tests the limit of the rule.
