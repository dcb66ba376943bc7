# A deleted volume counted as attached after a restore

Script: `restore_revives_holder_of_deleted_volume`, found by a model that tested the operator's tools.

**Symptom.** A volume was detached, rolled back and deleted after the backup. The restore brought it back as attached, so
the manual's second deletion was refused.

**Cause.** A restore applies each volume's last effect, and that of a deletion had no state.

**Fix.** A deletion's effect has the volume's last state. Omitting such a volume from the restore was rejected, because its
record has the only copy of its key, and other deleted volumes return too.

**Cost.** About 600 bytes in the effect log for each deletion of a rolled-back volume.

**Test.** `AuditReplayTest.DetachOfAVolumeThatWasThenRolledBackAndDeletedIsKept`.
