# Each retry of a failed shard cancelled its rebuild

Script: `failed_disk_retry_cancels_rebuild`. Found by a model that tested failing disks on the running system.

**Symptom.** 1% of a disk's writes failed. The copy of its replica needed two minutes, and started from zero every 61 s.

**Cause.** The shard opens its store again after each failure, serves, and fails in its resync. A candidate was obsolete
as soon as the member that it replaces was reachable.

**Fix.** The controller counts how often a node's process has stopped listing a store. From the second time on, the
store's candidates are kept like those of a drain. Members without a candidate get one whenever the store is offline.

**Rejected.** Keeping every candidate of a stale member. A store that opens slowly after a restart, or whose disk was
mounted late, is also offline at first, and a holder does not resync a replica that is being replaced. Such a stripe would
stay degraded for a whole copy instead of a resync. A time window for the second failure was rejected because a resync
may take any time to reach a bad region.

**Cost.** A disk that has recovered after two failures loses the members whose rebuilds have started. The count is not
in etcd, so a controller that has just started may cancel one more rebuild.

**Tests.** `FailedDiskTest.OnlyTheFirstReturnOfAFailedStoreCancelsItsRebuild`, and
`FailedDiskTest.SlowOpeningAfterARestartIsNoRepeatedFailure` for the limit of the rule.
