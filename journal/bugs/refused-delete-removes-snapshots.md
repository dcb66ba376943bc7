# A refused deletion had deleted snapshots

Script: refused_delete_removes_snapshots. Found by a model that tested the controller's API.

A host attached a volume during `keel volume delete --with-snapshots`. The deletion failed with "is attached", and the
volume stayed in use with 66 of its 100 snapshots.

Each snapshot takes a transaction, and each transaction repeated the checks. Nothing recorded that the deletion had
begun.

The first transaction now sets `is_deleting`. From then on an attach of the volume or of a snapshot, a new snapshot and
a rollback get `conflict`, so nothing can make a later transaction refuse. One transaction for everything was no option,
because etcd accepts 128 operations.

The cost is one more transaction, and a volume whose deletion was interrupted stays unusable until it is repeated. The
error says so. Volume records have one more field, which earlier releases cannot read.

The test is `RollbackTest.StartedDeletionRefusesWhatWouldInterruptIt`.
