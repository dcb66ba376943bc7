# A restore lost the drain of a store that was offline

Found by a model that read its own fix of the [logged drains](restore-drops-assignments-of-new-volume.md). It has no
script.

**Symptom.** A disk was added after the backup, drained, and not mounted during the restore. When it returned, it was
active, and the rebalancer filled it.

**Cause.** The restore applied the logged drains to the stores that had reported, and then discarded them.

**Fix.** The node's record keeps the identifiers of the others until each reports. Keeping them in the restore's own
record was rejected: the next restore replaces that record, whereas backups and the effect log both have the node's.

**Cost.** One byte in each node's record.

**Test.** `RestoreTest.DrainOfAStoreThatIsOfflineThroughTwoRestoresContinues`.
