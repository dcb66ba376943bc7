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
