# A restore turned an interim reservation into an override

Script: `restore_makes_interim_reservation_permanent`, found by a model that tested the restore.

**Symptom.** etcd was lost while an attached premium clone was moving to shards that had its IOPS. Afterwards it had the override
`reservation_iops=0` for good.

**Cause.** Until such moves end, grants have the previous reservation. A claim took every difference from the tier for an override.

**Fix.** The interim allocation is kept until the verification, so that a claim can be compared with it. A claim with a new tier and the backup's
reservation counts as a pending change of tier. The volume gets its full reservation once it is [admitted again](restore-grants-pending-increase.md).

A grant does not say that it is interim, so a clone that is newer than the backup [needs the effect log](restore-drops-assignments-of-new-volume.md).
Assuming the tier's reservation there would overbook the clones of every volume that really has none.

**Tests.** `RestoreTest.ClaimTurnsNoInterimReservationIntoAnOverride` and `ClaimTurnsNoPendingChangeOfTierIntoAnOverride`.
