# Space was sold again before a node had heard of its deletion

Script: `missed_deletion_refuses_admitted_writes`, written by a model from a limit that this journal admitted.

**Symptom.** A node reached clients but no controller. A volume was deleted, and another grew into its space. Writes failed with `ENOSPC`.

**Cause.** Admission withheld a deletion's bytes for 3 s, whether or not the store had learned of it.

**Fix.** They are withheld until 1.5 s after a heartbeat whose `reconciled_revision` includes the deletion.

**Cost.** While a node is down, a request that needs space freed there since then gets `busy`, until the node returns or its members are replaced. The
controller cannot tell a dead node from one that still serves.

**The second fix.** The withheld bytes were in the controllers' memory, so a controller that started during the partition did not know them. Each
transaction that frees space now lists it, by store, in a `deletions` record, which most of them wrote anyway. A starting controller withholds the entries
that their store has not confirmed, and the next write of the record drops the confirmed ones. That adds about 25 bytes for each store of a deleted volume.

Two alternatives were rejected. Withholding all the used space of every store that is silent since a controller's start would refuse snapshots during each
rolling restart. Recording the booked bytes with each heartbeat would not be exact, because a later growth hides a deletion.

**Tests.** `SnapshotTest.AdmissionWaitsUntilNodesHaveFreedADeletion` and `ReleasedSpaceTest`.
