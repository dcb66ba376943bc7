# Idle cores send for a busy one

[One volume on several cores](several-cores.md) has replaced this.

**Problem.** One volume stayed below 400,000 IOPS and 2 GB/s. [Network cores](network-cores.md) came closer, but they were an
option that took CPUs which could serve no volume.

**The limit** is the agent's core. At 384,000 writes a second, the three shards and the generator each spent about half of their samples in
their idle loops. Without help, the core's time for a 4 KiB write is 40% kernel (37% in `send`), 29% Keel, 21% AES, 5% CRC32C and 5% copies. With
1 MiB writes the kernel has 60%.

**Method.** The vCPUs change speed: AES of a cached block takes 0.41 or 0.7 µs, within seconds on one vCPU, and a cache line's round trip takes
130 or 300 ns. That hid gains of 10% before. So a temporary switch changed the variant every 30 ms inside one agent, and counted the requests
of each. Each cell has the two periods of 2 s that followed the prefill, in kIOPS unless it says otherwise.

| Variant | Reads | 70% reads | Writes | 1 MiB writes a second |
|---|---|---|---|---|
| One core | 355, 345 | 295, 309 | 354, 272 | 1,486, 1,502 |
| Prefetching only | 372, 368 | 305, 324 | 336, 291 | 1,493, 1,513 |
| Two idle cores send packets above 32 KiB, no prefetching | 354, 347 | 344, 355 | 475, 418 | 2,207, 2,347 |
| Both | 356, 351 | 352, 367 | 475, 417 | 2,300, 2,523 |
| **Both, from 1 KiB on** | 379, 368 | 353, 381 | 483, 423 | 2,389, 2,467 |

Prefetching alone gained 5 to 11% in another series. It covers the next block's data and the second cache line of an indirect table.

## Design

Only `send` moves, so a socket never changes its core, and the decision can be made for each packet. The rules that keep tenants apart:

- A core sends for others only after 100 ms without a request of its own, and one packet in an iteration.
- A core offloads only while it has no conforming requests, so none depends on a second CPU.
- The owner takes the packets back when the socket is full or fails, when no core is idle, or after 300 µs without progress. A core that loses
  its CPU inside `send` still holds up that socket, as the kernel's lock would.
- The owner does not call `recv` during another core's `send`, because the kernel would put it to sleep.

## What gained nothing

| Attempt | Result |
|---|---|
| One fixed sender for each socket | 1,918 against 2,038 large writes: three sockets do not divide by two cores |
| The owner also sends when its buffer is full | Within 2% |
| Non-temporal stores or `rep movsb` into the buffer | 5% slower; equal |
| Prefetching the ciphertext's buffer | Equal |
| 60 read requests in a packet instead of 30 | Within 2% |

Two mistakes cost a series each. GCC 12 silently removes a loop that only prefetches. And 1 MiB writes through vhost-user were never offloaded at
first: an export's work is metered to decide whether it conforms, and parsing a large request is so little work that an import kept the core's steps short.

With two idle cores, the volume's core is the limit again: 40% Keel, with no function above 4%, 22% AES, 16% copies, 8% CRC32C and 7% kernel.
Reads gain little, because `recv`, CRC32C and AES stay on that core.

## A second series

The variants alternated every 5 ms, with two idle cores. The unchanged code made 211,000 to 477,000 writes a second in different periods, on a guest whose
other CPUs were busy. Each cell has two or three runs.

| Attempt | Reads | Writes |
|---|---|---|
| No prefetch of a read's buffer | −4 to 4% | |
| **Prefetch it with the reply, not with the request** | 8 and 10% in slow periods; −4% in a fast one | |
| Prefetch the request's objects with the reply | −2 to 1% | 0 to 3% |
| Prefetch the send buffer while frames are added | | −7 to −12% |
| Issue steps of half the length | 0 to −4% | 3 to 8% in slow periods; 1 to 2% in fast ones |
| Non-temporal prefetch of a write's data | | Within 1% |
| Build a write's frames right after its encryption | | Within 1% |

