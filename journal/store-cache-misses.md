# The store's CPU time and long checkpoints at 8 TiB

[Format 3](store-format-3.md) met its targets for device requests, but a read took 9.4 µs of CPU time, and a lone write after snapshots 28.
A read had about 13 dependent cache misses, and most also missed the TLB.

## Changes

| Change | Why |
|---|---|
| An arena in huge pages for the cache, the deltas and the bitmaps | The TLB. It also replaces libstdc++'s pool |
| Admitted pages lose their `Page` object, and get one slot of an open-addressed table | Two misses for each level instead of three. An eviction scans adjacent slots instead of eight list nodes. The overhead of a page falls from 176 to 40 bytes |
| A radix map with bitmaps instead of a B-tree, for the leaves of a delta and the groups of a backlog | One word on each of at most three levels. A small volume has one level |
| A filter of 16 bits for each leaf of a backlog | Five of six reads then skip the backlog's array |
| A read prefetches the backlog's group and the leaf's slot before it needs either | Those misses overlap |
| Share counts are prefetched in two stages | The old prefetch loop itself missed on each region |

They were measured together, so the gain of each is unknown. Huge pages alone gave 35 to 45% in an earlier trial.

| `keel_store_bench` | 2 TiB, before; after | 8 TiB, before | 8 TiB, busy machine | 8 TiB, quiet machine | Target |
|---|---|---|---|---|---|
| CPU time of a uniform read, µs | 5.05; 3.05 | 9.4 | 3.6, 3.8 | 2.9 | 1.5 |
| Of a lone write | 4.53; 3.21 | 3.8 to 7.1 | 3.7, 3.9 | 3.0 | 5 |
| The same while leaves are copied from snapshots | 5.22; 4.46 | 28 | 6.0, 8.4 | | 5 |
| Batched writes a second | 271,000; 332,000 | 197,000 to 256,000 | 266,000, 274,000 | 273,000 | 235,000 |
| Restart, s | 0.85; 0.69 | 4.9 to 6.4 | 2.3, 4.5 | 2.6 | 5 |
| The same with snapshots | 1.29; 1.52 | 8.0 | 5.2, 5.5 | | 5 |
| Merged changes listed a second | 150,000 | 64,000 | 145,000 | | 200,000 |

Each figure is one run. Those at 2 TiB are from one machine, whose load rose between them; "8 TiB, before" is from another day. The quiet run had a short
warm-up, so its journals were smaller than in steady state.

## A huge page's fault takes 5.6 ms

The store's benchmark showed nothing wrong, but [the cluster](aged-cluster.md) had a p99 of 3 to 9 ms without an aggressor. I had estimated 100 µs for the fault
of a huge page. A test program on such a guest measured a median of 5.6 ms, against 1.9 µs for a small page, probably because the hypervisor has yet to back it. A cache that
is still growing has several each second.

A thread now faults in three chunks of 8 MiB ahead. If none is ready, the arena takes small pages, so the shard never waits. Recovery still faults its own.

## Memory

The cache now gets what the other structures leave of 1 GiB a TiB. A free list could not have returned anything to a new bit plane, so compact pages
fill their slabs without gaps, and a removal moves the last page. With snapshots, the store took 1,101 MiB a TiB before that, and 1,050 after.

The backlogs' target followed the count of map pages, which snapshots double. It is now also bounded by the used blocks. One entry for 86 blocks raised a lone write
with snapshots to 2.41 blocks; one for 72 gives 2.35.

## Long checkpoints

Three events had one checkpoint merge a whole backlog, at 10 s a TiB.

| Event | Now |
|---|---|
| An import | It stays queued while checkpoints merge 65,000 entries each. Its live layers defer nothing meanwhile, or they might never catch up |
| A repair in a waiting fork | It waits in the root chain, like a trim. A flag in the journal's slot would have touched every path of the backlog. Beyond 16,000 blocks the old behavior remains |
| The eighth waiting snapshot | The bound is 128 while the backlogs are long. Each base costs a read about three lookups |

## Trims

A replica omitted only trims of at least 1 MiB where its map has no page. The argument for that never used the size, so the condition is gone. The new test
then still lost 111 blocks: a settled write kept its reservation of map pages until the member's next write. The simulator also showed that the trim of a part of a block becomes a whole one
if the rest is zero, which its checker now allows for.

## What stands in the way

