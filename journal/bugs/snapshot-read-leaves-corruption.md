# A corrupt block that a snapshot's read finds stays corrupt in the volume

Scripts: `snapshot_read_leaves_corruption`, found by a model that tested the store, and `shared_bad_sector_hangs_shard` and `backup_read_error_fills_store`,
found by one that tested the fix. [A later redesign](known-damage-is-forgotten.md) replaced this fix, and removed its limits.

**Symptom.** A read of an attached snapshot finds a corrupt block, and the block counts as repaired. The volume and the snapshot keep the corrupt copy and are `clean`,
so the loss of the other replica destroys the block. The same holds between clones and their parents.

**Cause.** Related replicas in one store share blocks and map pages. The read listed the damage only for its own member, and a repair changes only its own member.

**Fix.** A read or a listing that finds new damage also lists it for each ancestor's replica in the store that has the same writes up to the block's sequence
(`shard/shared_corruption.cc`). The ordinary repair reads each layer of that replica, and drops the entry if its copy is intact. Damage that the member has already
listed is not passed on. Otherwise each round of an impossible repair would make an intact relative `degraded` again.

**A regression of the first fix.** It reported every relative. One read of a slow bad sector that 100 clones shared started 100 repairs, which hung the shard for 90 s.
Beside a second fault, an unrelated volume's writes waited for up to 28 s.

**Limits.** Other clones keep the corrupt block until a read or the scrubber finds it there. What the scrubber finds is not passed on, nor is a later read of a block that it has listed. It reads each member once per `scrub_interval`.

**Wrong guesses.** Two first versions of the tests showed nothing. One read before the restarted replica had rejoined. The other corrupted the block directly after the fork,
when the parent's repair also serves the clone.

**Cost.** One pass over the store's members for each request that finds new damage. A relative with an intact copy is `degraded` until its check ends.
A temporary error that a snapshot's reader meets now [unshares the parent's snapshots](transient-data-error-fills-store.md), as one that the volume's reader meets
always did (the third script). That was kept: to skip such errors would leave a bad sector to the scrubber, and a lost block is worse than used space.

**Tests.** `SnapshotScheduleTest.ReadOfACorruptSnapshotBlockAlsoRepairsTheParent` and the three after it. `ReadOfACorruptBlockOfTheParentAlsoRepairsItsClone` is an expected failure,
and `ReadOfACorruptSnapshotBlockReportsNoClone` fails with the first fix. Mutation: `corrupt_block_is_not_reported_to_relatives`.
