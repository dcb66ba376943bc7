# When an idle reactor spins

**Problem.** Spinning saves a wakeup on every request, but only on a CPU that nothing else needs.
Configuration cannot know that: two development clusters, or a build, may land on the pinned CPUs.

**Measurement.** A spinning client sends 4 KiB over loopback TCP to two echo reactors in turn, 100 µs
apart, for 2 s after 1 s of warm-up. Round trip p50 / p99 in µs, the worse of two runs, on a 32-vCPU
EPYC guest that was also compiling on other CPUs.

| Idle behavior | A CPU each | Both on one CPU | One shares its CPU with a busy loop |
|---|---|---|---|
| Always spin | not measured | 3,900 / 4,020 | 26 / 4,121 |
| Always block, after 20 µs | 89 / 401 | 73 / 907 | 62 / 146 |
| Spin with `sched_yield` | 27 / 87 | 30 / 101 | 3,554 / 3,878 |
| Spin, and block while preempted (chosen) | 24 / 72 | 72 / 269 | 44 / 116 |

`sched_yield` is the best among reactors that all yield, and the worst beside a thread that does not:
each yield gives away a whole time slice.

**Choice.** Every 50 ms a spinning reactor compares its CPU time with the elapsed time. Below two
thirds, with at least four preemptions, it blocks when idle for a backoff of 0.2 to 20 s. The
preemption count keeps a SIGSTOP or a hypervisor stall from looking like a neighbor. The cost is the
probe after each backoff: p99.9 was still about 4 ms in the second and third second of sharing. A
deployment that knows its CPUs are shared should not pin, or should set `spin = false`.

**Timeouts.** `epoll_wait` has millisecond resolution, so the reactor uses `epoll_pwait2`. An 80 µs
deadline was then met 98 to 102 µs late at the median with the default timer slack, and 45 to 53 µs
late with a slack of 1 ns. Blocking shards therefore add about that much to a profile's latency, and
latency benchmarks need spinning ones.

An idle iteration without blocking takes 0.31 to 0.34 µs.
