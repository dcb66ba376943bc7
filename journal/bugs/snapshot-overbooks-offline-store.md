# Snapshots overbooked a store that was offline

Script: `snapshot_overbooks_offline_store`, found by a model that tested the controller. The releases have the bug too.

**Symptom.** Two snapshots were admitted while a node ran without its disk for a few seconds. The store returned with 273 of 221 MiB
booked. With another node down, an overwrite of the volume then got `ENOSPC`.

**Cause.** Admission skipped every store that its node's last heartbeat did not list, as if it could not return.
[The resize's case](missing-member-refuses-resize.md) had been fixed alone. Three more checks did the same: the space of snapshots,
clones and rollbacks, the space that a store is still freeing, and the IOPS of the recovery reservation.

**Fix.** All four share `has_known_capacity`, which exempts only a store that no node has reported.

**Cost.** The limits of a disk that never returns apply until its members are replaced, as those of a dead node always did.

**Tests.** `RebuildSpaceTest.SnapshotAndCloneRespectTheLimitOfAnOfflineStore` and `ResizeWaitsForTheSpaceThatAnOfflineStoreHasToFree`,
and `RecoverySettingsTest.AReservationMustAlsoFitOfflineStores`. An offline replica prevents any rollback, so
`RebuildSpaceTest.RollbackRespectsTheLimitOfAnOfflineStore` has an offline witness. The resize's check refuses that rollback too,
so the test fails only with both fixes reverted.
