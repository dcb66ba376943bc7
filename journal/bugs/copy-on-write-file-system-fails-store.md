# Plain use on Btrfs took both replicas offline

Script: `copy_on_write_file_system_fails_store`. Found by a model that tested the store.

**Symptom.** A volume of 70% of the capacity was filled and overwritten. After 15 s both stores got `ENOSPC` for writes
inside their files, and could not open again. A sparse file on a full ext4 failed in the same way.

**Cause.** A store grows into all free space, and assumes that a write within its file needs none.

**Fix.** `secure_overwrites` sets `FS_NOCOW_FL` on a new file on Btrfs, and allocates the holes of any file. Where
neither is possible, it refuses a file without data. Refusing Btrfs altogether was the first plan, but the flag makes it
work.

**The second fix.** Btrfs ignores the flag for a file that has data, and a snapshot or reflink makes any file copy-on-write. Such
a store still went offline when its file system filled up, and took its readable data with it. `FileDevice` now repeats a
write that gets `ENOSPC` or `EDQUOT` every 250 ms. The shard then counts as hung, so holders leave it, and it resumes once
space is freed. A hung shard sends no report, so this one reports its last durable generation and the cause, which the status
shows. Making the status unhealthy for every copy-on-write file was rejected, because it would block the upgrade of such nodes.

**What remains.** Such a store takes no write, not even a promise, until space is freed. The refusal of ZFS and bcachefs was
not run.

**Cost.** Btrfs keeps no checksums for such a file; the store has its own.

**Tests.** `test_store_on_btrfs_is_overwritten_in_place`, `test_shared_file_waits_for_space_and_stays_online` and `SparseFileTest`.
