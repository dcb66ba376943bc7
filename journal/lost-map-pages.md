# A corrupt map page loses its blocks, not its store

## Problem

A map page that failed its checksum stopped its store, and the node formatted it. With one flipped bit
on one node and a lost disk on another, the rebuild read that page and so destroyed the last copy of
every stripe that the two nodes shared. The scrubber could not prevent it: it listed through the page
cache, so it never read the device's copy of a cached page. The simulator hid that, by restarting nodes
with bit rot so that they noticed.

The scrubber also read a fixed 1,000 blocks a second, which is 35 days for 12.5 TB, and began again
after every restart.

## Options

| Option | Result |
|---|---|
| Two copies of each map page | Doubles the checkpoint's writes, which in a large store approach one page for each user write. Not built |
| Give up the member and rebuild it | Simple, but with the other replica gone it loses a whole stripe for one bit. Not built |
| Mark the page's range as lost, and restore the peer's exact sequences | A repair would lower a block's sequence. Deltas, forks and replay all rely on the highest sequence winning in any order. Not built |
| Mark the range as lost, and repair it at the page's highest sequence | Chosen. The only new rule in the store is that a lost version loses a tie |

## Why a raised sequence is correct

Let S be the sequence in the lost page's parent. If a peer has every write up to S, and its copy of a
block has a sequence below S, then that copy is the block's content as of S. Storing it with S is the
same as if the tenant had rewritten it. The cost is that the next incremental backup may copy the page's
range again, and that replicas can have equal contents under different sequences. So the repair of a data
block now follows the same rule, through the same code.

In a degraded stripe no single peer has everything up to S: the witness has the recent writes, and the
stale replica the older ones. Two simpler ideas were rejected:

- Syncing the stale replica from the witness first competes with its rejoin, and does not work for a
  replica that is full or under maintenance.
- Remembering "the witness has been asked" for a lost range is wrong if the repaired page is lost again:
  the stale replica would then supply old data.

The repair instead remembers the ranges for which the witness listed no write. Those are facts about the
stripe's history, and stay true whatever happens to the local disk.

## The scrubber

It runs continuously, at the rate that finishes a pass in 80% of `scrub_interval`. That needs no start
time, which a shard could not keep across a reboot because it has only a monotonic clock. The position
is one log record a minute.

It first read only settled blocks. But the last acknowledged writes, up to 4 MiB a stripe, stay in the tails
after a holder's crash or a detach that times out, until the next attach. Simulator seed 906,687 left such a
block corrupt for good. The scrubber now reads each tail first. A corrupt block there gets the volume a repair
lease, whose takeover settles the write, and the usual repair follows. Repairing inside the tail was rejected,
because it needs a new log record and a source that has the same tail.

## What remains

- The blocks below a lost page stayed allocated. Each level has 1/128 of the pages of the one below and
  covers 128 times as much, so the expected leak is about 1 MiB for each level of the tree. Freeing
  them takes [a search of all trees](leak-search.md), which came later.
- The checkpoint's other pages have one copy. There is about one for every 128 map pages, or 17 where
  all blocks are shared, and they are in memory. A corrupt one costs the store only if the node restarts before the
  hourly verification, or is down when it happens.

## A failure on the way

The first simulator run hung. The repair of a lost root is a trim of up to 2^32 blocks, and the list of
corrupt blocks was updated block by block.
