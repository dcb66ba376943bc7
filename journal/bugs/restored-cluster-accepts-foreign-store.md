# A restored cluster accepted another cluster's store

Script: `restored_cluster_accepts_foreign_store`, found by a model that tested the operator's tools.

**Symptom.** A disk of another cluster was put into a node of a cluster that had once been restored. Its members became
orphans, which the status advised to discard, and its own cluster refused it afterwards.

**Cause.** The fix for a [disk that returns after a restore](returning-disk-takes-node-down-after-restore.md) accepted
any store whose revision precedes the restore. A restore's revisions start at the time in microseconds, so nearly every
store's does.

**Fix.** Such a store must also be named by a holder's claim, or by the signed
[generations that nodes keep for each other](restore-misses-end-of-logs.md). A node's record keeps the stores of that
list which the database lacks, and the node's next lists include them, so they last through a second restore.

Accepting any store on a shard that has been offline since the restore was rejected: that shard's dead disk is the one that
gets replaced. The cluster's identifier in the store would need a new store format.

**Cost.** If three nodes have lost their lists, a late disk is refused as it was in the last release, until the restore is
repeated with it.

**Tests.** `RestoreTest.StoreOfAnotherClusterIsRefusedAfterTheRestore` and
`StoreThatIsNewerThanTheBackupIsInventoriedAfterTheRestore`.

## During the restore

The first fix still accepted any store during a restore, because nodes of earlier releases have no lists, and refusing a
true store would lose its members. That argument holds only for a node without a list. The reply that gives a store its
first `reconciled_revision` also has a list that names it.

**Fix.** A node that returns a list is refused if it has a used store that no record, no claim and no signed list names.
A refusal writes nothing, so a node whose own file is out of date is accepted once a neighbor has reported. A removed
node's list now includes its own stores, which would otherwise have counted as foreign.

**Cost.** A true store that all three lists lack, or whose lists were signed with a lost `cluster.secret`, needs the
deletion of its node's list. The refusal says so.

**What remains.** A node without a list has run only an earlier release, or has restarted without a `state_directory`.
A store has no identifier of its cluster, so there a foreign one equals one that is newer than the backup. The expected
failure is `RestoreTest.StoreOfAnotherClusterIsRefusedOnANodeWithoutRecordedGenerations`.

**Tests.** `RestoreTest.StoreOfAnotherClusterIsRefusedDuringTheRestore`,
`StoreThatOnlyRecordedGenerationsNameIsAcceptedDuringTheRestore`, `RemovedNodeKeepsItsOwnGenerations` and
`test_disk_of_another_cluster_is_refused`.
