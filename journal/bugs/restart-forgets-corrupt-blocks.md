# A node's restart forgot its known corrupt blocks

Found by a model that read the shard's code; a unit test reproduces it.

**Symptom.** A replica had a corrupt block that it could not repair, because the other replica was down. After its node restarted, it reported no corrupt member until a
read or the scrubber met the block again. Until then the stripe could count as clean, and a maintenance or drain of the other replica was accepted. No read returned wrong data.

**Cause.** `CorruptBlocks` was only in memory, and the scrubber resumes after the block.

**Fix.** Each heartbeat's survey passes the corrupt blocks and lost ranges to the store, and checkpoints append them to the root chain. After a restart, the survey reports
their members, and a member's first use restores them. An outdated entry is harmless: a repair reads each block before it replaces it. The format stays 2, because a chain
without the list has an empty one, and 37dcc9b ignores the bytes after the scrub position.

| Option | Result |
|---|---|
| Restore the list when the shard is constructed | Built and undone. The shard has no time yet, so each start would have reused the same `CorruptionId`s, and a holder could take a new failure for a final one |
| A log record | Not built. 37dcc9b calls a store with an unknown record damaged, so it needs a new format version |
| A checkpoint for each change of the list | Not built. During a read outage the list changes constantly, and a checkpoint that waits 30 s for a map page discards it |
| Save the scrub position no further than the first corrupt block | Not built. It finds only one member's blocks soon, and a block that is lost for good sends the scrubber back at each restart |

**Cost.** One checkpoint when a member becomes corrupt, and up to 41 more pages in each checkpoint until the repair.

**Limits.** A crash before that checkpoint still forgets the member. It starts with the next heartbeat, but in a store that is being written only once no read has had a temporary error for 5 s.
The list had at most 4,096 entries, until [a later redesign](known-damage-is-forgotten.md).

**Tests.** `ReadErrorTest.RestartKeepsTheReportOfACorruptBlock`, `CorruptMapPageTest.RestartKeepsItsReportUntilTheRepair`, `CorruptRangesTest`, and the mutation `restart_forgets_corrupt_blocks`.
