# A rebuild waited for the space of deleted snapshots

Script: `rebuild_waits_for_deleted_snapshots`, found by a model that tested the core. The regression was never released.

**Symptom.** A detached volume lost its first replica, and its rebuild rightly waited for space. It still waited after its snapshots were deleted.

**Cause.** The size of a copy was the last one that the first replica had reported. Only a holder switches that to the other replica, and a detached
volume gets none before it has a candidate.

**Fix.** A copy needs at most what its replica has booked, which a deletion lowers.

**Test.** `RebuildSpaceTest.CopyNeedsNoMoreSpaceThanTheReplicaHasBooked`.
