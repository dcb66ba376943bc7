# A deletion dropped the I/O that was still queued

Script: delete_drops_queued_usage. Found by a model that tested metering.

A holder was killed 3.5 s after its 100 writes, and the volume was deleted at once. The tenant's usage had none of them.

A controller queues reported totals for at least 5 s, and skipped those whose volume no longer existed. A rollback of a
volume without snapshots of its own had the same effect.

Adding the queued totals to the tenant's would count requests twice: they are totals since the attach, and several
controllers may have queued them. So the tenant's `deleted-io` records now keep what they include of each attachment, for
about the last 500 deleted volumes, and the queue adds only the difference.

The cost is one more key in the deletion of any volume that was ever attached, and about 1 KiB in each of a tenant's 32
records.

The tests are `MeteringTest.QueuedReportsOfADeletedVolumeCountOnce` and
`RollbackTest.QueuedReportOfAReplacedRecordWithoutSnapshotsCounts`.
