# The store's CPU time, and sequential writes

Figures are from an 8-vCPU EPYC guest with three nodes on `ram` without a profile.

## 4 KiB writes

Three volumes of 256 MiB at depth 128; thousands of writes a second, in alternating runs.

| Change | Before | After | Kept |
|---|---|---|---|
| A delta groups its versions by leaf; idle polls skip the growth plan | 660, 665, 695 | 782, 732, 705 | Yes |
| One checkpoint slice in each iteration instead of two | 782, 732, 705 | 653, 695, 667 | No |
| Non-temporal stores to the media, to spare the CPU's caches | 669, 664, 646 | 624, 670, 624 | No |

`Delta::add_block` and its B-tree fell from 8.6% to 5.0% of a node's profile. The log also no longer
computes a second CRC of each block: it combines the checksums that the shard has just verified, and
computes them only for unverified writes. CRC time fell from 0.37 to 0.19 µs for each replica write.

Of the remaining 2.2 µs, the kernel has 0.7, the two copies 0.35 and the one CRC 0.25. No other function
of the store exceeds 1.2%.

## 1 MiB writes

Reads reach 2.9 GB/s, also from a randomly overwritten volume. Writes stay at 1.4 to 1.55 GB/s, with
the nodes mostly idle. The client's one core spends 57% in the kernel, 22% on AES, 7% on generating the
data, 5% on copies and 5% on CRCs.

A program that only sends to three loopback sockets moves 5.1 to 5.9 GB/s, because the sender also
runs the receiver's half of TCP. Two copies of each byte, AES at 5.8 GB/s and the CRC therefore bound one
core at about 1.8 GB/s.

| Attempt | Result |
|---|---|
| Four packets in each send | 1,399, 1,451, 1,367 MB/s against 1,418, 1,405, 1,465 |
| Depth 2 instead of 4, so that buffers stay cached | 1,434 against 1,403 MB/s |
| Receive buffers of 4 MiB, in the bare program | 5.94, 5.90, 5.92 GB/s against 5.84, 5.94, 5.87 |
| Delayed acknowledgements, in the bare program | 5.10, 5.14, 5.14 GB/s: half as many, but the sender processes them |
| `vmsplice`, in the bare program | 7.3 against 5.5 GB/s. That would give a volume about 1.75 GB/s, and a buffer could not be reused until the peer has read it |

2 GB/s needs a second client core, or a network card that takes the packets' cost. On a 32-vCPU guest
beside two other busy clusters, reads reached only 2.0 to 2.6 GB/s, and writes 0.8 to 1.3.

## Two traps

The first full-store and small-cache ratios were 1.1 to 1.4, because the reference's stores were still
growing. It is now overwritten once before it is measured.

A phase that follows the release of much memory sometimes ran at half its rate, with 53% of a node's
time in `post_alloc_hook`. That fits socket buffers on pages that the guest has returned to the
hypervisor. It passes within a few seconds.
