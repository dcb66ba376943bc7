# Learning the cost of writes: not shipped

**Problem.** On the [`flash` profile](flash-profile.md), imports raise a premium volume's *median* read from
0.12 to 1.9 ms. The device queue cannot prevent it: writes leave it in 20 µs, and occupy the dies later.
The rate of writes must be bounded, not their depth.

**The attempt** is `experiments/write-cost-estimator.patch`, with its tests.

- A priority request is late if the device takes 70% of its budget. That raises the cost of a written block by
  1%, and 200 timely requests undo it. The cost stays between 1 and 16 times the calibrated one.
- Bulk writes of the weight phase are paced to that cost, until 500 ms after the last priority request.
- A gap between two polls counts as at most 100 µs, so a descheduled thread does not look like a slow device.

**On simulated time**, with the estimator and the flash model alone, it works. From the second second, under 1% of reads
miss 1 ms in each second. From the fourth, imports get over 70% of a fixed rate that misses the budget. Both hold again
after the sustained rate halves.

**On a cluster**: `bench/scenarios/flash.toml` on three nodes, one run each. The machine was overloaded: the generator's
own p99 lateness was 3 to 6 ms in most phases, so the p99 on `ram` media could not be judged against 1 ms.

| Media | Pacing | A victim's read p50; p99 in ms, alone | Beside imports | One import, MiB/s |
|---|---|---|---|---|
| `flash` | No | 0.12; 4.6 | 1.9; 12.4 | 199 |
| | Yes | 0.11; 7.6 | 0.21; 7.4 | 51 |
| `nvme` | No | 0.12; 4.6 | 0.14; 6.3 | 346 |
| | Yes | 0.14; 3.5 | 0.13; 4.6 | 428 |
| `file` on a shared disk, 8 standard victims, smaller working sets | No | 0.22; 3.6 | 0.22; 6.7 | 104 |
| | Yes | 0.60; 17 | 0.40; 10 | **11** |

**Why it is not shipped.** The last row: other programs made that disk late without any import, and the imports
lost nine tenths of their rate while the victims still missed their budget. The estimator blames writes for all
lateness, and any disk that is too slow for a tier would behave like this.

**Next.** Measure the late fraction without bulk writes, or at the highest cost, and regulate only the excess over it.
Then repeat the runs on an idle machine. The queue bound and admission were not attempted; both follow the
calibration, which on `flash` outlasts the buffer and finds about the sustained rate.
