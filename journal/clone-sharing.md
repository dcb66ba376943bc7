# Keeping clones thin when they move

## Problem

After a rebuild, 200 clones of a 48 MiB snapshot took 8,128 MiB instead of 96. A clone's new replica shared
blocks only if its parent's snapshot had reached the same store first. Placement spread the clones over all
stores, ordered them by random identifiers, and started 16 at once. After the deletion of the snapshot,
nothing could be shared at all. The tests had checked only the contents after a move.

## What a new replica shares

Only the last option was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| Move the parent first, and fork as at creation | Needs the snapshot. "Snapshot, clone, delete the snapshot" is the usual way to copy a volume |
| Each clone keeps its origin as a hidden layer | A deleted snapshot frees nothing. A clone of its own snapshot can then take twice its booking without any move, and existing clones have no such layer |
| Copy everything, and deduplicate afterwards | The rebuild of 200 clones of 100 GB still moves 20 TB |
| A log record that points to a relative's block | Shares no map pages: 200 maps are 0.78 times the data. Share counts would have to change outside checkpoints |
| Fork one relative, without its own writes | Each clone pulls what that relative has overwritten. With 200 clones that overwrite 10% each, a replica grows 1.86 times |
| A checkpoint imports from several relatives | Chosen |

Two facts make the import small. A block keeps its sequence for ever, so a relative's block at or below the
sequence where the two histories part is a write of both. And a sync already pulls only what differs from the
local map, so an import is merely progress: if it omits something, the sync pulls it. No snapshot, order of
arrival, log record or disk format is needed. With four relatives that overwrote 10% each, 0.01% is pulled again.

The import is visible before its checkpoint is durable, and a commit does not cover it. A sync that replaced
the importing one could skip those blocks, advance, and lose them in a crash. It is refused until the import ends.

A member's record names only its parent. The documented rollback is to clone a snapshot and delete the old
volume, after which clones of one image have no parent in common. Capabilities therefore carry four more ancestors.
Matching blocks by sequence and CRC32C instead was rejected: two clones that boot alike write the same
sequences to the same blocks, and only 32 bits would tell their data apart.

Syncs of relatives take turns on the shard. Otherwise the first 16 are all full copies. Turns in the controller
would cost a repair lease and a swap each, which take seconds.

## Lost blocks

A block that one volume has lost may be intact in a relative's source. In simulator seed 517,682 a clone's new
replica shared such a block from its parent's. A sync had stored it as zeros with a wrong checksum, which no map shows.

| Option | Result |
|---|---|
| A flag in memory that excludes the relative | The first fix. It ended with a restart, missed the ranges of lost map pages, and cost all sharing |
| The sync pulls what its own listing shows as lost | A lost range has a higher sequence than its blocks, so it would repeat the repair's logic. Not built |
| Every import reads all map pages | 200 clones of 100 GB would force 5,000 checkpoints. Not built |
| Store the block as lost, and mark its layer | Chosen. Only the pages of a marked layer are read, and those without a lost entry are still shared |

A fork still shares its snapshot whole, because a reader has no other source. The scrubber then repairs a lost block
from the clone's other replica, as it does a shared block that is corrupt on the device.

## Where it goes

Each store that has any replica of a family needs one copy, so a member prefers a store that has its family,
and waits for it. Witnesses matter too: one on the chosen store excludes it for its stripe. A first version always
gave a clone its parent's witness. With two stripes on five nodes, that witness competed with the other stripe's
replicas for one store, and admission refused the 60th clone of 16 GiB, at half the replicas' capacity. Witnesses
now stay together only while their store is at most half booked.

## Results

Five nodes with `ram` media on a heavily loaded 32-vCPU guest, one run each. The steps are `keel node drain`
of one replica, `keel dev wipe` of the other, and two `keel dev add-node`. A cell is `used_bytes` of
`keel cluster status`, in MiB.

| Clones of 48 MiB | Created | Drained | Rebuilt | Nodes added |
|---|---|---|---|---|
| 200, unchanged | 97.1 | 97.1 | 97.1 | 97.1 |
| 40, each 10% overwritten, parent deleted | 511.8 | 510.7 | 510.8 | 510.8 |
| The same at `14b41bd` | 511.5 | 2,190.7 | | |

The drain of the 200 pulled 48 MiB. That of the 40 pulled 240 MiB instead of 1,920.

## What remains

- A family that no single store admits takes one copy on each store that it needs. So does one whose
  reservations move it. The rebalancer alone adds at most half.
- A shard knows a member's ancestors, and that an unchanged clone is not a reader, only from a capability. A
  restart in the middle of a rebuild can therefore cost one more copy. Clones of clones from `14b41bd` know
  only their parent.
- A sync still lists all of a clone's extents, and relatives copy their own blocks one after the other.
- Each import forces a checkpoint, outside the recovery budget. Its effect on a neighbor's latency was not measured.
