# A device profile that behaves like flash

The `nvme` profile has constant latency, so nothing tested the usual way in which an import hurts its
neighbors: the SSD acknowledges writes from a buffer, and delays reads afterwards.

`flash` adds that to `nvme`. Full pages of the buffer go to the dies in turn. After each program, the die
collects garbage for (the time until its next page at the sustained rate − the program time) × load², where
the load is the write rate of the last 100 ms ÷ the sustained rate. A read waits for its die.

| Parameter | Value | Source |
|---|---|---|
| Sustained rate | 400 MB/s | ReFlex's [`sample.devmodel`](https://github.com/stanford-mast/reflex/blob/4a61c4589eaba78696098d9312cde4d533a091f3/sample.devmodel): a million reads a second, and a write costs ten |
| Dies; the exponent | 48; 2 | Fitted to that file's latency curve, below |
| Page; program; buffer; the 100 ms | 32 KiB; 400 µs; 16 MiB | Assumed |
| Burst rate, idle latencies, channels | Those of `nvme` | Assumed. Reads peak at 200,000 a second, a fifth of ReFlex's |

Of Gimbal (SIGCOMM 2021), only the abstract and first page's opening were at hand, so no value comes from it.

| Load | ReFlex's read p95 limit, ms | The model's, computed from its formula |
|---|---|---|
| 0.36 | 0.5 | 0.4 |
| 0.50 | 1 | 1.0 |
| 0.57 | 2 | 1.3 |
| 0.75 | 2.5 | 2.2 |
| 0.80 | 3 | 2.5 |

ReFlex's load includes reads, and the model's does not. `flash_test.cc` checks the rows 0.50 and 0.75.
A collection of constant length was rejected on paper: it gives a p95 of 3 ms at a load of 0.2.

**Not modeled:** free space, trims, and the lower cost of sequential writes. [write-cost.md](write-cost.md)
has what the profile does to well-behaved volumes.
