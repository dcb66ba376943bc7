# A restore without logs made orphans of attached snapshots

Found by a model that ran `tests/faults/run_faults.py --seed 2` without partitions.

**Symptom.** The run failed with "timed out waiting until node-4 has new stores". A restore without logs had left 102
orphans, although every volume was attached and recovered. A later fault rolled a disk back. Its store was quarantined
and never formatted, because a later restore might need its orphans.

**Cause.** The orphans were the members of the nine attached snapshots: 34 stripes of three members. Only the backup and
the effect log [named readers](restore-counts-attached-snapshot-as-orphans.md), and the controller ignored their
claims.

**Fix.** A reader's claim, whose signature covers `is_read_only`, writes the record that the effect log would have
supplied. The restore then deletes the reader's members. The fault runner is unchanged.

**Wrong guesses.** The run has two restores, so the second was suspected of losing what the first had recovered. Adding
`discard-orphans` to the runner would have passed too, but an operator cannot tell these orphans from those of a lost volume.

**Cost.** One etcd transaction for each reader that no log names. A reader that does not report before `finish-restore`
still leaves orphans, because its members look like those of an unwritten clone.

**Tests.** `RestoreTest.ClaimOfAReaderDeletesItsMembersWithoutLogs`, `test_attached_snapshot_leaves_no_orphan_without_logs`.
