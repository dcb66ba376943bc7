# An emptied etcd fenced attached volumes

Scripts: `empty_etcd_fences_holders` and `empty_etcd_fences_restarted_agent`, found by a model that tested the restore.

**Symptom.** etcd restarted without its data, and the controller kept running. Attached volumes failed their requests. A fenced holder makes no
claim, so the restore then lost those that were newer than the backup.

**Cause.** The controller took a volume's absence for its deletion. It made an exception for a database without nodes, but a node whose only disk is
missing, or is still being opened, has no store to be refused for, and registers. An agent that resumed after a restart had no such exception at all.

**Fix.** A database without any volume, deletion or restore record proves nothing. It fences no holder, answers a resumption with `unavailable`, and
its backups replace no file that has such records.

Requiring a *store* instead of a node is not enough: the unknown node's blank shard looks like a new one, and is formatted.

That left two cases: the format, and the fencing once somebody had created a volume in the emptied database.

**Second fix.** A controller looks for evidence that such a database is not new: its own `latest.backup`, a store that another database has
reconciled, or a holder's report. It passes that to the others in its heartbeat. While any has evidence, creations are refused, and the blank shards of
unknown nodes count as missing.

| Option | Result |
|---|---|
| Refuse to load the database | The restore's check for running controllers sees only their writes, and the status could not name the cause |
| A record in etcd | A new cluster with one stray node would need a new command to clear it. A restart clears the heartbeat |
| The audit log as evidence | It lies on the same machine as the backup, and a new cluster would have to delete logs that must be kept |

**What remains.** A controller on a new machine that has heard from no old node and no holder has the same inputs as that of a new cluster. Only the
node can then tell, by its [marker](restore-formats-missing-store.md).

A model that tested these fixes found that they covered only the default tenant (`empty_etcd_fences_tenant_volume`). An emptied database
lacks every other tenant, and that `not_found` came before the check of its history. A resuming attach now has that check first.

**Cost.** A new cluster on old machines needs the old backup moved away.

**Tests.** `test_emptied_etcd.py`, `RestoreTest.EmptyDatabaseFencesNoHolder` and `ContinuousBackupTest.DatabaseWithOnlyNodesDoesNotReplaceAFileWithVolumes`.
