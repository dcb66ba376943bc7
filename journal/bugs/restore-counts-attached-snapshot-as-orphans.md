# The members of an attached snapshot became orphans

Script: `restore_counts_attached_snapshot_as_orphans`, found by a model that tested the restore.

**Symptom.** A snapshot was attached during a restore. The status then had orphans of twice its size, admission refused
space that was free, and `discard-orphans` would have deleted real orphans with them.

**Cause.** The restore omits a reader's record, so no volume had its members.

**Fix.** The backup and the effect log name the readers, and the restore deletes their members before it finishes.

Deleting every unwritten clone's members would need no record, but a lost clone may be the last owner of a deleted
snapshot's blocks. A reader's claim alone would not do, because `finish-restore` does not wait for it.

**Cost.** A snapshot's attach waits for the effect log. Without that log, only a reader's claim names it:
see [the later fix](restore-without-logs-orphans-readers.md).

**Test.** `test_restore_readers.py`.
