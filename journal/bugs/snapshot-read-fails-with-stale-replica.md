# A snapshot's read fails although a stale replica has the block

Found by a model that checked recorded histories (`snapshot_read_fails_with_stale_replica`). 37dcc9b has it too.

**Symptom.** A snapshot is taken while one replica is in maintenance or down, and an older block is corrupt on the other. A read of the
attached snapshot fails with `EIO`. After the resync, the same read succeeds.

**Cause.** The reader's member on the stale node is empty until its parent has the snapshot. It answers a repair with no block, and the
round of repair counted it as asked.

**Fix.** While the excluded replica of a read-only stripe lacks its origin and is not given up, no round exhausts a read.

**Rejected**, by reading. If the round itself did not count as exhaustive, a swap or a writable clone's sync could wait for ever. If
the parent's member answered the pull, the target would apply that member's `delta_base`.

**Cost.** Such a read waits until the maintenance or the resync ends, even if the block then proves lost.

**Test.** `SnapshotScheduleTest.ReadOfACorruptSnapshotBlockWaitsForTheStaleReplica`.
