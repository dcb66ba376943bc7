# With a node down, a deletion's space was sold before it was free

Script: `deletion_with_node_down_refuses_writes`. Found by a model that tested admission. A variant of
[a missed deletion](missed-deletion-refuses-admitted-writes.md).

**Symptom.** With one of three nodes down, a volume was deleted, another grew into its space at once, and the controller stopped. Writes got `ENOSPC`.

**Cause.** Admission added a deletion's unfreed bytes only to the base booking of the replicas' stores. While a node is down, witnesses use their failover space
too, both those of the remaining volumes and those of the deleted one.

**Fix.** On a store that is up, admission counts the whole booking, and what the deleted witnesses may still hold. It checks the witnesses' stores too.
A silent store keeps the former rule: it confirms no deletion, so the stricter one would refuse requests for as long as its node is down.

**Cost.** In a nearly full cluster, more requests wait about 3 s after a deletion. Clients retry by themselves. The witnesses' share is only in memory, so a
controller that starts within those seconds does not withhold it.

**Test.** `ReleasedFailoverSpaceTest.AdmissionCountsWhatWitnessesHoldOrMayNeed`.
