# A refused store was modified

Script: `refused_store_is_modified`. Found by a model that tested the store.

**Symptom.** A node started from an old image of its store. The controller refused it, but both superblocks had changed.

**Cause.** Recovery ended by writing the superblock, which raises the format version and invalidates the log beyond its
end. A checkpoint and the file's growth followed within a second. None of these waited for the controller.

**Fix.** A node opens an existing store with `is_unchanged_until_commit`. The superblock is then written just before the
first commit, which is that of the generation that the controller issues when it accepts the store.

**Cost.** None: the two writes only move. A disk that fails its writes is noticed at the first heartbeat, not at the open.

**Test.** `ShardDeviceTest.OpenStoreIsUnchangedUntilItsFirstCommit`. The simulator's nodes use the option too.
