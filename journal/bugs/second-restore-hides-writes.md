# A second restore hid the writes since the first

Script: `second_restore_hides_writes`, found by a model that tested the restore.

**Symptom.** A restore without logs had undone a rollback, and the volume was then written. A second restore, from a later
backup that had the rollback, made that volume a predecessor again. Both commands accepted the logs as complete.

**Cause.** The replay reported a predecessor that had become current again only if an effect had made it a predecessor.
Here the backup had.

**Fix.** It also reports a volume's first effect if the backup has that volume as a predecessor, or has only its
successors. The restore then refuses, because only the operator can choose between the rollback and the later writes.

**Cost.** Such a restore needs the first restore's backup, a newer one, or `--allow-incomplete-logs`.

**Test.** `SecondRestoreTest.RollbackInTheBackupThatTheFirstRestoreHasUndoneIsReported`.
