# The audit log lost changes, and the restore did not notice

Found by models that tested the control plane's security. In audit_log_rotation_revives_token, a tenant's 23,000
invalid requests rotated a revocation out of all ten files in 20 s, and a restore revived the token. In
audit_log_drops_changes_on_full_disk, 36 of 40 revocations were missing from the log while the cluster was healthy. The
journal had admitted that a restore with incomplete logs silently reverts sizes, rollbacks, revocations and assignments,
and accepts a disk image from after the backup.

## Cause

One file held both the requests of every caller and the changes that a restore needs. spdlog's logger prints a write
error and continues. No line referred to another, so a gap left no trace.

## Fix

- The [effect log](replayed-rollback-replaces-other-volume.md) has only committed changes, and each of its files
  restates all of them. No number of requests displaces one.
- Each of its lines names the revision of the previous one, and each audit line names the last effect. The restore
  refuses a gap, a missing or short effect log, and empty logs, unless it gets `--allow-incomplete-logs`.
- Each minute the effect log has every store's generation, so a restore refuses an older image as a running cluster does.
- The refused requests of tenants go to `audit.overflow.log` beyond 8 MiB a day.
- A failed write of either log is a problem in the cluster's status. The lines wait in memory, and are written later.

Refusing changes while a log is unwritable was rejected: a full disk would then block the revocation of a leaked token.

## What no fix can do

If every copy of the logs ends before a change, no surviving record has that change. Nodes know neither tokens nor
hosts, and a rollback's members look like a clone's. The restore prints the time at which the logs end, and an idle
controller adds a line each minute so that this time is meaningful. Comparing it with the backup's time was rejected:
the backup of an etcd snapshot is rightly newer than all logs. Nodes now
[let the restore notice](restore-misses-end-of-logs.md) such a change.

An image from the last minute of the logs, or of a store that the backup lacks, is still accepted, and counts as stale
wherever another member is newer. Logging each heartbeat would only repeat `latest.backup`, which is at most 5 s old.

A tenant's *successful* requests still rotate the audit log, though not the effect log.

## Cost

An audit line is about 25 bytes longer, and the logs take up to 400 MiB more, plus two checkpoints. The
generations take 70 KB a day for each store.

## Tests

`test_incomplete_logs_are_refused`, `test_unwritable_logs_are_reported_and_then_completed` and
`test_disk_image_from_after_the_backup_is_refused` in
`tests/cluster/test_audit_replay.py`; `FailedRequestsOfATenantBarelyGrowTheAuditLog` and
`RotationOfTheEffectLogLosesNoEffect` in `tests/unit/controller/audit_replay_test.cc`.
