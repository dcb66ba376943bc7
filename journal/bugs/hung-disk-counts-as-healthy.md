# A node's record was taken for the health of its stores

Scripts: `node_removal_formats_last_copy`, `hung_disk_permits_format_of_last_copy`, `hung_disk_counts_as_healthy` and
`rebuild_waits_for_hung_target`. They were found by models that tested the operator's tools and the disks.

**Symptoms.**

- One replica's machine was dead, and the other replica's store was quarantined. A second after `keel node remove` of the dead node,
  the quarantined store was formatted. It was the last copy. A hung disk in place of the dead machine needed no command at all.
- With a hung disk, the cluster was healthy, and `keel node maintain` stopped the last working replica.
- A rebuild onto a hung disk never moved to another store.

**Cause.** The controller dated a store by its node's record. A node repeats the last report of a hung shard in each heartbeat, and an
operator's command rewrites the record without any heartbeat.

**Fix.** A working store makes a higher generation durable between two heartbeats. A store's time and revision now advance only when its
generation rises, or when it has just been opened. The status, the maintenance check, placement and the replacement timeout all use that
time, so a hung store is treated like a store of a silent node.

| Option | Result |
|---|---|
| Report a hung shard as offline | Its members are replaced at once, so every stall of a few seconds would start a rebuild |
| Send the report's age | It changes the protocol, and proves less: a generation has been written to the device |
| Watch the generation (chosen) | No change of the protocol or of the records |

**The same mistake elsewhere.** Reading `is_redundant` again gave four more ways to format a last copy. Each has a test.

- The other replica sent one heartbeat after the quarantine and then died. The format followed whenever the witness returned. Both other
  members must now be up as well.
- The other replica had corrupt blocks. It no longer counts, nor does any member of a store whose list of corrupt members is full.
- A member on a removed node counted, here and in the check before a clone or a rollback.
- The node formatted whichever store was at the path when the permission arrived, including an intact one that an operator had put
  there. It now opens the store again, and formats it only if it has the same identifier and generation, or the same damage. A hash of
  the superblocks would not do: two images of a store can differ only in their logs.

**Cost.** A store counts as up only while replies reach its node, not only heartbeats the controller. A quarantined store whose partner has
a corrupt block waits for an operator if no other store can take its members.

**Tests.** `NodesTest.CommandForADeadNodePermitsNoFormat`, `HungStorePermitsNoFormat`, `StoreThatWentDownAfterTheQuarantinePermitsNoFormat`,
`MemberWithCorruptBlocksPermitsNoFormat` and `HungStoreIsAProblemAndPreventsTheMaintenanceOfOtherNodes`;
`RepairTest.CandidateLeavesAHungStore`; `NodeDaemonTest.StoreThatHasReplacedAQuarantinedOneIsNotFormatted`.
