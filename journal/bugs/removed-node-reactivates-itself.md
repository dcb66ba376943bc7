# A removed node without an online store activated itself

Script: `removed_node_reactivates_itself`, found by a model that tested the operator's procedures.

**Symptom.** A running node had lost its only disk's mount, and was drained and removed. It became active again, formatted a store in the empty
mount point, and took members. Stopping it, as the procedure says, then degraded volumes.

**Cause.** A removed node joins again once none of its online stores is known, which is also true if it has none.

**Fix.** It needs evidence that an operator has emptied it: a new store, or a new process whose shards are all blank and of which none was missing
before. A node that stays removed also keeps its expected number of stores, so it formats nothing.

**Cost.** A removed node that had a missing disk needs `keel node format` to join again.

**Tests.** `NodesTest.RemovedNodeWithoutAnOnlineStoreStaysRemoved` and `RemovedNodeThatRestartsWithBlankDisksFormatsThem`.
