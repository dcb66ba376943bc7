# vhost-user-blk in the agent

Tenants' databases run in virtual machines and reach Keel through the agent. Through NBD, the main job's top number was
338 to 651 µs against 259 to 326 natively, at 67,000 to 94,000 IOPS an agent core: each request crosses a socket twice, with
its data. NBD also cannot tell a running guest that its disk has grown.

## The library

None of the libraries was built into the agent. The table rests on their sources and Debian's package lists.

| Option | Finding |
|---|---|
| DPDK's `librte_vhost` 22.11 | It has the control messages, but a data path only for network and crypto devices. Rings, descriptor chains and recovery, which are what a guest can attack, would still be ours. One thread reads every front end's messages with blocking calls, so a stop that waits for one stalled volume would hold up the starts and migrations of all guests. It has 1,024 sockets, and an agent 4,096 volumes. It needs 14 other DPDK libraries, and `libdpdk-dev` installs 223 packages |
| QEMU's `libvhost-user` | Not packaged as a library, so it would be a copy |
| SPDK | Not in Debian, and it owns the threads and the memory |
| rust-vmm's `vhost-user-backend` | A second language and toolchain |
| `qemu-storage-daemon` in front of NBD | No code, but one more process on the path that was too slow |
| **Our own, on the kernel's headers** | The control messages, which are all that DPDK would replace, take about 500 lines. They run on the volume's core, so the device has no lock |

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Scattered buffers | `Request::get_data` returns the segment at an offset. Only a block that spans two segments is copied | A bounce buffer is the copy that NBD pays. A request for each segment would count several times against `limit_iops` |
| A busy volume | The request stays in the ring and is parsed again later | A list of deferred requests, as in NBD, takes memory and outlives a dead guest |
| Polling | A queue is polled for 100 ms after its last request, and only while the reactor spins. Then it asks for kicks | Polling every queue makes each iteration pay for idle guests. A flag for pinned cores would defeat the reactor's backoff on a shared CPU |
| Recovery | One byte for each head in the front end's inflight file, which is cleared from the used ring. Publication and recovery are the same function | The layout that the protocol suggests has a list and counters to keep an order that virtio does not promise |
| A dead front end | One at a time, and the next waits for its requests | Several would need the liveness check of [dead-clients.md](dead-clients.md) before each submission, also against NBD clients. For that reason too, an attachment has one protocol |
| A memory file that shrinks | Only sealed files are mapped | A handler for `SIGBUS` would have to abandon a cipher call |
| Unmapping | On a thread of its own | The last `munmap` of an exited guest frees all its memory, on a core that other volumes share |
| Flushes | The feature is not offered | A flush would be a round trip for nothing after each commit |

## A read that followed a write

A read that overlaps a write in flight takes that write's data when it is acknowledged. The engine copied it from the
write's buffer, which the native API forbids to change. A guest may change it, and the read then returned bytes that no
replica had. It now decrypts the ciphertext that was sent. The replicas were never at risk, because both get one ciphertext
with one checksum.

## A guest that crashed after a migration

With 512 MiB of memory, the emulated guest's kernel crashed within its first four live migrations. The suspect was our dirty
log, but the damaged data was the CPUs' timers, which no device writes. QEMU 7.2 misses an emulated CPU's writes when it
synchronizes the dirty bitmap by whole words (fixed upstream by commit 03bfc2188f). A memory size that is no multiple of 64
pages avoids that path. With 8 KiB more, 20 migrations passed.

## The peer

`qemu-storage-daemon` on a tmpfs file served 47,000 IOPS with `aio=io_uring`, which made the agent look six times as fast,
and 36,000 with `aio=threads`. With `aio=native` it serves about 200,000, so `bench/vhost` uses that. With several threads,
it also returned torn blocks for reads that overlapped writes.

## Where the time goes

With 4 KiB writes at depth 256, the agent's core spends 36% in the kernel, 28% in AES, and 3% following descriptors. The rate
is that of a native client on one core. So 400,000 writes a second on one volume need [several cores](send-offload.md).

## The main job through the agent, on 12 CPUs

The main job pins 16 CPUs. These runs had 12, on a machine whose others were busy, so the aggressors had fewer cores and the failure phases
were left out. The victims always had two agent cores.

Through NBD, the worst p99 beside aggressors was 408 µs in one run, and 60 ms in another under `perf`. The first was 750 µs in
a phase *without* aggressors, so they are not the cause. Nor are stalls of the machine: gaps above 0.5 ms between a polling CPU's samples
add up to at most 0.4% of any 4 s. The victims' agent cores are nearly full. With 23,500 IOPS each, the polling loop's own functions, which
have about 90% of the samples of an idle core, had 29 to 43%, and a saturated core also runs the loop several times for each request. No
function of the rest is above 5%: a lone write is six socket calls. So a small slowdown of the CPU builds a queue. The victims' reservations
add up to 190,000 IOPS, for which admission would require six cores through NBD. The benchmark's agents do not apply it.

