# A restored cluster accepted another cluster's store

Script: `restored_cluster_accepts_foreign_store`, found by a model that tested the operator's tools.

**Symptom.** A disk of another cluster was put into a node of a cluster that had once been restored. Its members became
orphans, which the status advised to discard, and its own cluster refused it afterwards.

**Cause.** The fix for a [disk that returns after a restore](bug-returning-disk-takes-node-down-after-restore.md) accepted
any store whose revision precedes the restore. A restore's revisions start at the time in microseconds, so nearly every
store's does.

**Fix.** Such a store must also be named by a holder's claim, or by the signed
[generations that nodes keep for each other](bug-restore-misses-end-of-logs.md). A node's record keeps the stores of that
list which the database lacks, and the node's next lists include them, so they last through a second restore.

Accepting any store on a shard that has been offline since the restore was rejected: that shard's dead disk is the one that
gets replaced. The cluster's identifier in the store would need a new store format.

**Cost.** If three nodes have lost their lists, a late disk is refused as it was in the last release, until the restore is
repeated with it. During a restore, a foreign store is still accepted, because nodes of earlier releases have no lists,
and refusing a true one would lose its members. The expected failure is `StoreOfAnotherClusterIsRefusedDuringTheRestore`.

**Tests.** `RestoreTest.StoreOfAnotherClusterIsRefusedAfterTheRestore` and
`StoreThatIsNewerThanTheBackupIsInventoriedAfterTheRestore`.
