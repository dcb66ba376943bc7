# A snapshot's read fails although the witness has the block

Script: `snapshot_read_ignores_witness`, found by a model that tested [an earlier fix](bug-snapshot-read-fails-with-stale-replica.md). **It is open.** In 37dcc9b the script's read waits for the rebuild.

**Symptom.** One replica is given up, and a block that was written without it is corrupt on the other. A read of an attached snapshot fails with `EIO`
until the rebuild ends, although the witness has the block. Nothing is lost.

**Cause**, by reading. The reader's own witness, which is empty, answers the repair instead of the parent's. The round counts it as asked.

**Failed attempt.** `BlockRepair::is_waiting_for_origin` also waited for a given-up replica while the witness existed. The other `SnapshotScheduleTest` cases passed, but
without a target for the rebuild, the read was still pending when the test ended, after 60 s. Only a rebuild ends that wait, even for a block that is lost, so it was reverted.

**Not built.** The parent's witness should answer the pull. The target would then apply that member's `delta_base`, which is a risk to stored data.

**Test.** `SnapshotScheduleTest.ReadOfACorruptSnapshotBlockUsesTheParentsWitness` is the expected failure.