Through vhost-user with two agents, the p99 was 268 and 251 µs at 70% reads, and 330 and 553 µs at 30%, against at most 220 µs alone.
With `--mix` on one agent of four cores it was 432 to 528 µs, 2.0 to 3.0 times that alone, at 134,000 IOPS a storage core. The generator's own
lateness rose from 9 µs to 72 to 109 µs there, because victims shared its three threads with the aggressors. The rest was not traced. The native API
with the same workers had 371 µs and 97,000 IOPS a storage core, and vhost-user with two aggressor cores 78,000. Each is one run.

## Victims and aggressors on one agent, on 10 CPUs

Three nodes, three agent cores, 171 victims and five aggressors, on a guest whose other CPUs were busy. Its speed changed by a factor of 2 within seconds,
so seven phases of 1 s with aggressors alternated with seven without, at 30% reads. The figures are medians, and the ranges cover the tiers and runs.

| Victims | Aggressors | p99 ÷ alone through vhost-user | NBD | Library, separate cores |
|---|---|---|---|---|
| 4 KiB, with a p99 of 276 to 420 µs | The main job's | 1.34 to 1.60 | | |
| Databases | The main job's | 1.20 to 1.60 | 1.11 to 1.41 | 1.11 to 1.58 |
| | Trims of 32 stripes | 1.21 to 1.61 | 1.02 to 1.38 | 0.87 to 1.36 |
| | Block status | | 1.17 to 1.39 | 0.83 to 1.51 |

With trims, 39 to 53% of an agent core went to the search for overlaps, which compared each of a trim's 32 pieces with all 4,096 in flight. The lists
are now per stripe. The search takes up to 15%, and the cores are no longer saturated. The victims' p50 fell by 15 to 18%, but it also fell by 8 to 11% alone, and the
higher ratios of the table are from the run after the change. So the gain in the tail is not shown.

The generator now skips the rings of idle queues, after polling had 42 to 59% of its samples. Its lateness stayed within the spread of 18 to 48 µs.

A `perf record` at 2,500 Hz was left running by mistake on the measured CPUs, so all figures of this section include its overhead.

## Where the main job's tail arises

These runs are from a 2.8 GHz Xeon guest, with phases of 4 s. The cells are the p50 and p99 in µs of the worst pool at 70% reads.

| | Reads alone | Beside aggressors | Writes alone | Beside aggressors |
|---|---|---|---|---|
| Library | 108, 187 | 142, 255 | 50, 136 | 107, 228 |
| | 104, 173 | 151, 272 | 49, 130 | 114, 259 |
| Two agents | 117, 218 | 142, 264 | 59, 175 | 108, 232 |
| | 107, 181 | 169, 313 | 53, 140 | 136, 276 |
| One agent | 111, 177 | 204, 367 | 58, 127 | 167, 362 |

So the shards alone use up the factor of 1.5, and a shared agent adds 50 µs to the median and 100 µs to the p99. A request waits there twice for the end of a bulk step: in
the ring, and in the socket with its reply. A histogram of the steps had 70% of their time in steps of 10 to 40 µs, and up to a third in steps of 40 to 80.

Shorter steps were tried with four nodes, three agent cores, 28,000 conforming IOPS and five aggressors. The variants alternated in phases of 1 s, and the cells are medians of five:

| Bulk steps of the agent | kIOPS | MB/s | Premium p50 | p99 | Standard p99 |
|---|---|---|---|---|---|
| No aggressors | 28 | 116 | 114 | 183 | 220 |
| **Unchanged**, in two series | 419, 383 | 2,200, 1,858 | 173, 177 | 334, 350 | 367, 416 |
| Half of the bytes, frames and slices | 383 | 1,933 | 159 | 367 | 375 |
| A quarter | 311 | 1,557 | 151 | 338 | 354 |
| No bulk step after another job of the same poll | 391 | 1,891 | 169 | 334 | 379 |
| That, and half | 356 | 1,782 | 157 | 301 | 342 |

None comes near 1.5, and each gain costs more throughput than the other target allows. Separate cores for uncapped volumes would equal two agents, but the victims' reservations
of 190,000 IOPS book more cores than the benchmark's agent has, so no placement leaves one free.

The aggressors had four client cores with the library and three through an agent, where the storage cores then completed 87 to 92% of the library's IOPS. They now have four in both.

Four later rounds with phases of 3 s fell into a period in which the host stalled: the p99 *without* aggressors reached 7.7 ms, and the generator's own lateness 0.9 ms. The cells are
the top number in µs, its ratio to that alone, and kIOPS a storage core.

| Round | Library | Two agents | One agent | NBD |
|---|---|---|---|---|
| 1 | 317, 1.62, 64 | 627, 3.38, 67 | 897, 1.86, 66 | 11,993, 11.9, 63 |
| 2 | 276, 0.63, 73 | 897, 0.64, 63 | 610, 2.18, 60 | 375, 1.38, 62 |
| 3 | 293, 1.58, 69 | 317, 1.62, 65 | 1,171, 5.13, 73 | 342, 1.57, 65 |
| 4 | 3,588, 2.32, 72 | 1,401, 1.52, 59 | 1,368, 0.85, 55 | 1,122, 2.33, 52 |

The library had completed 94,000 an hour before, which looked like a regression. But that older binary made 81,000 and 62,000 before and after round 4.
