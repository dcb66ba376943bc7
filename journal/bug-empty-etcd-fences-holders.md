# An emptied etcd fenced attached volumes

Scripts: `empty_etcd_fences_holders` and `empty_etcd_fences_restarted_agent`, found by a model that tested the restore.

**Symptom.** etcd restarted without its data, and the controller kept running. Attached volumes failed their requests. A fenced holder makes no
claim, so the restore then lost those that were newer than the backup.

**Cause.** The controller took a volume's absence for its deletion. It made an exception for a database without nodes, but a node whose only disk is
missing, or is still being opened, has no store to be refused for, and registers. An agent that resumed after a restart had no such exception at all.

**Fix.** A database without any volume, deletion or restore record proves nothing. It fences no holder, answers a resumption with `unavailable`, and
its backups replace no file that has such records.

Requiring a *store* instead of a node is not enough: the unknown node's blank shard looks like a new one, and is formatted.

**What remains.** That format still happens, because only the lost database knew that the path had a store. And once somebody creates a volume in the
emptied database, which takes three nodes without any old store, it fences as before.

**Cost.** None. **Tests.** `RestoreTest.EmptyDatabaseFencesNoHolder` and `ContinuousBackupTest.DatabaseWithOnlyNodesDoesNotReplaceAFileWithVolumes`.
