# A restore gave two snapshots one name

Script: `restored_snapshot_name_repeats`, found by a model that tested the restore.

**Symptom.** A user had called a snapshot `restored-2`. A restore gave the next snapshot that name too, so it could not be
attached, cloned or rolled back to.

**Cause.** The restore assumed that its generated names were free. It did so for a volume's `restored-ID` too, where the
write would have replaced the other volume's record.

**Fix.** `choose_restored_name` appends `-2`, `-3` and so on until the name is free, in all three places.

**Cost.** None.

**Tests.** `RestoreTest.LaterSnapshotGetsANameThatIsFree` and `RestoredRecordsTest.AddedVolumeReplacesNoneWithItsRestoredName`.
