# A snapshot's read fails although the witness has the block

Script: `snapshot_read_ignores_witness`, found by a model that tested [an earlier fix](snapshot-read-fails-with-stale-replica.md). In 37dcc9b the script's read waits for the rebuild.

**Symptom.** One replica is given up, and a block that was written without it is corrupt on the other. A read of an attached snapshot fails with `EIO`
until the rebuild ends, although the witness has the block. Nothing is lost.

**Cause.** The reader's own witness, which is empty, answers the repair instead of the parent's. The round counts it as asked.

**Failed attempt.** `BlockRepair::is_waiting_for_origin` also waited for a given-up replica while the witness existed. The other `SnapshotScheduleTest` cases passed, but
without a target for the rebuild, the read was still pending when the test ended, after 60 s. Only a rebuild ends that wait, even for a block that is lost, so it was reverted.

**Fix.** `ReadSource` lets the parent's witness in the same store answer the pulls of a reader's repair, from the snapshot's layer. It does so only if that witness has
the snapshot, which shows that it has the same history. The target gets the listing and the blocks that the parent's replica would get for that layer, and checks them
by the same rules. A sync's pulls are unchanged.

**Wrong guess.** This fix was first rejected, because the target would apply the `delta_base` of the parent's witness. It applies the reply's header, which
still has the state of the reader's own witness. The parent's `delta_base` is only in the listing's `dropped_through`.

**Cost.** None. The script's read takes 0.4 s.

**Tests.** `SnapshotScheduleTest.ReadOfACorruptSnapshotBlockUsesTheParentsWitness`. The four tests after it check that a later write of the parent is never returned, and that
the read still fails if the witness's copy is corrupt or absent.
