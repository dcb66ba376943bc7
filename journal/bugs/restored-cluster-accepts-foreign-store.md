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

**Tests.** `RestoreTest.StoreOfAnotherClusterIsRefusedDuringTheRestore`,
`StoreThatOnlyRecordedGenerationsNameIsAcceptedDuringTheRestore`, `RemovedNodeKeepsItsOwnGenerations` and
`test_disk_of_another_cluster_is_refused`.

## On a node without a list

A node that had run only an earlier release, or had restarted without a `state_directory`, could still bring any disk. Deleting the list
was also the operator's way to force a disk in, which switched the check off for all disks of that node.

**Fix.** The exception is gone: a used store that nothing names is refused on every node. Two changes keep true stores from being refused.
The effect log already had every store's identifier once a minute, but the replay dropped those that the backup lacked. It now keeps them in
`RestoreRecord::added_store_ids`, and a new store is logged at once. And `keel controller restore --accept-store` adds to that list.

| Rejected | Why |
|---|---|
| The cluster's identifier in the store | No store of an earlier release has it, and those are the case in question |
| Accept a store whose inventory has a member of a known volume | It needs a state between refused and accepted, and still refuses a disk with only new volumes |
| An API call that accepts a store during the restore | A further route and record field, to save one repetition of the restore in a rare case |

**Cost.** One line of the effect log for each new store. A disk that is newer than the backup needs `--accept-store` if no log and no list
survives. The simulator's nodes keep no lists: without the option, 2 of 300 seeds never finished a restore without logs, so its
administrator now passes it there. With logs, no seed of 3,000 needs it.

**Tests.** `RestoreTest.StoreOfAnotherClusterIsRefusedOnANodeWithoutRecordedGenerations`,
`StoreThatOnlyTheEffectLogNamesIsAcceptedDuringAndAfterTheRestore` and `test_new_store_is_accepted_without_any_kept_generations`.
