# A second restore ignored effects that had been rotated away

Script: `second_restore_ignores_rotated_effects`, found by a model that tested the operator's tools.

**Symptom.** A later backup was restored to recover the orphans of a first restore. A rollback and a resize from between
the two were undone without a warning, because the effect log had rotated twice.

**Cause.** A restore skipped the checkpoints of a database that came from an older backup, because they could restate what
the later backup had changed. It still counted them as covering all earlier lines.

**Fix.** Each such checkpoint says which line it follows, so a missing line is reported like any gap, and the restore refuses.

The first fix also replayed the checkpoints if the first restore had had complete logs. A model that tested it found that this revived
deleted volumes, and with stale logs replaced a live one (`second_restore_revives_rolled_back_volume`). That part was undone.
The checkpoint at the end of the first restore then covered the lines from before it, which a replaced machine lacks
(`second_restore_misses_lost_logs`, from the same model). It now follows the last line that the first restore has replayed.

Replaying only the volumes that have changed since the first restore was rejected. A restarted controller knows only when a
record was last written, and the repairs after a restore write them all.

**Cost.** If no controller's log is continuous since the first restore, the second needs `--allow-incomplete-logs`, and the
operator repeats the missing changes.

**Tests.** `SecondRestoreTest`.
