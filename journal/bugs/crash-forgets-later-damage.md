# A crash forgot the later damage of a corrupt member

Found by a model that tested [the damage table](known-damage-is-forgotten.md) on the real programs.

**Symptom.** A block was corrupt on both replicas, and reads found a second one 5 s later. Another volume wrote five times a second. Both nodes were killed after 10 more seconds.
Once the first block was readable again, the volume and its clone counted as clean, with the second block corrupt on both replicas. No read returned wrong data.

**Cause.** Only a new *member* in the saved list started a checkpoint. A new block only scheduled the idle checkpoint, which each write postpones.
It was then saved when half of the log was used, which takes minutes at that rate.

**Fix.** A block that the previous list does not cover has a checkpoint start one second later, whatever is written meanwhile. As for a new member, that waits until no read has had a temporary error for 5 s.

| Option | Why not |
|---|---|
| Start the checkpoint at once | The shard passes its list before each step of a checkpoint, so checkpoints would follow each other without a pause while the scrubber finds damage |
| A deadline for each change of the list | A repair changes it with each batch, and a list with repaired blocks is harmless |

**Cost.** At most one checkpoint a second while new damage is being found, and a binary search for each range of a changed list.

**Test.** `CorruptRangesTest.NewBlockOfAListedMemberIsSavedDuringContinuousCommits`.
