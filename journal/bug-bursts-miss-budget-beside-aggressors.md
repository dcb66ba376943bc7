# Aggressors take bursty premium volumes above their budget

Measured by the models that wrote the benchmarks. **Open, without a test;** no fix was attempted.

In `bench/isolation --read-percents 30 --duration 3s`, aggressors take premium volumes with bursts of 64 requests to 1.7
times their budget, and to 3.2 through an export. `--cases joint-bursts` doubles their p99 on a shared client core, but
not on separate ones.

It does not show on simulated time, with real engines and three shards on the `nvme` profile. A premium volume sent bursts
of 64 requests every 6 ms, against a budget of 1,000 µs:

| Neighbors on its client core | p99, µs |
|---|---|
| None | 242 |
| 40 standard volumes with joint bursts of 48 | 243 |
| 6 volumes at depth 256 | 282 |
| 6 writers of 64 KiB at depth 16 | 338 |

A simulated iteration takes a few microseconds whatever it does, so encryption, system calls and cache misses are free.
That suggests that the miss is CPU time on the client core, and not the order of the schedulers. A test would need a
saturated real CPU and otherwise idle neighbors, so only the benchmark shows it.
