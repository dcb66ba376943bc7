# A restore drops the assignments of a volume that is newer than the backup

Script: `restore_drops_assignments_of_new_volume`, found by a model that tested the restore. **It is not fixed.**

**Symptom.** A volume was created after the backup, assigned to two hosts, and attached on one. The restore recovered it with only that host, and
did not warn. A later failover to the other host is refused.

**Cause.** The effect log has the assignments, but the volume has no record when they are replayed. Its holder's claim creates that later.

**Mitigation.** `keel controller restore` prints each such volume with its hosts, and the guide says to repeat the assignments.

| Option | Result |
|---|---|
| Log the whole record of every assigned volume | Each checkpoint of a large cluster would take gigabytes |
| Keep the assignments in records of their own until the claims arrive | It is the right fix, but needs a new kind of record, and was not built |

**Tests.** `AuditReplayTest.AssignmentsOfAVolumeThatTheBackupLacksAreReported`, and `test_restore_assignments.py` as an expected failure.
