# A restore took missing members for proof

Scripts: `finish_restore_ignores_offline_shards`, `snapshot_id_repeats_after_restore_and_salvage` and `salvage_after_restore_hides_staleness`.
A model that tested the restore found them. Each concerns a stripe of which the restore finds fewer than two members.

| Symptom | Cause | Fix |
|---|---|---|
| `finish-restore` succeeded while two disks were not yet mounted. Their members became orphans, and the volume stayed unavailable | An offline shard's store moves to the node's former stores, which the check did not read | A node with an offline shard counts as unreported. The error names the shard and its reason |
| After a salvage, a new snapshot had the contents of an old one | With one member, the restore neither listed the newer snapshots nor advanced `last_snapshot_id` | If each stripe has a replica, it does both. It deletes a recorded snapshot only if a member has applied that deletion, because the survivor may be stale |
| A salvage presented a stale replica as current | The restore renumbered the replicas, and kept the backup's `excluded_slot` | The slot is derived from the accepted views. For a single member, the backup's value follows the member's identifier |

**Rejected.** Advancing `last_snapshot_id` alone makes the nodes delete every snapshot that is not listed. Allowing offline shards within one
failure domain, as for removed nodes, is wrong for a stripe that already lacks a member; a removal is at least the operator's decision.

**Cost.** A dead disk must be deleted from its node's configuration, or replaced, before a restore can finish.

**Tests.** `RestoreTest.ConfirmationWaitsForAnOfflineShard`, `SnapshotOfTheOnlySurvivorIsListedAndKeepsItsId` and
`OnlySurvivorIsStaleIfTheBackupSaysSo`.