Sending from the ciphertext would remove both copies, which have 16 to 21% of the core. It needs an output queue of shared buffers, and was [built later](#sending-from-the-ciphertext).

A `perf record` at 2,500 Hz was left running by mistake on the measured CPUs, so all figures of this section include its overhead.

## Sending from the ciphertext

The rest is from a 2.8 GHz Xeon guest whose other CPUs were busy. Unchanged code made 125,000 to 295,000 writes a second on one core.

With two idle cores, `memmove` had 30% of the volume's core for 4 KiB writes and 54% for 1 MiB. Each block went into two output queues, and from there
into two packets, whose cache lines the sending cores had last read. Now a `Buffer` can have several owners. A frame that no datagram can carry refers to
the ciphertext, and `sendmsg` gathers it, on the volume's core or an idle one. The count of owners is not atomic, because only the volume's core changes it.
Two alternating runs:

| | Before | After |
|---|---|---|
| 1 MiB writes with two idle cores, GB/s | 1.02, 1.33 | 2.07, 2.09 |
| 4 KiB writes with two idle cores, kIOPS | 216, 254 | 235, 331 |
| The same on one core | 184, 125 | 133, 190 |
| `memmove` in those three profiles | 54%, 30%, 5% | Under 5%, 2%, 1% |

With both variants alternating every 5 ms in one agent, 4 KiB writes gain 27 to 33% with idle cores, and −3 to 7% on one core.

## Less prefetching

The prefetch of the next block then had 10 to 21% of the samples: 64 prefetches of lines that another CPU has modified wait for the fill buffers. The variants
alternated every 5 ms in one agent. The cells are gains over that code, from two series.

| Variant | 4 KiB writes, one core | With idle cores | 1 MiB writes | 4 KiB reads |
|---|---|---|---|---|
| All 64 lines, into L2 | −1% | 2% | −1% | |
| Every other line | −2% | 2% | −1% | |
| **The first 16 lines, into L2** | 3 to 4% | 2 to 4% | 0 to 7% | 6% |
| The first 8 lines | 5% | 6% | 6% | 8% |
| All lines, in three parts around the cipher | 3% | 6% | 3% | |
| 16 lines, and 8 of the ciphertext's buffer for writing | 8% | 9% | 7% | |
| 64 lines, and all of that buffer | −3% | −3% | −2% | |
| None | 2% | 3% | 2% | |

16 lines are a compromise, because the EPYC gained from whole blocks and was not at hand.

## What remains

On one core, a 4 KiB write is 40 to 52% kernel, 32 to 38% Keel, 10% AES and 4% CRC32C. The largest function, with 13 to 19%, is the kernel's zeroing of each
socket page (`init_on_alloc`), which is where the cache lines return from the shard's CPU. `experiments/send_paths.cc` needs 0.58 µs for each copy, so the two
replicas alone take a third of the 3.3 µs that `qemu-storage-daemon` needs for its one copy to tmpfs. With idle cores, the volume's core is 52% Keel, with no
function above 5%, 25% AES, 9% kernel and 6% CRC32C.

| Attempt | Result |
|---|---|
| `vmsplice` and `splice` from the ciphertext, on one core | −3% for 4 KiB writes, whose headers and blocks are too many fragments; 30 to 58% for 1 MiB. Not kept: the kernel may read a page after a disconnect has freed its buffer, and idle cores already reach the target |
| `MSG_ZEROCOPY` | 0.88 against 0.58 µs a block, because loopback copies it |
| Issue steps of 160 µs instead of 80, on one core | 4 to 7% for 4 KiB; 10 to 34% for 1 MiB. Not kept: the first conforming request after a pause waits for one, and the EPYC gained from shorter steps |
| `prefetchw` of the first 8 lines of the ciphertext's buffer | 2 to 3% in two more series. Not kept, as it needs a function attribute for one architecture |
| Issue steps of 40 µs | Within 2% |
| `-O3 -flto` for the 37 files of the request path | 246, 269 and 286 against 235, 244 and 356 kIOPS. Keel's samples ÷ those of AES fell from 2.07 to 1.9, which is 4% of the core |
| Idle cores encrypt too | Not built. It would free about 40% of the core for writes, but reads are as slow as writes now, and would gain nothing |

## Over UDP

The [new transport](one-transport.md) sends datagrams, so the offload of TCP sockets had nothing left to do. Now a core hands whole
`sendmmsg` batches to a queue of four. That needs no partial sends, no errors and no care for `recv`, and has half the code. One core
sends from a queue at a time, because the shard would take overtaken packets for lost; so a second idle core no longer helps one volume.
A conforming request first sends what is still queued. Packets are copied into the batch, as they were before
[sending from the ciphertext](#sending-from-the-ciphertext), because each has a tag.

One volume through vhost-user-blk on three `ram` shards, with agents of one and two cores in three alternating runs of 2 s. The seven CPUs
were reserved, and the guest's others overloaded. The transport still had GMAC.

| | One core | With an idle core |
|---|---|---|
| 4 KiB writes at depth 256, kIOPS | 225, 234, 234 | 282, 279, 327 |
| 1 MiB writes at depth 16, GB/s | 1.35, 1.56, 1.52 | 1.89, 2.12, 2.02 |

The old transport was not measured in the same run.
