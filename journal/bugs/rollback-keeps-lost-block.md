# A rollback keeps reporting a lost block that no volume or snapshot has

Script: `rollback_keeps_lost_block`. Found by a model that tested the store. It is open, and no fix was tried.

**Symptom.** A volume with an intact snapshot loses a later block: it is corrupt on one replica, and the other replica's node is
removed. After a rollback to the snapshot, the volume and the snapshot are readable. But 60 s later the cluster is still unhealthy, and
`keel node maintain` is refused, because a stripe of `predecessor-...` "has corrupt blocks to repair". The tenant can no longer rewrite
the block, because it is in the unlisted predecessor. Commits 775e6f52 and 27a649f4 both show it; the releases were not tried.

**Cause, from reading.** The predecessor keeps its discarded live layer, and `RepairRequest` checks that layer too. Both replicas
therefore report the block for as long as the predecessor exists, which is until all its snapshots are deleted.

**Workaround.** Rewrite the block before the rollback.

**Tests.** `LostBlockRollbackTest.MaintenanceIsAcceptedAfterTheRollback` is an expected failure. The suite's other test rewrites the block
first, and passes the same assertion.
