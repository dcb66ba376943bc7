# A volume was confirmed before any backup had its key

Admitted in [continuous-backup.md](../continuous-backup.md), and listed by a model that reviewed the journal.

**How it showed.** A test creates volumes in a row, and reads `latest.backup` after each reply. The file lacked the
confirmed volume. With an unwritable `backup_directory`, creations kept succeeding without limit. If etcd was then lost
while such a volume was detached, no copy of its key was left.

**Cause.** No request waited for the backup's writer, so that a full disk would not stop attaches.

**Fix.** Only a creation, which includes a clone, brings a record that nothing else can supply. It now waits until the
serving controller's backup is durable, and ends the writer's interval of 20 ms. A controller whose backup is failing
refuses a creation with `unavailable` before it commits, so the client turns to another controller. Waiting at the first
attach instead was rejected, because a clone has data without one.

**Cost.** One `fsync` for each batch of creations. A creation also waits for a rewrite of the file, and is repeated after
2 s. If no controller can write its backup, no volume can be created. The loss of etcd together with the disks of all
control machines still loses the volumes since the last copy of a backup.

**Test.** `test_creation_is_confirmed_only_when_the_backup_has_its_key` in `tests/cluster/test_audit_replay.py`.
