# The store at 8 to 16 TiB: format 3

## Problem

The log holds 32,000 to 80,000 writes. A map of 8 TiB has 8.4 million leaves, so a checkpoint of format 2 rewrites one leaf, most of an
interior page and one bitmap page for each write. After a snapshot, the copy of a leaf also raises 256 share counts at scattered
addresses, which lie in 256 of 1.7 million pages.

| Format 2, fully fragmented | 60 GiB | 1 TiB | 8 TiB | Target at 8 TiB |
|---|---|---|---|---|
| Device blocks for a write: lone; in batches of 32 | 2.8; 1.4 | 3.5; 2.2 | 4.8; 3.3 | 2.25; 1.3 |
| The same, lone, after a snapshot of every volume | 2.9 | 7.2 | 34 | 2.4 |
| Device reads for a read: uniform; Zipf 0.99 | 1.0; 1.0 | 1.95; 1.64 | 2.58; 2.18 | 1.75; 1.45 |
| Batched writes a second | 141,000 | 36,000 | 23,000 | 235,000 |
| Start after a crash, with snapshots | 0.2 s | 0.9 s | 6.2 s | 5 s |

These figures are from the prototype of `keel_store_bench`. The benchmark generates a store of format 2 directly, and computes each
unchanged leaf when it is read, so 8 TiB take seconds to prepare.

## Design

1. **Backlogs.** Checkpoints stay short and exact. One no longer merges the updates of a sparsely updated leaf, but moves them to the
   layer's *backlog* in memory, and appends them to a journal, 24 bytes each. Each checkpoint also takes a key range of the backlog back
   and merges it, round-robin. A leaf has then collected twice the average number of updates.
2. **Forks wait for their base.** A snapshot or clone reads through its base until the base's backlog is merged, over many
   checkpoints, and then shares its tree as before.
3. **Share counts as bit planes.** Bit *n* of all counts is one bitmap, so one snapshot of everything costs one bit a block, not 16. The
   bitmap of mapped blocks is one more plane. A second journal records inverted bits, and checkpoints save pages round-robin.
4. **The cache follows the map's size.**
5. **Allocation** keeps single blocks away from the empty space that large writes need.
6. **Recovery** reads both journals in large requests, newest first, and sorts each backlog once.

Every entry keeps its sequence, in leaves and backlogs, so a read can tell from it which key encrypted a block. Keys have 36 bits, which
cover 256 TiB.
