# A stale replica in a full store stayed stale

Script: `full_stale_replica_blocks_reads`. Found by a model that tested the running system.

**Symptom.** A replica missed 192 MiB while its file system filled up. The volume stayed degraded after its return,
although a fourth node was empty. When the other replica crashed, reads waited until space was freed.

**Cause.** Only a current replica serves reads, and this one's sync could not fit. A full store was no reason to replace
a member.

**Fix.** The leader plans a move for a stale replica whose store has no room for a sync, if another store has room for the
stripe. It books and copies like any other move.

**What remains.** If the other replica fails before that move ends, or no store has room, reads still wait, although the
stale replica and the witness together have every block. Serving them needs a read that combines two members, and a view
that the stale replica can accept without its sync. That was not attempted.
`FullStoreTest.AFullStaleReplicaAndTheWitnessServeReadsTogether` is marked as a known issue.

**Cost.** The whole stripe is copied, also if space would have been freed a moment later.

**Test.** `test_stale_replica_that_cannot_catch_up_is_moved`.
