# `epoll` or io_uring for sockets

**Problem.** The kernel takes 40 to 50% of a busy core, and an idle iteration is mostly `epoll_wait`.
io_uring can remove that call and submit all sends of an iteration at once.

**Options.** `experiments/io-uring-sockets.patch`, on commit 751e699, puts every TCP socket of shards
and clients on io_uring, with `DEFER_TASKRUN`, a registered ring and multishot receives into provided
buffers. An idle iteration makes no system call. The patch omits backpressure and blocking, which
favors it, and copies once more in each direction, which does not.

Three alternating runs of each, on 9 CPUs of an EPYC guest whose other CPUs were busy:

| | `epoll` (chosen) | io_uring receives | io_uring receives and sends |
|---|---|---|---|
| Depth 1 read, p50 µs | 18.3, 18.3, 21.9 | 18.0, 18.6, 21.6 | 19.3, 19.3, 20.4 |
| Depth 1 write, p50 µs | 23.2, 23.9, 26.2 | 25.0, 26.8, 28.3 | 23.4, 24.4, 24.7 |
| 4 volumes at depth 128, reads, kIOPS | 1,394, 1,613, 1,695 | 1,344, 1,559, 1,620 | 1,412, 1,465, 1,517 |
| The same, 70% reads | 1,286, 1,345, 1,481 | 1,056, 1,329, 1,339 | 1,191, 1,191, 1,232 |
| The same, writes | 819, 858, 1,000 | 658, 758, 873 | 756, 842, 848 |
| One volume at depth 256, 70% reads | 447, 516, 574 | 410, 511, 530 | 498, 530, 582 |
| Main job, kIOPS per storage core, the worse read share | 122, 124, 136 | | 110, 125, 127 |
| Its worst p99, µs | 261, 305, 444 | | 301, 371, 371 |

The first main-job runs on io_uring had a p99 of up to 154 ms. Sockets share the provided buffers, and
the aggressors, which are read slowly on purpose, probably held all 16. With 256 buffers of 64 KiB, as
in the last two rows, that tail was gone.

**Choice.** `epoll`. The kernel's time is in TCP, not in entering the kernel, and io_uring runs the
same TCP code on the same core. It also takes a decision away: the kernel receives from every socket
that has data, in its own order, whereas a shard reads well-behaved clients first and the others in
bounded steps. `file` media keeps io_uring.
