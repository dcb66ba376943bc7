# A claim at the end of a restore revived a deleted predecessor

Found by the simulator, with seed 9914179: "unassigned access: host 50 gets grants for restored-ID". The product was wrong,
and no checker changed.

**Symptom.** After the backup, a volume was rolled back twice, and the second rollback deleted its predecessor. A former holder
of that predecessor had not learned of its fence. A restore with complete logs ignored its claims for 7 s, and then recovered the
predecessor as `restored-ID`, with a lease and an assignment. The current volume was not affected.

**Cause.** A `LoggedVolumeRecord` [keeps such a claim out](revived-predecessor-takes-lineage.md). The restore deleted those records in
one transaction and finished in the next, 200 ms later in the simulator. A claim between the two looked like that of a new volume.
The holder repeats its claim until the restore ends, so it can meet that window.

**A first fix** made the last deletions and the end of the restore one transaction. With 100 or more such records the deletions take
several, and the window remained for all but the last.

**Fix.** Once every volume is verified, one transaction sets `RestoreRecord::are_claims_closed`, and only then do the deletions start.
From there on no claim adds a volume, just as after the restore. A claim that commits before it writes the restore's record, so the step
conflicts, and the new volume is verified first.

| Rejected | Why |
|---|---|
| Refuse claims of unknown volumes during the whole verification | That can take minutes, and loses a new volume whose holder reports late |
| Delete the records after the restore | A backup could contain them, and the repair planner would need a further state |
| Delete the records of deleted volumes last | There can be more than 100 of those too, and the others fence former holders |

**Cost.** Two more transactions in a restore, or one if it has no such records.

**Tests.** `RestoreTest.ClaimDuringTheVerificationDoesNotRecoverADeletedPredecessor` and
`ClaimBetweenDeletionsOfLoggedVolumesDoesNotRecoverADeletedPredecessor`.
