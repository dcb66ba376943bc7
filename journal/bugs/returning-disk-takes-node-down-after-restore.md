# A disk that returned after a restore took its node down

Script: `returning_disk_takes_node_down_after_restore`. Found by a model that tested the restore on the running system.

**Symptom.** A disk that was newer than the backup was not mounted during the restore. Mounting it, as the status advised,
made the controller refuse every heartbeat of its node. 37dcc9b hid this by formatting the missing store's path.

**Cause.** An unknown store that has had members may belong to another cluster, and was accepted only during a restore.

**Fix.** Such a store is also accepted later, if its revision precedes the restore and a known node reports it at one of
that node's recorded endpoints. It is inventoried before it serves, so its members become orphans and none is deleted. An
unknown node is still refused, because it may have the wrong controller's address.

**Rejected.** Refusing only the store. Its node would quarantine it, and might then be allowed to format it.

**Cost.** In a restored cluster, another cluster's disk in a known node may be accepted, as during the restore. Its
members are kept as orphans.

**Test.** `RestoreTest.StoreThatIsNewerThanTheBackupIsInventoriedAfterTheRestore`.
