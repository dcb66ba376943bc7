# Deleting a temporary snapshot dropped the bitmaps of older ones

Script: rollback_drops_dirty_bitmap. Found by a model that tested snapshots.

Twice, a user took a snapshot, rolled back to it and deleted it. The next snapshot's export then lacked the dirty bitmap
of an older snapshot that still existed, so the incremental backup failed.

The controller found a snapshot's ancestors by following each predecessor's origin. A predecessor is deleted with its
last snapshot, and the walk ended there.

A rollback now stores the successor's ancestors in its record, as `base_ranges`: for each predecessor that still exists,
the last snapshot that the successor descends from. A record without the field uses the walk.

Two other fixes were rejected. Keeping an empty predecessor would book the volume's size once more for each such
rollback. Offering all older snapshots would include those whose later writes a rollback has discarded, and their bitmaps
would omit that change.

The cost is about 12 bytes in the record for each predecessor. A chain that was already broken stays so. A shard clips
trims only along predecessors that exist, so such a bitmap may mark a trim of unwritten space as dirty.

The test is `RollbackTest.BitmapsOutliveTheDeletionOfAnIntermediatePredecessor`.
