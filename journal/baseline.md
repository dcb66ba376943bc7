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

Commit 1ce63a6 ran alternately with it on a guest of a loaded host, with `--scenario bench/scenarios/main-job.toml`:

| | Worst p99 ÷ budget | ÷ alone | kIOPS per storage core | Longest stall, ms |
|---|---|---|---|---|
| Baseline | 0.77, 0.76, 0.91 | 2.7, 3.6, 3.5 | 68, 72, 71 | 2.7, 2.7, 4.3 |
| 1ce63a6 | 0.61, 0.30, 0.59 | 1.44, 1.33, 1.44 | 46, 87, 70 | 7.8, 2.4, 9.7 |
