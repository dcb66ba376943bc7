# Pacing checkpoints for flash

## Problem

The first run of `bench/full-disks` on `flash`, fully booked with 8 TiB on each shard and a node down, kept 0.58 budgets at 70% reads, and had **2.54** at 30%.
[Admission's simulation](full-store-admission.md#flash-needs-more-than-the-arithmetic) had predicted 0.8. Its maps were small, so many writes shared each leaf of a witness.

On a large volume, each write to a witness dirties its own leaf and most of an interior page, and witnesses defer nothing. `keel_store_bench --profile flash --parts booked`
has one such shard's rates. It wrote 15,000 blocks a second between checkpoints, and 60,000 to 99,000 for 0.2 to 0.5 s in every 4.3. Flash sustains 98,000. The average
was no problem; the burst was.

## Options

| Option | Result |
|---|---|
| Admission books the witnesses' pages | A lower rate makes the bursts rarer, but no slower. They must fall below 1% of the time, which takes a seventh of the rate. Not built |
| Witnesses defer like replicas | A new delta has fewer than one update for each leaf, so there is nothing to share for the first hours. Not built |
| The shard's load regulator paces checkpoints | It learns only beside optional writes. Not built |
| A token bucket in the store, which time and commits fill | Chosen. Commits fill it so that it does not limit fast writers, and it is ignored once the checkpoint falls behind or something waits for it |

The p99 of reads in µs, at 4 TiB with a cold map, in one run each of 30 s:

| Pages a second; for each committed block; burst | Only replicas | A quarter of the writes go to witnesses |
|---|---|---|
| Not paced | 693 | **3,124** |
| 8,000; 1; 1,024 | 677 | 926 |
| 8,000; 0.5; 256 | 660 | 858 |
| 4,000; 0.5; 256 | 656 | 857 |

The product has 8,000, 0.5 and 512. With that, [the cluster](aged-cluster.md#fully-booked-at-8-tib) had 0.83 budgets in place of 2.54.

**A trap.** The first paced runs had 2,244 and 2,976 µs, and one with the same code 923. The benchmark's clock advances by the CPU time, which included faults of huge
pages of up to 8 ms. A node has those in another thread, so this part now counts at most 200 µs for a step.

**Cost.** Each checkpoint that frees garbage on a large store also writes about 3,000 pages of counts, so by arithmetic a deletion frees about 8 GiB a second unless space is short.
At 8 TiB, deleting all snapshots and merging all backlogs of an idle store kept it busy for 1,985 s instead of 242; most of that is the idle merge, for which nothing waits.

## Does a deletion follow the changed blocks?

Only while the backlogs are empty. With full backlogs it follows the data size, so that target is missed.

`keel_store_bench --parts deletion --warm-up 2 --data-gib SIZE --requests CHANGED` takes a snapshot of all 64 members, overwrites uniformly drawn blocks, deletes
the snapshots, and runs until the store is idle. Only then is all space certain to be free. Each cell has the median of three runs: device reads; blocks written; seconds. The
seconds include the pauses between checkpoints, of which the first is 1 s. The machine was busy, with a load of about 75 on 32 CPUs. The clock is the profile's plus the CPU time, and the runs
differed by at most 7% in seconds.

| Data, GiB | Changed blocks | All updates were merged before the deletion | Only the changed blocks await their merge | The backlogs are full, as after long random writes |
|---|---|---|---|---|
| 8 | 10,000 | 0; 250; 1.1 | 0; 6,000; 2.7 | 0; 14,300; 3.7 |
| 32 | 10,000 | 0; 1,490; 1.1 | 0; 9,300; 3.1 | 530; 42,700; 6.3 |
| 128 | 10,000 | 3; 7,690; 2.9 | 4,200; 11,900; 3.4 | 130,000; 144,000; **21** |
| 512 | 10,000 | 3; 14,100; 4.6 | 7,700; 17,800; 4.2 | 455,000; 607,000; **170** |
| 128 | 1,000 | 0; 740; 1.0 | 470; 2,470; 1.2 | 126,000; 134,000; **19** |
| 128 | 100,000 | 18,100; 53,500; 8.6 | 40,800; 74,000; 15 | 163,000; 209,000; 35 |
| 128 | 1,000,000 | 84,100; 99,000; 15 | 216,000; 265,000; 37 | 204,000; 251,000; 32 |

- **Without other backlogs,** the cost follows the changed *leaves*, of which 128 GiB can have 131,072. It is not independent of the size:
  64 times the data took 56 times the writes in the first column and 3 times in the second. A freed leaf lowers 256 scattered share counts, and a small store has few pages of counts to save.
- **With full backlogs,** a thousand times the changed blocks take 1.7 times as long, and 64 times the data 46 times as long. The store finds a replaced block only when it merges the update into its leaf,
  and [the live layer shares its base's tree](../docs/design/store.md) only once the base's backlog is merged. That backlog has updates for nearly every leaf. So the store writes about one block for each MiB of data,
  which takes 170 to 340 s for each TiB; the 1,985 s above are 250 for each TiB. An idle store does that merge without a deletion too, and it also frees the blocks of earlier overwrites. The benchmark cannot
  tell those from the snapshots' blocks, so the column is an upper bound.
- A store that is short of space merges everything at once and without pacing. That was not measured here.
