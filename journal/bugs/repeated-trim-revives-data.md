# A repeated trim let trimmed data return

Found by a model that tested the store, while it reviewed the omission of trims.

## How it showed

With two copies, in a part of the volume that has never been written:

1. Replica A is down. B and the witness store a write, and then a trim of that block. B dies with the trim in its tail.
2. A returns, and copies only the trim from the witness.
3. The block is trimmed again before A's next checkpoint.
4. B returns, discards its tail, and syncs from A, which lists nothing for that block.

The stripe was then clean, and reads from B returned the trimmed data.

## Cause

A replica omits a trim where its map has no page, because an earlier trim then covers every write that a stale replica can have. A trim
from a sync is that earlier one, so it is always stored. But the delta keeps only the latest trim of a block, and the checkpoint judged
it by its own sequence. Commit b1c60a04 omitted only the ends of trims of 1 MiB or more, under the same rule.

Neither checker could find it. The store's model accepted the omission of any trim on a replica, and the simulator's disk checker accepts
any zero block that a trim overlaps. The simulator's reads would show it, but no seed did.

## Fix

Each trim in a delta has the lowest sequence of those that it has replaced, and the checkpoint compares that one. It needs no place on
disk: the log repeats both trims, and a trim that is restored from a backlog is never omitted.

## Tests

`RepeatedTrimTest.TrimmedDataDoesNotReturnFromAStaleReplica` and `StoreTest.TrimThatReplacesASyncedTrimIsStored`.

The store's model now requires each block to keep at least the sequence of its last data or synced trim. Without the fix, the existing
workload first fails at seed 316, and `StoreModelTest.MatchesReferenceWithRepeatedTrims` at seed 0.
