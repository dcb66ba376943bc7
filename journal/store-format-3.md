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

Every entry keeps its sequence, in leaves, cached pages and backlogs, so a read can tell from it which key encrypted a block. Keys have
36 bits, which cover 256 TiB.

The merger hardly changed. Before it runs, `BacklogUpdater` moves updates between each frozen delta and its backlog, and journals each
move. A backlog's blocks are not mapped, like those of a delta, so they need no share counts, and recovery claims them.

## Options that were rejected on paper

| Option | Why not |
|---|---|
| Compact the log into a journal, and keep rare, complete checkpoints | The smallest change, and it needs no second journal. But a checkpoint would take minutes, and trims, imports and the return of space wait for one. Replay in arrival order would take about 20 s |
| Buffers in the interior pages (a Bε-tree) | Snapshots and lazy loading come free. But 65,000 lowest interior pages meet 32,000 writes a checkpoint, so it needs buffers on two levels, and each read needs them cached |
| Copy the backlog at a snapshot | No fork waits. But both layers then merge each leaf, and no longer share it. With hourly snapshots and few writes, the copies pile up |
| Merge the whole backlog at a snapshot | A snapshot of every volume would stop the log for over a minute |
| Ownership from birth sequences | Imports and repairs share blocks between any two layers of a family, not only between neighbors in time |
| Journal 16-bit share counts | Their 1.7 million pages need a journal of over 1 GB, and still cost 0.37 pages a write. As planes they are 70,000 pages |
| Cache leaves without sequences, 8 bytes an entry | Every read returns its sequences, and a degraded stripe's reader compares them. The benchmark's sequences would compress far better than real ones, which would be no real gain |

## The merge rate

With a fixed trigger (merge while above the target), updates that replace each other grow the journal without growing the backlog. So a
checkpoint after *n* deferred updates merges *n* × size / target entries. If a fraction *f* of updates is new, the size settles at *f* ×
target, and a pass takes 2 × target slots for every *f*. Two cases needed more:

- A layer without new updates shrinks exponentially and never ends its pass. The rate therefore follows the pass's peak size.
- A strided writer stays just ahead of the cursor, and one old entry then keeps the whole journal. Above 3 × target slots, the merge
  takes 2 *n*.

A wrong guess: that only a leaf's updates in one delta matter. A small member of a large store gets a few each time, for 1,500
checkpoints, and would occupy twice its size. A leaf is now merged at 16 entries.

## What each step gained

`keel_store_bench`, on one CPU of a machine with a load of 50 to 80. Counts repeat within 3%; times vary by up to a factor of two.
No two versions were timed alternately.

| Step | TiB | Before | After |
|---|---|---|---|
| Backlogs and planes: blocks for a write, lone; batched; with snapshots | 1 | 3.50; 2.22; 7.48 | 2.18; 1.23; 2.25 |
| The same: batched writes a second; CPU time of a lone write | 1 | 33,000; 15.8 µs | 128,000; 5.9 µs |
| A cache of 768 instead of 256 MiB: reads, uniform; Zipf | 1 | 1.95; 1.63 | 1.85; 1.52 |
| Compact pages, sampled admission and 840 MiB a TiB | 1, then 0.5 | 1.85; 1.52 | 1.77; 1.43 to 1.46 |
| The same with prefetches in the merge: CPU time of a batched write | 0.5 | 3.8 µs | 3.0 µs |
| The pace, together with huge pages: batched writes a second | 0.5 | 177,000 | 314,000 |
| Runs from the whole device: requests for a sequential MiB | 1, then 0.5 | 172 | 27 |
| Reading ahead: changes listed a second, from leaves | 1, then 0.5 | 21,000 | 150,000 |
| Radix sort, claims by address range, consecutive journal pages, `popcnt`: restart | 1; 8 | 1.0; 11.2 s | 0.61; 4.9 to 6.4 s |
| All steps, without huge pages: blocks, lone; batched; writes a second | 8 | 4.66; 3.22; 18,400 | 2.20; 1.23; 197,000 to 256,000 |
| All steps: CPU time of a uniform read; restart | 8 | 7.1 µs; 0.86 s | 9.4 µs; 4.9 to 6.4 s |

At 177,000 writes a second, the CPU was half idle. The write delay counted all leaves of the running checkpoint until its end, so writers
paused while it ran at its slowest pace. The count now falls as leaves are merged, and the pace rises with the deferred updates.

With a snapshot of every volume, a lone write at 8 TiB took 2.21 blocks while the forks waited, and 2.31 blocks and 28 µs of CPU time
while they copied their leaves, each with 256 share counts. A restart then took 8.0 s. The store had 1,425 MiB a TiB, because the cache
followed the count of map pages, which snapshots double. It now follows the data; that was not measured again.

Deleting the snapshots of all members and merging all updates took 242 s at 8 TiB, and freed 175,000 blocks a second. Its effect on
neighbors was not measured.

## What stands in the way

[A later entry](store-cache-misses.md) removes most of this, and has [the measurement behind each remaining miss](store-cache-misses.md#what-stands-in-the-way-now).

- **A read's CPU time** is about 13 dependent cache misses: five in the backlog, and three for each cached page. Most also miss the TLB.
  With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, a read took 3.0 instead of 4.7 µs at 512 GiB, and a lone write 2.6 instead of 4.8. Slabs
  of huge pages for the cache and the bitmaps are the next step, then one open-addressed table instead of the chained one.
- **Uniform reads.** At 8 TiB, a cache of 880 MiB a TiB gave 1.76 reads, but 1,050 MiB in all. By arithmetic, 1.05 reads need a cache of
  3.1 GiB a TiB instead of 2.3.
- **Restart** reads about 1.7 GB and sorts 25 million entries on one core, so it doubles at 16 TiB. Backlogs could load lazily by member.
- **Listing** merged changes that each have their own leaf is bound by the device, whose 16 channels read 200,000 pages a second.
  It reached 150,000 at 512 GiB, but only 64,000 at 8 TiB, where few leaves of a parent page had a change: reading ahead stops at its end.
- **Long checkpoints.** A repair in a waiting fork, and an import, have their base merged at once. Deferring repairs needs a flag in the
  slot, and an import could wait for the round-robin merge.
- Witnesses defer nothing, because they drop versions by rewriting their trees.

## Evidence

- Three of four simulator seeds, and a third run of the model test, set `journal_threshold` to 1 or 2. The model test passed 3,200 such
  runs, and the simulator 3,000 to 8,000 seeds at each step.
- The 14 mutations of `store_journals.toml` are detected, five of them by random seeds, within the first ten.
- By gcov, which does not count the bodies of coroutines, 400 seeds run all lines of the new files but the migration, the errors, a
  saturated count, long groups, and the trims of a waiting fork. The unit tests add all but the errors and one branch.
- `FormatMigrationTest` crashes the migration from formats 1 and 2 after each step. Its stores are converted from format 3, and both cases fail if the migration does not save the share counts.
  `test_released_state.py` opens the releases' own stores, without a crash.
- The fuzzer has a second sample with both journals and a deleted base, and ran 18,000 inputs.
