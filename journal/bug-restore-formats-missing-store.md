# After the loss of etcd, nodes formatted missing stores

Script: `restore_formats_missing_store`, found by a model that tested the fix of `finish_restore_ignores_offline_shards`.

**Symptom.** Machines started after an outage before their disks were mounted. Each created an empty store in its mount point, so no shard was
offline, and the restore finished without their members. The volume stayed unavailable although all its disks were intact.

**Cause.** A blank shard counts as new unless its node's record expects a store. A backup lacks that record for newer nodes and disks, and an emptied
etcd lacks it for all.

**Fix.** During a restore, every blank shard counts as missing, and stays so afterwards. `finish-restore` then waits for it if a volume may need it.

**Cost.** A disk that is added during a restore needs `keel node format`.

**What remains.** With `--empty-etcd`, the script still fails: a controller that runs on the emptied etcd *before* the restore cannot tell such a node
from the first node of a new cluster. That needs a marker on the node, outside the store's mount, which was not built.

**Tests.** `RestoreTest.BlankShardThatTheBackupLacksIsNotFormatted`, and `EmptyDatabasePermitsNoFormatOfAMissingStore` as a known issue.
