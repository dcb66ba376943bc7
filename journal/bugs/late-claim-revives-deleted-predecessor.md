# A claim at the end of a restore revived a deleted predecessor

Found by the simulator, with seed 9914179: "unassigned access: host 50 gets grants for restored-ID". The product was wrong,
and no checker changed.

**Symptom.** After the backup, a volume was rolled back twice, and the second rollback deleted its predecessor. A former holder
of that predecessor had not learned of its fence. A restore with complete logs ignored its claims for 7 s, and then recovered the
predecessor as `restored-ID`, with a lease and an assignment. The current volume was not affected.

**Cause.** A `LoggedVolumeRecord` [keeps such a claim out](revived-predecessor-takes-lineage.md). The restore deleted those records in
one transaction and finished in the next, 200 ms later in the simulator. A claim between the two looked like that of a new volume.
The holder repeats its claim until the restore ends, so it can meet that window.

**Fix.** The last deletions and the end of the restore are one transaction. A claim that commits before it writes the restore's record,
so the step conflicts and is planned again.

**Still open.** With 100 or more such records, the deletions take several transactions, and the window remains for all but the last of them.
There is one record for each reader, and for each attached volume that the logs have and the backup lacks. Two complete fixes were considered
and not tried. Refusing claims of unknown volumes during the verification would lose a new volume whose holder reports late. Deleting
the records after the restore would let a backup contain them, and the next restore would have to tell them from its own.

**Cost.** None. A restore needs one transaction less.

**Tests.** `RestoreTest.ClaimDuringTheVerificationDoesNotRecoverADeletedPredecessor`, which fails without the fix, and the expected failure
`RestoreTest.ClaimBetweenDeletionsOfLoggedVolumesDoesNotRecoverADeletedPredecessor`.
