# The baseline

The tag `baseline` is commit a87a1a7b5bf937401178c823d91260616018f257. It is the first commit that has the README's two commands
and runs the main job end to end. Speed work is measured against it, alternately and on one machine.

`bench/main-job` at that commit, on two idle 32-vCPU EPYC guests. The first ran commit 224247b, which
differs in how connections that mix victims and aggressors are batched (`batching.md`).

| Machine | Interface | Top number, µs | ÷ alone | IOPS per storage core |
|---|---|---|---|---|
| First | Native | 528 / 561 / 502 | 2.8 / 3.4 / 3.3 | 91k / 78k / 93k |
| First | NBD | 709 / 750 / 651 | | 72k / 68k / 74k |
| Second | Native | 334 / 436 | 2.1 / 3.2 | 136k / 105k |
| Second | NBD | 293 / 436 | 1.7 / 2.2 | 95k / 89k |

Two guests of the same size differ by more than most changes do, so only ratios from one machine count.
