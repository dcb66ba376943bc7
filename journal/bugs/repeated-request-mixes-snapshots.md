# A repeated request mixed two snapshots in one backup

Found by a model that reviewed the deletion of lost backups. No release has the bug.

**Symptom.** A backup was complete, but its first blocks were older than its last ones.

**Cause.** A backup's identifier was a hash of its tenant and `request_id`. A restore of the control plane drops an unfinished backup, and renames its snapshot.
A client that repeats its request, as the API advises, gets the same identifier and a new snapshot. The new job took the lost job's checkpoint for one of its own attempts, and continued from there.

**Options.** The first attempt could delete the checkpoints before it takes its snapshots. But a paused first attempt would then delete those of a later one, which protect its packs from a deletion.

**Fix.** A checkpoint's key has the creation time of the backup's snapshot, and an attempt loads only those with its own. That alone left a second effect of the shared identifier:
a paused daemon's report for the lost job finished the repeated one, and so unlocked a half-restored volume. The hash now also covers the `base_revision` of the last restore.

**Tests.** `test_request_repeated_after_a_restore_of_the_control_plane_backs_up_one_snapshot`, `JobThatARestoreHasDroppedCannotFinishItsRepetition` and `CheckpointOfAnotherSnapshotIsIgnored`.
