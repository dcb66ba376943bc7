# Growing the media without stalling the polling core

All figures are from a 32-vCPU EPYC guest that was also compiling on other CPUs.

## `ram`: faulting pages in

A first touch of a tmpfs page takes microseconds to milliseconds, so a background thread does it. The
risk is `mmap_lock`: the polling thread needs it whenever its allocator maps memory. While one thread
grew a file in 8 MiB steps, another timed an `mmap` and `munmap` pair every 300 µs.

| One growth thread | GB/s, fresh / reused memory | Longest `mmap`, µs | Pairs over 200 µs |
|---|---|---|---|
| `fallocate`, touch each page (chosen) | 0.31 / 0.58 to 0.87 | 414 / 334 | 7 / 1 |
| `fallocate`, `MADV_POPULATE_WRITE` of 8 MiB | 0.17 / 0.83 | 5,872 / 6,892 | 134 / 64 |
| the same in pieces of 256 KiB | 0.19 / 0.99 | 5,121 / 4,994 | 146 / 84 |
| `pwrite` zeros, `MADV_POPULATE_READ` of 256 KiB | 0.17 / 0.84 | 4,922 / 3,066 | 156 / 73 |

Two guesses were wrong. Smaller `madvise` calls did not shorten the stalls. Three threads did not
raise the rate reliably (0.17 to 0.19 GB/s fresh, 0.55 to 1.13 reused), so there is one.

The goal of 1 GB/s is missed on memory that the guest has not used recently. Anonymous huge pages
reach only 0.26 to 0.30 GB/s there too, which points to the hypervisor backing the pages and not to
tmpfs. A benchmark of first writes on such a machine measures that rate.

After a restart, reading one byte of each page maps an existing file at 5.7 to 6.2 GB/s, against
3.1 to 3.2 GB/s for `MADV_POPULATE_WRITE`. tmpfs maps the pages writable on a read fault, which a test
checks by counting the faults of later writes.

## `ram`: the cold copy

Nanoseconds for each 4 KiB copy at a random offset, including the prefetch and the clock reads. The
worse of two runs.

| Prefetch at submission | Read, batch of 1 / 8 | Write, batch of 1 / 8 |
|---|---|---|
| None | 1,509 / 1,093 | 1,060 / 784 |
| First cache line (chosen at first) | 1,530 / 757 | 1,038 / 499 |
| 8 lines | 1,503 / 809 | 1,078 / 541 |
| All 64 lines | 1,051 / 927 | 1,045 / 823 |
| None, non-temporal stores | | 612 / 542 |

One line is the best in batches, which is when the core is the bottleneck. Non-temporal stores would
save 0.4 µs on a lone write and nothing in a batch, and need code for each architecture.

Through the reactor at depth 32, the device takes 0.80 to 0.85 µs for a read and 0.51 to 0.62 µs for a
write. A profile adds 0.15 to 0.34 µs. With `nvme` it delivers 199,808 reads/s of the model's 200,000,
and 480,000 writes/s of 488,000.

In a whole shard, that choice was not the best. The prefetch instruction itself took 4 to 6% of the
core: submissions are too far apart for their page walks to overlap, unlike in the test loop. The
device now prefetches when it is polled. kIOPS of four shards at their peak, the median and range of
five alternating runs on a busy machine:

| Lines of each queued request; of the next request before each copy | Reads | Writes |
|---|---|---|
| One at submission | 1,385 (1,343 to 1,511) | 700 (618 to 719) |
| 1; 0 | 1,421 (1,369 to 1,675) | 704 (566 to 754) |
| 1; 64 | 1,445 (1,320 to 1,843) | 753 (656 to 812) |
| 2; 16 (chosen) | 1,539 (1,360 to 1,590) | 790 (717 to 927) |

## `file`: prewriting

Synchronous writes to allocated but unwritten ext4 extents are several times slower than overwrites,
so a background thread writes zeros first. A second thread timed direct 4 KiB reads of the same file
meanwhile. The worse of two runs:

| Write size | Extending writes: MB/s, read p99 | After `fallocate`: MB/s, read p99 |
|---|---|---|
| 16 MiB | 852, 18.7 ms | 667, 18.7 ms |
| 1 MiB | 154, 2.3 ms | 613, 2.1 ms |
| 256 KiB | 46, 1.3 ms | 431, 1.5 ms (chosen) |

Reads wait behind large writes, and small writes are slow if each extends the file. `fallocate` also
reports a full file system before anything is written. A crash between the allocation and the
prewrite leaves at most one 8 MiB step that is correct but slower on its first write.

Growth is not scheduled against tenants' requests: while a file grows, their p99 is above 1 ms on this
disk. A block device never grows. `file-media.md` later raised the write size to 1 MiB.