- **A read's CPU time.** At 2 TiB, `PageCache::find_entry` was 30% of the store's samples: three or four dependent misses, which a lone request cannot overlap. The figure
  also includes the device's profile, two checksums, and the merges of an otherwise idle store. Pointers from an interior page to its cached children would save one or two misses.
- **Uniform reads** take 1.77 device reads, against 1.75, with the memory at its bound.
- **1.05 reads with 2.5 GiB a TiB** leave 9.7 bytes for an entry. An address has 31 bits, a checksum 32, and the sequence of a randomly overwritten block at least 25: 11 bytes.
- **Listing** 200,000 leaves a second is all that the device's 16 channels can read. Reading ahead into the next interior pages gave 81,000, and loading four of those ahead 145,000.
- **At 15,000 GiB and 92% full,** a restart took 4.3 s and the memory 1,018 MiB a TiB, so neither grew faster than the data. The backlogs shrink with the free space, so a lone write
  took 3.05 blocks and 7.4 µs, and batches reached 92,000 a second. Part of that is the generated backlogs shrinking to their target.
- **Zeroing an empty TiB** with `qemu-img convert -n` still takes 12.7 s on a busy machine, and uses no space. Each of its requests
  commits on every stripe. The holder would have to remember which ranges are empty. With `--target-is-zero` it takes 0.03 s. [That diagnosis was wrong](zeroing.md).
- **Deleting all snapshots** raised the p99 of lone reads from 376 to 496 µs. An earlier run on a machine with a load of 55 had 4.4 ms, which was not explained; huge-page faults may be the cause.

## What stands in the way now

Later runs at 8 TiB, after [zeroing](zeroing.md) was understood. A repair now pauses at 8,000 waiting blocks, so only the 128th waiting snapshot still forces a long checkpoint.

| Miss | Measurement |
|---|---|
| A read takes 3.2 µs, not 1.5 | With 1 GiB and a cache of 1 MiB, the same code and the same share of map misses take **0.89 µs**. The rest is memory latency: a dependent load takes 180 ns within 200 MB of huge pages on this guest, and 315 ns within 6 GB. A read has three or four in the cache and one or two in the backlog |
| A lone write takes 6.9 to 8.1 µs while leaves are copied from snapshots | A merged leaf raises 256 scattered share counts, which is 43 for a write. They are 34% of all samples, half of that in the prefetch of the bit itself. Sorting them by address first might save 1.3 µs, but every drop of a reference would have to wait for the batch. Not built |
| A restart takes 3.7 to 5.7 s | It is linear: 0.46, 2.05 and 9.0 s for 0.8, 3.2 and 12.8 TiB. The profile is flat, with decoding and sorting the journal as the largest parts. Less needs a second core, or backlogs that load on demand |
| Uniform reads take 1.75 to 1.79 device reads | 1.75 at 3.2, 8 and 12.8 TiB. It is 1.79 at 0.8 TiB, where the deltas' fixed memory counts, and in one run at 8 TiB that followed a complete merge. The figure no longer includes the merges of earlier writes, which add up to 0.04 |
| 1.31 reads with 2.5 GiB a TiB, not 1.05 | That cache holds 70% of the leaves. 95% need 3.2 GiB, or 9.7 bytes an entry where its information is 11 |
| Merged changes list at 125,000 to 170,000 a second | Reading ahead counted cached leaves among its 16; it no longer does. At 1 TiB that gives 195,000. At 8 TiB a change takes 4.5 to 4.9 µs of CPU time, probably because each leaf scans the entries ahead of it again, and up to 0.81 device reads |
| Memory with snapshots is 1,033 MiB a TiB | The cache now leaves room for the backlogs' real capacity and for the pages of inverted bits, which took 1 TiB from 1,114 to 1,034. Up to 2% of that is a new divisor, which includes the snapshots' own blocks. The rest was not traced |

Other entries have the obstacles of [zeroing an empty TiB](zeroing.md) and of [large trims on a full store](bugs/full-store-refuses-large-trims.md), the
[time to delete all snapshots](checkpoint-pacing.md), and [the main job's table](aged-cluster.md#where-the-time-goes-at-8-tib).

**A failed attempt.** The two latencies above suggested a pool of their own for the interior pages, so that those stay in the TLB. A read took 3.6 µs twice with it, and 2.5 to 3.3 without,
on a loaded machine. After a phase of writes, `find_entry` had the same share of the samples in both. It was removed.
