# A restore took missing members for proof

Scripts: `finish_restore_ignores_offline_shards`, `restore_with_dead_disks_stops_io`, `snapshot_id_repeats_after_restore_and_salvage` and `salvage_after_restore_hides_staleness`.
A model that tested the restore found them. Each concerns a stripe of which the restore finds fewer than two members.

| Symptom | Cause | Fix |
|---|---|---|
| `finish-restore` succeeded while two disks were not yet mounted. Their members became orphans, and the volume stayed unavailable | An offline shard's store moves to the node's former stores, which the check did not read | With an offline shard, it refuses unless both members of every stripe's last pair have reported. The error names a volume and a shard |
| After a salvage, a new snapshot had the contents of an old one | With one member, the restore neither listed the newer snapshots nor advanced `last_snapshot_id` | If each stripe has a replica, it does both. It deletes a recorded snapshot only if a member has applied that deletion, because the survivor may be stale |
| A salvage presented a stale replica as current | The restore renumbered the replicas, and kept the backup's `excluded_slot` | The slot is derived from the accepted views. For a single member, the backup's value follows the member's identifier |

**Rejected.** Advancing `last_snapshot_id` alone makes the nodes delete every snapshot that is not listed. Allowing offline shards within one
failure domain, as for removed nodes, is wrong for a stripe that already lacks a member; a removal is at least the operator's decision.

**A failed attempt.** The first fix waited for *every* offline shard, and a model that tested it showed that this stops running tenants. A large
cluster always has some dead disks. Only a restart takes one out of its node's configuration, and a restarted node serves nothing until the restore has
finished, so all those nodes were out at once. The present rule needs no restart. If two members report the highest view, no later view exists, because
it would include one of them; an offline shard then has nothing that the stripe needs. Otherwise the operator mounts the disk, or gives it up with
`--without-offline-shards`.

**Cost.** With any offline shard, a volume that was deleted since the backup also needs that flag.

**Tests.** `RestoreTest.OfflineShardIsAwaitedOnlyIfItMayHaveAMemberOfALastPair`, `test_restore_offline_shards.py`, `SnapshotOfTheOnlySurvivorIsListedAndKeepsItsId` and
`OnlySurvivorIsStaleIfTheBackupSaysSo`.
