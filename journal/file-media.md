# Writes on `file` media

All figures are from an 8-vCPU EPYC guest whose three nodes share one virtio disk with ext4, a
volatile cache and no FUA. fio reaches 133,000 reads/s there, and 47,000 to 64,000 `O_DSYNC` writes/s.
The disk's own tail varies from minute to minute (fio saw 44 ms), so only large differences count.

## Problem

Reads were near the disk's rate from the start: 0.75 to 1.05 of fio's, which itself varied from 111,000
to 181,000. Random overwrites reached 33,000 replica writes/s, and
wrote 1.46 device bytes for each data byte. The disk's counters showed two causes:

- Once free space is fragmented, each block of a group is a request, and each had `RWF_DSYNC`. fio
  writes 98,000 blocks/s without that flag.
- The device queue held about seven writes, as Little's law gives for the idle latency. That is two
  or three for each log block. A disk with a flush needs depth for batching, not only for parallelism.

## Options

Three volumes of 512 MiB at depth 128, in the second pass of overwrites; one run each.

| Shared sync | Queue | Pending groups | Client writes/s | Device bytes ÷ data bytes |
|---|---|---|---|---|
| No | 0.36 ms | 4 | 16,400 | 1.46 |
| Yes | 0.36 ms | 4 | 24,700 | 1.50 |
| No | 2 ms | 4 | 32,500 | 1.15 |
| Yes (chosen) | 2 ms | 4 | 66,200; 48,900 and 50,100 in later runs | 1.13 |
| No | 2 ms | 2 | 27,300 | 1.14 |
| Yes | 1, 2, 4 ms | 2 | 38,200, 45,500, 64,900 | 1.14, 1.14, 1.10 |

**The shared sync** is an `fdatasync` after the last write of a poll. It runs on an io_uring worker,
which raised the calibrated idle latency from 0.32 to 0.78 ms where three workers shared a CPU. One
or two writes therefore keep `RWF_DSYNC`. So do disks with FUA or without a volatile cache, where the
flag needs no flush; no such disk was available to measure.

**The long queue** is what a neighbor would wait for, so it applies only while every active volume is
backlogged. A volume at depth 1 turns it off even if it exceeds its reservation. Beside such a volume,
mixed bulk I/O runs at about 31,000 IOPS, and 1 MiB writes at 330 MB/s instead of 800 to 900.

**Wrong guess:** that fewer pending groups would give larger and therefore cheaper ones. They lose the
overlap of one group's writes with another's flush.

## Map pages

With 6 GiB a shard, the ratio was 1.28 to 1.30: a checkpoint came every 32,768 writes or every second,
and rewrote all 6,000 leaves. It tends to 2.1 as the data grows.

| Option | Result |
|---|---|
| A large log from the start | Every development node would prewrite 250 MiB before it serves |
| Log blocks anywhere, each naming the next | A corrupt block would hide all later ones, so damage would pass for the log's end |
| Checkpoints that store a delta without merging it | A third level in every lookup, and partial merges to bound a checkpoint |
| A list of segments that grows with the device (chosen) | 1.08 to 1.16 |

Only the last was built. The one-second timer now counts from the last commit, or the larger log would
not have mattered. The price is up to 1/8 of the device in replaced blocks, while space allows. A new
segment may hold old client data, so log blocks carry a secret id instead of the store's public one.

## Growth

| Prewrite | First writes of 1 MiB, MB/s | First writes at depth 1, p50 | Victim beside 125 MiB/s of first writes: p50; write p99 |
|---|---|---|---|
| None | 418, 472, 425 | 522 µs | 1,036 µs; 7.5 ms |
| 256 KiB at a time | 300, 302, 250 | 289 µs | 334 µs; 6.8 ms |
| 1 MiB at a time (chosen) | 319, 315, 332 | | |
| 2 MiB at a time | | 251 µs | 285 µs; 4.0 ms |

The victim's write p99 alone was 1.5 to 4.4 ms in different runs. The plan was to pace growth against
tenants. But what they wait for is not the zeros: while extents change, each of their syncs commits
the file system's journal, so slower growth hurts for longer. Only a second file would avoid that.

A later test without Keel measured it: one thread grew a file at 125 MB/s, and another timed direct 4 KiB
requests to it. Three alternating runs, in µs:

| Zeros | Read p99 | Synced write p50 | Its p99 |
|---|---|---|---|
| None | 920, 723, 706 | 294, 346, 333 | 1,390, 1,836, 1,252 |
| 1 MiB at a time, in bursts of 8 MiB | 1,096, 1,236, 1,133 | 318, 364, 345 | 2,785, 4,149, 2,595 |
| The same, evenly paced | 1,575, 1,256, 1,183 | 368, 363, 392 | 3,200, 2,546, 2,569 |
| The bursts, to a second file | 895, 897, 792 | 339, 294, 308 | 2,282, 2,286, 1,755 |
| **128 KiB at a time, in bursts** | 749, 851, 808 | 342, 364, 334 | 1,669, 1,629, 2,319 |
| The same, evenly paced | 1,857, 802, 563 | 429, 488, 496 | 7,917, 2,659, 1,629 |

Pacing indeed hurts, but the size matters more than the journal. A shard therefore prewrites in pieces of
128 KiB while it serves priority requests, and of 1 MiB otherwise.

**Wrong guess:** that the idle p99 of several milliseconds came from kernel workers that wait behind a
spinning core. It is the same with `--polling block` (1.2 to 2.5 ms).

## Recovery

A rebuild ran at 174 MB/s, and at 197 MB/s on `ram`, under a limit of 200 MiB/s. A development
cluster's limit of 256 MiB/s gave 204 MB/s, and eight outstanding pulls instead of four 239 MB/s.
A resync of scattered blocks stayed at 178 MB/s, because each pull was charged as 16 device writes. As
one write, it runs at 206 to 210 MB/s.
