# How much an NBD export may do in one iteration

**Problem.** Volumes share the agent's cores, so whatever one export does in an iteration is added
to its neighbors' latency. Small slices cost system calls, and a wake-up of the client for each.

**Design.** The budget belongs to the export, not to the connection: otherwise a tenant multiplies
its share by opening connections. A system call costs 4 KiB of the budget and a request 1 KiB. Both
figures are estimates and have not been tuned.

**Where the time goes.** Shares of the agent's core, with 64 KiB slices and fio over a Unix socket:

| Workload | Unix send | Unix receive | TCP send | TCP receive |
|---|---|---|---|---|
| 4 KiB reads, 4 jobs at depth 64 | 24% | 18% | 19% | 6% |
| 4 KiB writes, 4 jobs at depth 64 | 5% | 36% | 31% | 3% |
| 1 MiB reads, depth 8 | 41% | 0% | 10% | 13% |
| 1 MiB writes, depth 8 | 0% | 22% | 41% | 3% |

All user-space copies together were at most 6%, so avoiding the copy through the connection's
buffers cannot gain much. The lever is the number of system calls.

**Options.** Three nodes on `ram` without a profile, one 256 MiB volume, and fio, all on the same
four CPUs of a 32-vCPU EPYC guest whose other CPUs were overloaded. Nothing spins. The variants ran
alternately, three times for 1 s; the table has the range.

| | 4 KiB reads, 4 × 64 (kIOPS) | 4 KiB writes, 4 × 64 | 1 MiB reads (MiB/s) | 1 MiB writes |
|---|---|---|---|---|
| 64 KiB slices | 102–109 | 50–59 | 709–822 | 430–492 |
| 256 KiB while alone on the core (chosen) | 106–136 | 44–58 | 750–879 | 518–667 |
| The same, with `SO_SNDBUF` of 256 KiB | 85–132 | 47–60 | 760–854 | 464–590 |
| `nbdkit memory` | 108–138 | 117–145 | 1,660–1,802 | 1,443–2,236 |

The guess that the default send buffer of 208 KiB limits deep reads was wrong: a larger one gained
nothing, here or with 64 KiB slices in an earlier series. Large slices help small reads and large
writes, and do nothing measurable for small writes. They apply only after 1 s without work on the
core's other exports, so a neighbor waits for at most one of them, on its first request after a
pause.

**Against `nbdkit memory`**, which has one copy, no encryption and no checksums. With 64 KiB slices,
one spinning agent core, three spinning nodes and fio on other, busy CPUs (two runs of Keel, one of
the others):

| | Keel | The NBD server alone, on memory | nbdkit on four CPUs |
|---|---|---|---|
| Depth 1 read, p50 | 60–94 µs | 28 µs | 113 µs |
| 4 KiB reads, 4 × 64 | 159–165k | 166k | 180k |
| 4 KiB writes, 4 × 64 | 90–94k | 118k | 163k |

Without spinning, Keel's depth 1 p50 was 167 to 281 µs against nbdkit's 97 to 116. Keel does not
beat nbdkit on deep writes or large transfers: one core does all of a volume's socket work. The next
step would be to move NBD socket I/O to other cores than the volume's engine. It has not been tried.

A 64 GiB image with 48 MiB of data took `nbdcopy` 0.15 to 0.21 s to write and 0.11 to 0.17 s to read.

**A dead client's backlog.** The first version kept reading after a send had failed, so that
requests before a disconnect always ran. On a throttled volume that interleaves a killed client's
writes with its successor's, and an old write can replace a newer, acknowledged one. A failed send
now drops the unread input.

**Batching replies.** Once TCP packets were batched (`batching.md`), 22% of the agent's core went
into `sock_def_readable` for reads: each send woke a fio job on a halted virtual CPU. A connection
with at least 16 incomplete commands now holds its replies while the core is busy, unless its export
has priority. Four jobs at depth 64, pinned, alternating runs, in kIOPS:

| | Reads | Writes |
|---|---|---|
| Before | 179, 210, 225, 269 | 95, 107, 111, 129 |
| Held until fewer than 16 are incomplete (chosen) | 247, 274, 277, 301 | 113, 142, 143, 150 |
| The same, with `SO_SNDBUF` of 1 MiB | 215, 229, 278, 284 | 103, 110, 114, 135 |
| An earlier series: before | 124, 190, 196 | 83, 106, 114 |
| Held until half are complete | 178, 202, 205 | 96, 96, 107 |
| `nbdkit memory` on the same four CPUs | 247, 257, 289 | 326, 355, 411 |

**Why one export's deep writes stay behind nbdkit.** Receiving from the Unix socket takes 39% of the
core, about 3 µs a write, because libnbd sends the header and the payload as two buffers that the
kernel frees on another CPU. That alone limits a core to nbdkit's rate, and nbdkit spreads it over
four. Encrypting and sending two copies takes another 3 µs. Moving the Unix sockets to other cores
could therefore reach at most the native rate of one volume, about 300,000, with more cores than
nbdkit has and with queues that cores share. It was not built. Four exports on four agent cores reach
0.93 to 0.97 of four nbdkit processes on the same seven CPUs.
