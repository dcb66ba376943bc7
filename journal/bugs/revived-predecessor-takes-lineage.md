# A revived predecessor replaced its successor

Script: `revived_predecessor_takes_lineage`, found by a model that tested the restore.

**Symptom.** A former holder had claimed a [deleted first predecessor](restore-revives-holder-of-deleted-predecessor.md)
in one restore. The next restore, with complete logs, took that record for the live volume. It undid a later rollback, or
made orphans of the live volume's members.

**Cause.** The claimed record has no lineage, so its `volume_id` counts as its `lineage_id`. That is also its successor's,
so one lineage had two current volumes, and the replay kept whichever came last.

**Fix.** The replay marks the `LoggedVolumeRecord` of a deleted volume, and no claim brings that volume back. A claim
still does if the logs lack the deletion. Where a backup or the logs then have both records, the one with a lineage is
current.

Ignoring every claim whose `volume_id` is another record's `lineage_id` was rejected. A claim's `lineage_id` is not signed,
and after a restore that has undone a rollback, the first volume is the live one.

**Cost.** One optional field in that record.

**Tests.** `RestoreTest.FormerHolderOfADeletedPredecessorStaysFenced` and
`SecondRestoreTest.PredecessorThatAClaimHasBroughtBackIsNotCurrent`.
