# Store: deltas over immutable trees

## Problem

A mutation must take effect at once, whatever is cached. Recovery must not read the map, so a
checkpoint has to hold an allocation bitmap that agrees exactly with the map. The map cache is
bounded, down to 8 pages in the simulator.

## Options

Only the third was built; the first two were rejected on paper.

1. **Dirty pages, with updates waiting beside pages that are not cached.** It needs write-back
   outside checkpoints, copies of pages that a checkpoint has frozen, and separate read, list and
   free paths for the waiting updates.
2. **Fuzzy checkpoints with idempotent replay.** Whether replay frees a replaced block depends on
   whether its page was written before or after the update. The bitmap then needs a record of frees
   per page, and a block can be reused while the log still names it.
3. **Every update waits.** Updates go to a B-tree per member. A checkpoint freezes it and merges it
   into a copy-on-write radix tree. Cached pages are never dirty, a snapshot is a swap of two
   indexes, and replay reads no page. The bitmap covers only blocks that trees point to, so only the
   checkpoint changes it and it needs no snapshot.

The cost of option 3: the store learns that a write replaced a block only at the next checkpoint.
The first interface promised that writes wait for such blocks. That can deadlock, because the
checkpoint that would free them includes the waiting write. The store now refuses the write, and
starts checkpoints early when space is short.

## Decisions along the way

- **No trim field in interior entries.** An entry without an address is a trim of its whole range,
  and is expanded when a write lands in it. All levels then share one 16-byte entry.
- **Garbage spans checkpoints.** Freeing a large tree within one checkpoint would fill the log.
- **The log has its own checksum of the data.** With the client's checksums, one wrong checksum
  would look like a torn write and discard other volumes' acknowledged writes. It costs one more
  CRC per block, 0.10 to 0.19 µs.
- **Both superblocks are written at each checkpoint.** With alternating slots, corruption of the
  newer one would select a checkpoint whose blocks have been reused.
- **Trims can be refused.** A trim into unwritten space adds pages for good, so unlimited trims
  could leave a full store unable to write a checkpoint. They may use half of the fixed reserve.
- **Wrong guess:** that a block is reusable as soon as the checkpoint is durable. A group that had
  waited for log space could still answer reads of that address from memory. Found by reading the
  code; the checkpoint now waits for those groups.
- Abseil's B-tree frees nodes partly poisoned, which ASan reports when a pool reuses them.
  Sanitizer builds bypass the pool.

## Measurements

One thread against an in-memory device in virtual time (80 µs reads, 20 µs writes), with a 16 MiB
log. CPU time excludes the device's copy and includes the CRC and all checkpoint work. The machine
had a load average of 50 to 70 on 32 vCPUs, so the times are pessimistic; ranges are of three runs.
Amplification is device blocks written per data block.

| 4 KiB operations | 600 members of 4 MiB: µs | amplification | 80 members of 256 MiB: µs | amplification |
|---|---|---|---|---|
| Read, Zipf | 0.84-1.02 | | 1.1-1.9 | |
| Read, uniform | 0.91-1.45 | | 1.4-2.0 | |
| Write, Zipf, 1 per commit | 3.8-4.2 | 2.62 | 5.4-7.3 | 2.97 |
| Write, Zipf, 8 per commit | 1.7-1.9 | 1.29 | 2.6-3.8 | 1.59 |
| Write, Zipf, 32 per commit | 1.3-1.5 | 1.13 | 2.3-3.4 | 1.37 |
| Write, uniform, 1 per commit | 4.6-6.0 | 2.99 | 6.1-8.8 | 3.16 |
| Write, uniform, 8 per commit | 1.5-2.3 | 1.32 | 4.0-6.0 | 1.84 |
| Write, uniform, 32 per commit | 1.2-2.0 | 1.13 | 3.0-4.4 | 1.48 |

Sequential 64 KiB writes take 4.9 to 6.6 µs each, with an amplification of 1.07.

The target was 0.7 µs beyond the CRC. Reads of the small set are near it (0.56 µs with the CRC in
the best run); writes miss it. The profile is led by `TreeCursor::find_run` and `PageCache::load`,
which wait for memory. Huge pages for the heap gave Zipf reads of 0.79, 0.55 and 0.59 µs against
0.80, 1.02 and 0.98 in alternating runs, and no clear gain for writes.

With few writes per commit, the log fills with padding, and each checkpoint writes about one page
per write. A 64 MiB log lowered the small set's uniform amplification from 2.99, 1.32 and 1.13 to
2.37, 1.18 and 1.06. Not tried: checkpoints that store a small delta instead of merging it.

| | |
|---|---|
| Recovery with 20 GiB of data and 30,000 writes since the checkpoint | 24 ms of CPU, 4,293 blocks read |
| Recovery with 100,000 empty members | 112-123 ms of CPU, 7,231 blocks read |
| Memory per idle member | 1,300 bytes |

## Pacing

With 10 uniform writes per poll over 20 GiB, a fixed slice fell behind: the log filled, and commits
stalled for 214 ms in 600,000 writes, 11.3 ms at the longest. Raising the slice and the number of
outstanding writes with the log's use removed all stalls.

The first cost estimates (1.5 µs per page, 0.1 µs per cache lookup) were too low for cold memory,
and were raised to 3 and 0.4 µs. Runs are deterministic, so the minimum of each poll's time over
three runs removes preemption. By that measure, `poll` has these times during 4 KiB writes:

| | p99 | p99.99 | maximum |
|---|---|---|---|
| Small set | 8-21 µs | 19-37 µs | 50 µs |
| Large set | 13-41 µs | 32-57 µs | 70 µs |
| Large set, 10 writes per poll (raised pace) | 70 µs | 92 µs | 99 µs |

Deleting 20 GiB had a p99.9 of 25 µs and a maximum of 303 µs, whose cause is not known.

## Evidence

The model test passed 10,000 seeds of 1,500 actions. Each of four deliberate bugs fails it within
25 seeds: accepting log blocks of an earlier `open_count`, skipping the verification of data,
freeing blocks under a read, and switching the superblock before the data is written.
