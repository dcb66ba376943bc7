# A second restore ignored effects that had been rotated away

Script: `second_restore_ignores_rotated_effects`, found by a model that tested the operator's tools.

**Symptom.** A later backup was restored to recover the orphans of a first restore. A rollback and a resize from between
the two were undone without a warning, because the effect log had rotated twice.

**Cause.** A restore skipped the checkpoints of a database that came from an older backup, because they could restate what
the later backup had changed. It still counted them as covering all earlier lines.

**Fix.** If the first restore had complete effect logs, its state is not older, and its checkpoints are replayed. Otherwise
they are skipped, and each says which line it follows, so that a missing line is reported like any gap.

Replaying only the volumes that have changed since the first restore was rejected. A restarted controller knows only when a
record was last written, and the repairs after a restore write them all.

**Cost.** If the first restore had no complete logs, and no controller's log is continuous since, the second needs
`--allow-incomplete-logs`.

**Tests.** `SecondRestoreTest`.
