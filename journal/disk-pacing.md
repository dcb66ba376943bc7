# A neighbor's p99 on a real disk

**Target.** With `file` media, a p99 of at most 1.5 times that alone, at 75% of the disk's own rate. It is missed. The
[first measurements](write-cost.md#with-real-processes) were mostly noise, because builds used the same disk.

**Setup.** The phases of `bench/media --cases file`, 3 s each, on a 32-vCPU EPYC guest whose virtio disk had no other
load. Clusters with `ram` media ran on its other CPUs. Alone, the victims' read p99 is 0.18 to 0.32 ms, and once 2.8.
Their write p99 alone is 0.7 to 3.9 ms, often more than beside an aggressor, so only reads are compared.

**The disk does not allow both targets.** With fio as the victim, and evenly paced fio requests at 75% of the disk's rate:

| | Depth 256, 70% reads | 30% reads | Imports |
|---|---|---|---|
| The disk's rate with two copies, MiB/s | 351 to 373 | 220 to 233 | 899 to 1,021 |
| fio's read p99 ÷ alone | 3.7 to 4.7 | 3.4 to 4.5 | 7.8 to 11 |

## Options

Each cell has the read p99 in µs and the total in MiB/s, over three runs. The two series ran on different guests.

| Series | Variant | Depth 256, 70% reads | 30% reads | Imports |
|---|---|---|---|---|
| 1 | A: the learned queue | 659 to 725; 190 to 271 | 561 to 766; 145 to 206 | 578 to 668; 432 to 542 |
| 2 | B: A, against the lowest recent baseline | 317 to 428; 163 to 205 | 346 to 375; 132 to 155 | 317 to 457; 400 to 448 |
| 1 | B and free runs | 367 to 399; 173 to 187 | 440 to 510; 100 to 125 | 457 to 461; 399 to 425 |
| 2 | C: B, paced at 0.8 of the calibrated rate, with 2.5 times the queue | 553 to 782; 177 to 238 | 528 to 627; 135 to 159 | 481 to 758; 383 to 674 |
| 2 | D: C and lazy commits | 528 to 807; 208 to 218 | 485 to 1,253; 136 to 150 | 473 to 692; 494 to 545 |
| 1 | D | 354 to 602; 224 to 277 | 424 to 725; 184 to 198 | 692 to 905; 542 to 692 |
| 1 | D and free runs | 510 to 659; 230 to 273 | 489 to 545; 117 to 168 | 449 to 618; 377 to 740 |
| 1 | The same, against the present baseline | 1,044 to 1,483; 354 to 455 | 963 to 1,237; 295 to 358 | 954 to 1,270; 694 to 951 |
| 2 | D at 0.2 | 309 to 338; 84 to 98 | 326 to 391; 41 to 53 | 346 to 399; 167 to 183 |
| 2 | D at 0.5 | 375 to 412; 130 to 165 | 338 to 444; 91 to 122 | 465 to 498; 315 to 472 |
| 2 | D at 1 | 383 to 465; 288 to 292 | 367 to 432; 164 to 182 | 494 to 668; 463 to 575 |

- **A ratio of 1.5 allows about a quarter of the disk's rate**, as D at 0.2 shows.
- **The lowest baseline** takes 40% off the p99, for about a sixth of the throughput. An aggressor's first requests
  conform, and so raise the present baseline just before it is used.
- **Pacing** (`experiments/disk-pacing.patch`, on top of B) is undecided. At 0.5 and 0.8 it is no better than B. At 1 it
  reached about 0.8 of the first guest's rate at twice the p99 alone. But that row and B ran last in their turns, when
  one of the other clusters had ended. They need a comparison on an idle machine.
- **Lazy commits** let optional writes wait until all earlier groups are durable. They gained nothing beyond the noise.
- **Free runs** (`experiments/free-runs.patch`) keep small writes out of wholly free bitmap words. They lower D's p99 beside
  imports by a third, but cost a quarter of the throughput at 30% reads. Rejected.

## On a disk that builds use

`bench/media --cases file --rounds 3` with B, on a 2.8 GHz Xeon guest, gave read ratios of 0.21 to 0.50 at 0.74, 0.84 and
0.52 of the disk's rate. The ratios mean nothing: other programs put the p99 alone at 3 to 8 ms, and fio's own ratio was
0.8 to 18.
