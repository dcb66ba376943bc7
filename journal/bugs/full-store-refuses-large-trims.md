# Trims of empty ranges used up a full store's reserve

Script: `full_store_refuses_large_trims`. Found by a model that tested the running system.

**Symptom.** On a full store, 86 trims of 8 MiB that held no data succeeded. All later ones failed with `ENOSPC`, also the
trim of the data, so the tenant could not recover.

**Cause.** Each trim records its sequence, which adds the leaves at its two ends even if nothing changes.

**Fix.** While a store has no free space, a checkpoint skips a large trim where the subtree has no page. That is safe
only on a replica that had every earlier write: whatever a stale replica still has there is below an older trim, which a
sync copies. A witness lacks that history. So does a replica that got the trim from a sync, because the source does not
list the writes below a trim. Each layer therefore remembers the highest sequence that it has merged.

**Failed attempt.** A threshold of 4 MiB of free space applied to every store of the model test. Its reference compares
exact sequences, so that test now turns the omission off.

**What remains.** A full witness still needs the pages, and so do trims whose ends lie in a snapshot's leaves.
`FullStoreTest.LargeTrimsOfUnwrittenSpaceSucceedOnAFullWitness` and `LargeTrimsOfASnapshotsBlocksSucceed` are expected to fail.

**Failed attempts on the remainder.** Both were reverted.

- The witness omitted trims as a replica does. Then none of its test's 480 trims failed, instead of 389. But after a failover, the stale replica returned
  the old data of 46 blocks whose trims had been acknowledged. `FullStoreTest.LargeTrimsOnAFullWitnessReachTheStaleReplica` now checks that.
- The fixed reserve was doubled. The failures fell only from 389 to 380 on the witness, and from 38 to 30 of 120 with the snapshot. It also lowers every store's capacity.

Such a trim changes what a block reads as and frees nothing, so it must be stored, and any reserve runs out. A more compact record would need a new store format.

Format 3 does not change that. Its root chain could hold such trims in 32 bytes each, as it does for waiting forks, but every checkpoint rewrites that chain, and a
layer with waiting trims has no complete tree for a fork or an import. It would move the limit by a factor of about 100 for a failure that loses nothing. Not built.

**A failure in the script's setup.** Once, on a loaded machine, all 128 MiB were written although the replica's file system was full. Pausing that replica for 1 s
reproduces it: the holder fails over, the witness takes the writes, and the controller moves the replica to the spare node. The full store stays at 28 MiB.
That is the intended behavior. The failed run left no logs, so a stall is its likely cause, not a proven one.

**Cost.** The replicas' sequences of zero blocks can differ.

**Test.** `FullStoreTest.LargeTrimsOfUnwrittenSpaceLeaveTheReserveForATrimOfData`.
