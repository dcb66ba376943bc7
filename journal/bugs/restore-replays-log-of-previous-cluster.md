# A restore replayed the log of an earlier cluster

Script: `restore_replays_log_of_previous_cluster`. Found by a model that tested the fixes of the restore.

**Symptom.** A new cluster ran on old control machines. After its restore, rolled-back volumes of the old cluster appeared as
unavailable, and the old drains applied to new nodes of the same name.

**Cause.** The new cluster appended to the old `audit.effects.log`, and counted its revisions from 1, so the restore took
the old lines for newer ones. They also hid gaps in the new cluster's logs.

**Fix.** A controller that finds no node and no volume history writes a random `database_id`, which backups, restores and
every log line then carry. A restore skips the other lines. It still applies their revocations from after the backup,
because an operator may have revoked a token on the emptied etcd.

A database of an earlier release never gets an identifier, so its backups still match its lines from before and after the
upgrade. Two such databases on the same machines remain alike, but that release logged only requests, which name volumes
by their random identifiers.

| Option | Result |
|---|---|
| Tell the operator to remove the logs | The first mitigation. Audit logs must often be kept |
| Assign an identifier at the upgrade too | A backup from before it would match none of the later lines |
| A checkpoint without volume history ends the earlier lines | An emptied etcd writes the same checkpoint before its restore, and the files of several machines have no common order |
| Skip lines with a higher revision and an earlier time than the backup | It depends on clocks, and fails for a backup of the earlier cluster |
| etcd's own cluster identifier | It follows from the members' addresses, so it stays the same |

The old lines had also hidden a second fault. A node kept the old cluster's effect revision until the new one had a change
to confirm, so `finish-restore` would have called complete logs incomplete. The node now loses it at the first volume.

**Cost.** One commit at a cluster's first start, and 33 bytes in each log line.

**Tests.** `test_restore_skips_the_logs_of_an_earlier_cluster_on_the_same_machines`, `AuditReplayTest.*AnotherDatabase*` and
`RestoreTest.NodeKeepsTheLastEffectRevisionOfItsOwnCluster`.
