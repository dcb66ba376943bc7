# A restore cancelled drains

Script: `restore_cancels_drain`, found by a model that tested the restore.

**Symptom.** After a restore, a drained node was active, and the rebalancer filled it again.

**Cause.** The restore made every node active that was not removed, because its drain might have ended since the backup.

**Fix.** It ends only maintenances, which would otherwise keep a dead node's members from being rebuilt. A drain that continues by mistake loses
nothing, and `keel node list` shows it. Later drains and activations come from the effect log. A later removal counts as a drain, because
the node may return with members that the restore needs. Nodes and stores that the backup lacks [get theirs after the verification](restore-drops-assignments-of-new-volume.md).

**Tests.** `RestoreTest.DrainContinuesAndMaintenanceEnds` and `AuditReplayTest.DrainsAndActivationsAreReplayed`.

## A node that had joined again

Script: `restore_cancels_drain_of_rejoined_node`, found by a model that tested the operator's tools. The replay discarded the drains of a node that the
backup has as removed, so that it would not revive that node. They now wait, like those of a newer node, and apply if it has joined again. A node that first
joins again during the restore is therefore draining. The test is `RestoreTest.DrainOfANodeThatHasJoinedAgainSinceTheBackupContinues`.
