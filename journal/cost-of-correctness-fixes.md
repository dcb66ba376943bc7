# The cost of the correctness fixes

Several fixes after 37dcc9b add work to a request or a command: vhost-user-blk completions are published in order and
paced, a snapshot waits for writes in flight, and a creation waits for the backup. The main job shows no cost beyond the
spread of its runs. The large cost is [what admission sells](bugs/fully-booked-cluster-misses-budget.md).

**Method.** Both commits ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC guest. Each cell is the
median and the range. The new commit ran with `capacity_iops_min = 160000`, so that both had the same load. Three runs
cannot resolve a difference of about 10% in throughput.

## The main job

`bench/main-job`, and the same with `--scenario bench/scenarios/main-job.toml` and `--interface nbd` or `vhost`. All 18
runs admitted 308 volumes, and had no wrong block and no failed request.

| Figure | 37dcc9b | 0bc858d |
|---|---|---|
| Databases: worst p99, µs | 807 (791 to 815) | 692 (684 to 717) |
| kIOPS per storage core | 95 (91 to 105) | 99 (88 to 105) |
| NBD: worst p99, µs | 285 (268 to 297) | 313 (293 to 338) |
| kIOPS per storage core | 89 (80 to 94) | 81 (75 to 88) |
| With a kill: worst p99, µs | 313 (305 to 334) | 338 (322 to 375) |
| With a kill: longest request, ms | 6.9 (4.6 to 9.2) | 7.6 (6.7 to 10.2) |
| vhost-user-blk: worst p99, µs | 281 (268 to 309) | 293 (272 to 301) |
| kIOPS per storage core | 93 (89 to 101) | 92 (84 to 93) |
| With a kill: worst p99, µs | 305 (281 to 309) | 309 (301 to 309) |
| With a kill: p99.9 of that tier, µs | 553 (387 to 651) | 1,139 (1,106 to 1,876) |
| With a kill: longest request, ms | 5.4 (5.3 to 6.9) | 9.3 (9.1 to 9.6) |

The databases' p99 is lower in every run. NBD's medians are 9 to 10% worse, but the ranges overlap. Through
vhost-user-blk, the p99.9 and the longest request around a kill are higher in every run. Completions in order would
explain that, because one delayed request holds back the later ones of its queue. No experiment has confirmed it.

## Single operations

| Command | Figure | 37dcc9b | 3f8cdd8 |
|---|---|---|---|
| `bench/vhost --case latency --case iops --interface vhost --rounds 1` | Read at depth 1, p50 in µs | 23.7 (23.7 to 25.5) | 27.5 (26.8 to 28.0) |
| | Write at depth 1 | 30.6 (30.3 to 31.6) | 31.9 (31.9 to 32.1) |
| | Reads at depth 256, kIOPS | 331 (306 to 423) | 309 (308 to 394) |
| | 70% reads | 308 (296 to 349) | 295 (292 to 331) |
| | Writes | 233 (215 to 239) | 220 (213 to 232) |
| `bench/snapshots --case small` | Creation under writes, median in ms | 39 (36 to 39) | 35 (32 to 35) |
| | The slowest | 46 (42 to 46) | 43 (41 to 44) |
| | Longest write beside a creation, ms | 4.0 (3.6 to 5.2) | 0.8 (0.7 to 2.8) |
| `bench/control-plane --case fleet --volumes 10000` | Creations a second | 1,866 (1,815 to 1,905) | 1,870 (1,812 to 1,920) |
| | Attaches a second | 4,029 (3,224 to 4,259) | 3,126 (2,940 to 3,143) |

Snapshots and creations are no slower. A lone vhost-user-blk read takes 4 µs more and a write 1 µs, and attaches are 22%
slower, although above their target of 2,000 a second. These ranges do not overlap, and no profile has located the
causes. A timeout ended `bench/control-plane` after 27 s, so its later figures were not measured, and it has no verdict.

## The default capacity

With `--default-capacity` on 3f8cdd8, `bench/fan-in --case steps` books 89,600 IOPS instead of 199,200, and its worst p99
is 0.11 of the budget in each run. `bench/main-job` gets only 25 or 26 of its 308 volumes admitted. Its 3,400 IOPS a core
show that no aggressor is among them, so isolation at the default capacity needs a smaller scenario.

## The last fixes

`bench/main-job --seed 1` ran alternately on 2e889425 and 68f5af27, three times each. The databases' worst p99 was 872 to 954 µs before
and 897 to 963 after, with 100 to 104 and 95 to 102 kIOPS a core. The ranges overlap.
