# Plain use on Btrfs took both replicas offline

Script: `copy_on_write_file_system_fails_store`. Found by a model that tested the store.

**Symptom.** A volume of 70% of the capacity was filled and overwritten. After 15 s both stores got `ENOSPC` for writes
inside their files, and could not open again. A sparse file on a full ext4 failed in the same way.

**Cause.** A store grows into all free space, and assumes that a write within its file needs none.

**Fix.** `secure_overwrites` sets `FS_NOCOW_FL` on a new file on Btrfs, and allocates the holes of any file. Where
neither is possible, it refuses a file without data. Refusing Btrfs altogether was the first plan, but the flag makes it
work.

**What remains.** Btrfs ignores the flag for a file that has data. Such a store still opens, because it may have the last
copy, and the log says to drain and format it. A snapshot or reflink of the file is not detected. The refusal of ZFS and
bcachefs was not run.

**Cost.** Btrfs keeps no checksums for such a file; the store has its own.

**Tests.** `test_store_on_btrfs_is_overwritten_in_place` and `SparseFileTest`.
