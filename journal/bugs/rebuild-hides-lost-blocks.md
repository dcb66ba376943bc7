# A rebuilt replica did not report the blocks that it had stored as lost

Script: `rebuild_hides_lost_blocks`. Found by a model that tested the store.

## How it showed

A map page that only a snapshot used was corrupt or unreadable on the source of a rebuild. The fault ended before the
swap: the snapshot was deleted, or the page became readable again. The volume then counted as `clean`, but the new
replica lacked the live blocks below that page. A maintenance of the source made their reads wait, and its loss
destroyed them.

## Cause

The snapshot's pass of the sync stored the range as lost. The target's live layer inherited that, and the live pass
lists only higher sequences. Nothing added the range to the target's `CorruptBlocks`. The target learned of it only from
a read, the scrubber, or the source's own repair, which lists the target, but only while the source is damaged.

There were three such paths: a lost extent in the source's listing, a corrupt data block that nobody could repair, and
the fork of a clone from a parent with lost blocks.

## Fix

- The store adds each merged lost extent to `take_lost_ranges`, where the pages that checkpoints discard already were.
  The replay of the log does the same. The shard collects the ranges after each merge of a sync, and when it starts.
- A new range enters the store's saved list at once, instead of at the next heartbeat. A checkpoint in between would
  drop the log record, and a crash would then lose the report.
- A fork gives the clone the lost ranges that its parent reports.

The existing repair does the rest. It checks all layers, and forgets a range in which no layer has lost blocks, such as
one that only a deleted snapshot had. Blocks that both replicas have lost stay reported by both, as they were after the
source's first repair, and do not delay a swap. Lost ranges are rounded to 128 MiB and do not count against the 4,096
corrupt blocks that a member keeps in memory.

## Rejected

Reporting every member whose layer has `may_have_lost_blocks` at each start would need no saved list. But that flag is
never cleared, so each restart and each clone of a volume that was once damaged would report corruption.

## What remains

In these cases only a read or the scrubber found the blocks. [A later redesign](known-damage-is-forgotten.md) closed all five.

- The saved list is full, and the node restarts before the repair.
- The node crashes between a fork and the checkpoint that its report starts.
- A heartbeat's survey that had already passed the member replaces the saved list, a checkpoint saves that, and the node
  crashes before the next heartbeat's checkpoint.
- A repair of the same 128 MiB has already checked the layer that the sync stores the loss in, and repairs all else.
- An earlier release stored the loss.

## Cost

A member that gains its first lost range starts a checkpoint. A clone of a parent with lost blocks is reported until one
round of repair has checked it, even if its origin has none of them. No format or message changed.
The reader of an attached snapshot is such a clone, so with one irreparable block in the volume, an agent outage of 42 s
now fences the snapshot's attachment, and all its reads fail (script `lost_block_fences_snapshot`).

## Tests

`tests/simulation/tests/lost_block_report_test.cc`, with the mutations `merged_loss_is_not_reported`,
`lost_range_is_saved_late` and `forked_loss_is_not_reported`.
