# A restore replayed requests instead of their effects

Found by models that tested the restore. The scripts share one cause:

| Script | After the restore |
|---|---|
| replayed_rollback_replaces_other_volume | A tenant's retry with another `volume_id` replaced and exposed another tenant's volume |
| restore_ignores_repeated_rollback | A rollback whose reply was lost was skipped, and so was every later one |
| restore_from_etcd_snapshot_skips_rollback | A backup of an old etcd snapshot had a new time, so later rollbacks counted as included |
| restore_replays_cancelled_resize | A cancelled or ignored resize was applied, beyond the quota |
| restore_replays_ignored_assignment_retry | An ignored retry assigned a former host again |
| restore_ignores_rollback_of_new_volume | A newer, rolled-back volume lost its snapshots and its socket path |
| restore_of_recent_rollback_has_no_members | A rollback that no node had received left the volume without members |
| restore_reverts_key_rotation | The volumes needed the retired cluster key again |

## Cause

The replay read request bodies from the audit log, and ordered them by clocks. The status 200 does not show that a body
took effect, because a used `request_id` is answered without a change. 503 does not show that it did not. A line has
neither a revision nor the members that a rollback chose.

## Fix

Each controller derives *effects* from its watch of etcd (`logic/restore/effects.h`), and appends them to
`audit.effects.log`. An effect is a state with its revision: a volume's size and hosts, a revoked token, the current
cluster key, and the whole record of a rolled-back volume. The restore takes the last effect of each volume above the
backup's revision. A rollback's members carry its revision, so the verification's rule for members that a node has yet
to create applies to them too. A request waits for its effect's `fsync`, for at most 1 s.

| Option | Result |
|---|---|
| The serving controller adds the effect to the request's line | It has none after a lost reply or a crash, which are the cases that matter |
| Changes from the watch alone | Each downtime of a controller is a gap, and nothing shows whether the gap is empty |
| The commit time in the key `head`, to date backups | Snapshots of released versions lack it, and revisions make it needless |
| Changes from the watch, and a checkpoint at each start and in each file (chosen) | Any one controller's newest file is complete |

Taking the last state was at first wrong for a second restore. After the restore of an older backup, checkpoints have
higher revisions and an older state than a newer backup. They are therefore ignored for that backup. If the same backup
is restored twice and the first restore lacked a rollback, either history may be the intended one, so the restore refuses.

A later model found two more cases. In restore_reassigns_released_host, a released and unassigned host claimed its old
lease, and got its assignment back. In released_host_claims_predecessor, it wrote to the predecessor of a replayed
rollback. A release is therefore an effect too, and each effect has the volume's lease epoch, which excludes older claims.
No predecessor accepts a claim, or has an attachment reopened from its members' promises.
In a log of requests, a confirmed unassignment ends that host's attachment.

A model's review of the first version found two needless failures. A request that had timed out long before the backup
made the restore refuse. A `cluster.keys` from before a logged rotation blocked it altogether; with
`--allow-incomplete-logs` it now skips that rotation, and takes a rolled-back volume's key from the backup.

## In the simulator

Three in four rollbacks now follow the run's backup, and the restore replays the real effects. With a restore in every
run, 7 of 12,000 seeds failed: a predecessor that had been deleted since the backup came back without its members. The
replay now removes it, and those seeds pass. restore_revives_replaced_volume has the same cause. Skipping the rollback
is detected by seed 66, and dating its members by the backup by seed 3,281.

## Logs of earlier releases

These have only requests (`backup/request_replay.cc`). As in the controller, a rollback's snapshot and tenant select
its volume, and a used `request_id` is ignored. The identifiers in the backup's record date it, and the clock decides
only where they cannot. The last resize counts, and not the largest. A resize or rollback that timed out and was not
repeated makes the restore refuse; the former replay applied such a resize. A rotation wraps all keys with the newest.

Two cases stay open with such logs, because their lines lack the data: the earlier snapshots of a volume that is newer
than the backup, and the members of a rollback that no node had received. The guide gives the remedy of the second.

## Cost

One `fsync` for each batch of such changes. A checkpoint has about 230 bytes for each volume, plus the records of
rolled-back volumes. The effect log has wrapped volume keys, so it needs the care of a backup.

## Tests

`tests/cluster/test_audit_replay.py` has the scripts' cases, for both kinds of log where both can work.
`tests/unit/controller/audit_replay_test.cc` has cancelled resizes, rotation, and restores after restores.
