# A restore gave a deleted predecessor to a fenced holder

Found by the simulator, with seeds 6488345 and 6497880: "unassigned access: host 51 gets grants for restored-ID".

**Symptom.** After the backup, a forced attach ended a lease whose holder did not learn of it. The volume was then
rolled back, and its predecessor was deleted with its last snapshot. In a restore with complete logs, the former holder
claimed the predecessor, and got its lease and an assignment back. The current volume was not affected.

**Cause.** The replay removed the predecessor's record, and kept nothing of its last effect. The claim therefore looked
like that of a volume which is newer than the backup and the logs. No inventory showed the later lease either.

**Fix.** The replay keeps the last effect as a `LoggedVolumeRecord`, as it did for a volume that the backup lacks. Its
`lease_epoch` fences the former holder.

**Wrong guess.** The simulator's checker knows assignments by name, so it seemed to lack only the name `restored-ID`.
It was right, and is unchanged.

**Later.** Such a claim still brought the record back as `restored-ID`, which
[misled the next restore](revived-predecessor-takes-lineage.md). It is now ignored.

**Cost.** One record for each deleted predecessor that was ever attached, until the restore ends.

**Test.** `RestoreTest.FormerHolderOfADeletedPredecessorStaysFenced`, and the mutation
`restore_forgets_the_lease_of_a_deleted_predecessor`.
