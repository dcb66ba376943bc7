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

**Cost.** The replicas' sequences of zero blocks can differ.

**Test.** `FullStoreTest.LargeTrimsOfUnwrittenSpaceLeaveTheReserveForATrimOfData`.
