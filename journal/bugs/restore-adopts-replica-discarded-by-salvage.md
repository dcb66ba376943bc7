# A restore adopted members that a salvage had discarded

Script: `restore_adopts_replica_discarded_by_salvage`, found by a model that tested the restore.

**Symptom.** A volume was salvaged from a stale replica, and etcd was then lost. The discarded replica's machine ran during the restore.
Afterwards the cluster was healthy, and a block's contents depended on the replica that was read.

**Cause.** The restore assumed that every member's history is a prefix of the newest member's. That holds for members that were replaced, but
a salvage continues from an earlier point. A resync copies only later sequences, so it never removes the discarded writes.

**Fix.** No member records a salvage, so the restore now asks for proof that there was none. A salvage starts a new lease and replaces the
witness. A member with data is therefore beyond doubt if it has promised the newest lease, or if the backup lists it and either the backup or
the backup's witness knows that lease. Any other member

- is never the third member, so it is rebuilt instead of resynced;
- is the second member only if nothing else fits, which needs the loss of two current members;
- is ignored if it has settled a write that the newest view lacks.

| Option | Result |
|---|---|
| Trust the backup's members, or skip removed nodes | The salvage may be newer than the backup, and a removed node may have the last copy |
| Compare the replica with the witness's `delta_base` | A replica that is merely stale can be ahead of it too |
| Record the salvage in each member | It changes the store's format, and does not cover earlier salvages |

**What the simulator added.** `SalvageBeforeRestoreTest` runs all 32 combinations of five optional steps. Eight failed before the fix. Four of
them were another symptom: without a write after the salvage, the discarded replica had the highest sequence, was taken for the newest member, and
undid the salvage. The first fix doubted only replicas, and two combinations still failed, in which the discarded *witness* did the same.

**Cost.** A stale member is rebuilt in full if its stripe's witness was replaced, and its volume attached again, since the backup.

**Tests.** That schedule, `RestoreTest.ReplicaThatASalvageMayHaveDiscardedIsNotChosen` and
`StaleReplicaIsKeptIfTheWitnessOfTheBackupKnowsTheLastLease`.
