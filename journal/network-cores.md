# One volume on several cores

Replaced by [send-offload.md](send-offload.md). The code is in `experiments/network_cores`.

**Problem.** The targets for one volume are 400,000 IOPS at any read share and 2 GB/s. One agent core gave 200,000 to 290,000
writes a second and 1.1 to 1.8 GB/s.

All figures are from 12 CPUs of an EPYC guest whose other 20 were compiling, with variants alternating inside one cluster. The
load matters: libgcrypt encrypts a cached block in 0.36 µs at best, and took 0.55 µs on average.

## One core

| Share of a 4 KiB write's 4 µs | |
|---|---|
| 40% | The kernel, nearly all in two `send` calls with full packets |
| 22% | AES |
| 11% | CRC32C and the copies into two output queues |
| 4% | Following the guest's descriptors |
| 23% | Keel's other functions, none above 1% |

The first three rows alone exceed the 2.5 µs of the target.

| Median of five runs | Reads, kIOPS | Writes | Sequential writes, GB/s |
|---|---|---|---|
| Before | 313 | 199 | 1.23 |
| Prefetching 16 requests' descriptors, tables and headers (kept) | 343 | 204 | 1.29 |
| The same, and prefetching the next request's and the next block's data | 383 | 239 | 1.29 |

Runs differed by 40%, and with a network core the last row changed 430, 329 and 1.61 to 392, 327 and 1.46, so it was dropped. The
descriptors' share of the profile fell from 7 to 9% to 5%. `rep movs` and `rep stos` have 1% of the samples, so compiler options were not tried again.

## Several cores

| Option | Verdict |
|---|---|
| Each core holds some of the stripes | No data would cross cores, and it would scale furthest. But the cap gates, a snapshot's instant, the read lease and the report all span stripes, and would become protocols between threads that the simulator cannot run. Not built |
| Other cores encrypt | The ciphertext would cross cores twice, for 22%. Not built |
| Idle cores of the agent send for a busy one | A conforming frame would wait for another tenant's step on the other core. Not built |
| **Dedicated cores make the TCP system calls** | An `io::Network`, so the engine is unchanged and its gates stay exact |

| Network cores, median of four runs | Reads, kIOPS | Writes | Sequential writes, GB/s |
|---|---|---|---|
| 0 | 332 | 188 | 1.16 |
| 1 | 397 | 289 | 1.00 |
| 2 | 398 | 329 | 1.76 |
| 3 | 351 | 298 | 2.08 |

A `send` takes twice as long on a network core, because its bytes come from another core's cache. So one is not enough for
large writes. With two or more the volume's own core is the limit again: 31% AES, 21% CRC32C and copies, and 43% Keel.

What failed:

- The first version was half as fast as no network core. With a `const` source, `std::ranges::copy` of GCC 12 copies byte by byte.
- Non-temporal stores into the chunks, to avoid taking their cache lines back: 258 against 264 kIOPS, and 1.85 against 1.78 GB/s.

A later run of `bench/vhost` had 366, 251 and 1.49 without network cores, and 349, 269 and 2.07 with two; its best round had 420 and 370 kIOPS.
So the bandwidth target is met, and 400,000 writes are not. The option is off by default, because three CPUs give 1.0 to 1.8 times the rate of one.
