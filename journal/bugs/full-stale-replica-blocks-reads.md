# A stale replica in a full store stayed stale

Script: `full_stale_replica_blocks_reads`. Found by a model that tested the running system.

**Symptom.** A replica missed 192 MiB while its file system filled up. The volume stayed degraded after its return,
although a fourth node was empty. When the other replica crashed, reads waited until space was freed.

**Cause.** Only a current replica serves reads, and this one's sync could not fit. A full store was no reason to replace
a member.

**Fix.** The leader plans a move for a stale replica whose store has no room for a sync, if another store has room for the
stripe. It books and copies like any other move.

**The second fix.** If the other replica failed before that move ended, reads still waited, although the stale replica and
the witness together have every block. `CombinedReadPath` now sends each read and listing to both, and takes the witness's
version where it has one. It needs no view: the holder has had one, so it knows all settled writes, and two answers after the
submission exclude a later holder. A view that the stale replica accepts without its sync was rejected, because the next
takeover could then miss writes that only the witness has.

At first, reads still waited behind a window of writes. They now overtake those, as they do for a full witness.

**What remains.** Writes wait, and so does a new holder, which may not read before its first view. Both need a second copy
for which there is no space. The status names the full shard. A combined read costs two requests and a copy.

**Cost.** The whole stripe is copied, also if space would have been freed a moment later.

**Tests.** `test_stale_replica_that_cannot_catch_up_is_moved`, `FullStaleReplicaTest` and
`FullStoreTest.AFullStaleReplicaAndTheWitnessServeReadsTogether`.
