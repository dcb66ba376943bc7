# Formatting an added disk recreated a missing store

Script: `added_disk_recreates_missing_store`, found by a model that tested the disk procedures.

**Symptom.** A node had an unmounted disk, and got a new one. After `keel node format` for the new shard, the node also created a store in
the empty mount point, on the root file system. Mounting the disk would then have hidden that store.

**Cause.** The controller tells a new shard from a missing one by counting stores. The new store brought the count back to the expected
one, so the remaining blank shard passed as new.

**Fix.** Each store that was never reported before raises the expected count. The count is still limited to the number of shards, which
covers a replaced disk.

**Cost.** If a disk is replaced and another is added at the same restart, both need `keel node format`.

**Test.** `NodesTest.FormatOfAnAddedShardDoesNotPermitThatOfAMissingOne`.
