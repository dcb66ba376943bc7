# A restore never ended if a node's inventory exceeded 32 MiB

Scripts: `oversized_inventory_blocks_restore` and `restore_never_ends_with_large_inventory`, found by models that tested the limits and the restore.

**Symptom.** With 90,000 members on a node, or 440,000 snapshots of members, every heartbeat got the status 400. All nodes counted as down, and the
restore could not finish. Nothing can be deleted during a restore, so there was no way out.

**Cause.** A node sent the inventories of all its stores in one heartbeat.

**Fix.** An inventory is sent in pages of about 400 members for the whole node, fewer if they have many snapshots. The reply names the start of the next
page, which follows without the usual interval. A store counts as inventoried with its last page. Heartbeats are recorded between the pages, so the
node stays up, and `keel node remove` no longer accepts it by mistake.

The cursor is in the messages and not in the node's record, which needed no new field. It carries the restore's base revision. Without that, a second
restore would have continued behind pages that only the first had recorded. The simulator's pages have four members, so most of its restores need several.

**The other lists.** A heartbeat's corrupt members were cut only by the controller, and its holder silences by nobody; 100,000 of those would exceed etcd's
limit for the node's record. Both ends now cut them with one function. The 16,384 shortest silences of a node are kept. A holder whose silence is dropped,
and that reaches no controller, is suspended for a repair, which is safe.

**Cost.** A field of the heartbeat and one of its reply changed.

**Tests.** `NodeDaemonTest.LargeInventoryIsSentInPages`, `RestoreTest.StoreIsInventoriedOnlyWithTheLastPageOfThisRestore` and
`NodesTest.RecordKeepsOnlyTheShortestHolderSilences`.
