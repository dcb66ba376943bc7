# A restore without a stripe's replicas deleted snapshots

Script: `restore_deletes_snapshots_of_logged_volume`, found by a model that tested the restore.

**Symptom.** A volume was rolled back and snapshotted after the backup. Both replicas of one stripe were absent from the
restore. A second restore with all disks recovered the volume, but not the snapshot.

**Cause.** The replay cleared the `snapshot_ids` of the logged record, and kept its `last_snapshot_id`. Without a replica
of each stripe, the verification lists no snapshots, so the other nodes took all up to that identifier as deleted.

**Fix.** The replay lowers `last_snapshot_id` to below the record's first snapshot. A verification with replicas raises it
again, above all that members and claims know.

**Cost.** Nodes keep such snapshots, unlisted, for as long as the volume lacks that stripe.

**Test.** `RestoredRecordsTest.NodesKeepTheSnapshotsOfAnAddedVolume`.
