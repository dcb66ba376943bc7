# Reads waited for a sync that a full replica refused

Script: `reads_stall_with_full_replica_and_no_witness`. Found by a model that tested [combined reads](full-stale-replica-blocks-reads.md).

**Symptom.** With a stale replica in a full store, a crash of the witness cut reads to 15 a second, although the current
replica was up.

**Cause.** The only pair was the two replicas, and its view change failed at the sync. Reads started during each short
attempt, but not in the penalty of 100 to 200 ms that followed it.

**Fix.** If only a refused sync has failed the view change, the current replica serves reads as it does during the
attempt. That alone changed nothing, because a read needs a second member's epoch check, and none went to a penalized
member. A full member now gets checks during its penalty.

**Rejected.** Reads after any failed view change. A reset or a lost member may have caused it, and another view follows at once.

**Cost.** None measured. Writes still wait for a second member with space.

**Test.** `FullStoreTest.TheCurrentReplicaServesReadsWithoutTheWitnessWhileTheStaleOneIsFull`.
