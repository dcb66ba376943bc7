# Sending without a copy

**Problem.** A shard's profile had 15% in `memmove` and 18% in the kernel's socket copies, and every
frame is copied into its connection's output before it is sent. Sending blocks by reference looked
like the next gain. It would need each buffer to outlive its request.

**Measurement.** `experiments/send_paths.cc` sends batches of 4 KiB frames over loopback TCP to a
thread that spins on `epoll`, on an EPYC guest. The table has the sender's microseconds for each
block, including the copy where there is one, as the range over three pairs of CPUs.

| Blocks in a call | Copy, then `send` (chosen) | `sendmsg` from the blocks | Copy, `vmsplice` and `splice` | Copy, `MSG_ZEROCOPY` |
|---|---|---|---|---|
| 1 | 7.5 to 8.0 | 7.7 to 8.1 | 8.9 to 9.0 | 10.0 to 10.3 |
| 4 | 2.2 to 2.3 | 2.0 to 2.3 | 2.3 to 2.5 | 2.9 to 3.3 |
| 8 | 1.3 | 1.3 to 1.4 | 1.3 to 1.4 | 1.9 to 2.2 |
| 15 | 0.77 to 0.92 | 0.83 to 0.93 | 0.89 to 1.04 | 1.5 to 1.7 |
| 60 | 0.77 to 0.95 | 0.78 to 0.95 | 0.84 to 0.99 | 1.5 to 1.8 |

The receiver takes 1.5 to 2 µs for one block, and 0.3 to 0.6 µs a block in batches.

**Choice.** The guess was wrong. A copy within the cache costs no more than the kernel's walk over two
segments for each frame. Loopback copies a `MSG_ZEROCOPY` buffer anyway. The `memmove` of the profile
is mostly the cold copy to and from `ram` media, which stands in for the device. The copy stays.

The table shows what does matter: a packet costs about 7 µs, because on loopback the sender also runs
the receiver's half of TCP, and the gain ends at 15 blocks, which fill one 64 KiB packet.
`batching.md` builds on that. A real network card may favor `MSG_ZEROCOPY`; none was available.
