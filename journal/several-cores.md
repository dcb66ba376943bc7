# One volume on several cores

**Problem.** One core served a volume, however many the agent had: 220,000 to 260,000 reads a second, against a target of a million.
[Idle cores that sent its packets](send-offload.md) helped only writes. [The design page](../docs/design/client.md) describes the result.

## Where the one core's time went

`perf` on the agent, with 30 stripes at depth 512 through vhost-user-blk, on a busy EPYC guest:

| Share of the core | Reads, 223,000 a second | Writes, 152,000 |
|---|---|---|
| The export | 11% | 10% |
| Caps, accounting, the scheduler | 12% | 13% |
| Pieces, overlaps, holders | 17% | 6% |
| The transport | 13% | 9% |
| Ciphers and checksums | 24% | 32% |
| The kernel | 18% | 27% |

Only the first two rows need the whole volume. They took 1 µs a read, in a cache that the others kept flushing. So one core could keep
them for about a million requests a second, if everything else left it.

## Options

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| What moves | All below the scheduler, by stripe | Only the cipher and the sockets: the holders stay, and with them 40% of a read. A pipeline on each core, with cap tokens in batches: it scales further, but caps, the barrier of a group snapshot and the order across queues all become distributed |
| Control steps | The home waits for its helpers | Messages: `stop`, `resume` and the markers each rely on nothing happening in between, and would each need a state machine. A pause of all cores: one descheduled helper would stall the others' neighbors |
| Deadlock of such waits | A waiting core runs the calls of others. That is safe wherever it could have done the same to its own holders | A core is either a home or a helper: two booked volumes could not share cores |
| Moving a stripe | The same `Holder` closes its channels, as an idle one does, and is rebound | A new holder from a copy of the state: a forgotten field is a silent error. A new lease: it needs a controller |
| The queue | Two vectors that are exchanged under `try_lock` | A ring has the same two cache misses for a batch, but is bounded, and its sender needs an overflow list |
| The reservation | Each core has all of it, and charges the volume's service on the others, with the counters that the shards use | A share for each core fails under skew |

## Results

`bench/vhost --case large` on a quiet guest with 32 vCPUs of an EPYC of family 25. The first series had the home without stripes. Each cell has three runs of 3 s,
and the one core one run:

| Through vhost-user-blk | One core | Six cores | The home was busy | The helpers |
|---|---|---|---|---|
| 4 KiB reads, kIOPS | 221 | 833, 872, 972 | 83 to 89% | 87 to 98% |
| 4 KiB writes | 160 | 496, 553, 539 | 55 to 66% | 78 to 98% |
| 1 MiB reads, GB/s | 1.6 | 6.3, 5.9, 6.1 | 10 to 11% | 82 to 100% |
| 1 MiB writes | 0.89 | 2.9, 3.1, 3.0 | 6 to 8% | 72 to 99% |

Then the home took stripes too. Four runs on another such guest, whose one core was 2 to 19% slower:

| | One core | Six cores | The home was busy | ÷ one core: before; now |
|---|---|---|---|---|
| 4 KiB reads, kIOPS | 216 | 812, 842, 799, 965 | 81 to 92% | 3.9; 3.8 |
| 4 KiB writes | 143 | 520, 527, 555, 631 | 78 to 86% | 3.4; 3.8 |
| 1 MiB reads, GB/s | 1.56 | 6.0, 6.2, 6.5, 6.2 | 46 to 58% | 3.8; 4.0 |
| 1 MiB writes | 0.72 | 3.0, 3.3, 3.3, 3.7 | 34 to 51% | 3.4; 4.6 |

The variants did not alternate on one machine, and the ranges overlap, so the gain is likely only for writes. With 1 MiB requests the home stays half idle. It probably has two
stripes, because the next step needs seven at once to lower the helpers' six. An assignment by each core's measured speed is the next thing to try.

A small volume does pay a little, for the messages and the pipeline's new classes. `bench/request-path --case counts` before and after the change:

| A lone request on the client | Instructions | Cache lines of code | Of data |
|---|---|---|---|
| Read | 31,642 to 31,941 | 814 to 853 | 272 to 278 |
| Write | 37,377 to 37,661 | 861 to 892 | 468 to 475 |

## What stands in the way

| Load | The full core | Its time |
|---|---|---|
| 4 KiB through vhost-user-blk | The helpers, and for reads nearly the home | A helper needs 5 µs for a read, where one core alone needs 3.5 for that part. It has a fifth of the requests in flight, and so probably shorter batches |
| 1 MiB writes | The helpers | 50% in the kernel, which sends two copies; 35% in XTS and twice OCB; 11% in Keel |
| 1 MiB reads | The helpers | 41% in the kernel, 34% in ciphers and checksums, 20% in Keel |
| Reads through NVMe/TCP | The home, at 99%, while the helpers are half idle | 67% in the kernel's TCP for 4 KiB, and 92% for 1 MiB |

The profiles are from an overloaded guest. Six times one core is 5.3 GB/s of writes on this CPU, so that target needs a cheaper byte: AF_XDP on the agent, or no second
encryption of blocks that are already ciphertext. NVMe/TCP needs its queues' sockets on the helpers, with one more pair of mailboxes for commands and replies.

**Depth 1** has a p50 of [33.0 µs on six cores and 32.6 on one](../docs/performance.md#one-large-volume), so helpers do not raise it. Alternating with b1c60a04, a read takes 3 µs longer than then, and a write 4.
[The packets' cipher](packet-authentication.md) is most of that for writes. In three alternating pairs with a temporary switch that skipped it, writes had 40.2, 37.1 and 37.1 µs with it,
and 35.6, 34.6 and 34.6 without. Reads had 34.6, 30.3 and 31.6, against 35.6, 29.8 and 29.8; their other 1 to 2 µs were not traced. The split itself added 1% of a lone request's instructions, as counted above.

## Mistakes

- **The home had no stripes** once there were two helpers. With 1 MiB requests it was 6 to 15% busy. It now takes stripes by the measured utilizations.
- **The last helper left only below 60%** of a core for both. A loop of depth 1 is near that, so a volume probably kept a helper after a burst: its
  p50 was 2 and 4 µs higher. The bound is now 80%, with which the helpers were idle at depth 1, and the p50 within 0.4 µs.
- **A helper runs between two calls of its home.** A new lease replaces the holders in one call and resubmits the pieces in a later one, so a newer write
  could have passed an older one. `Executor::hold_pieces` prevents it. Without that line, 3,000 seeds still passed, although the simulator polls
  helpers between calls. A directed test now polls the helper after each call in turn.
- **The load generator was the limit.** A worker of `keel bench` has whole volumes and copies each block, so `keel_guest_load` has a thread for each queue.

Every third seed of the simulator has three helpers, which stall at random, and moves the stripes with every twentieth request. It found no error in the
design. It detects three of the five mutations in `several_cores.toml` within 34 seeds, and directed tests detect the others.

## 64 TiB

A stripe keeps its limit of 16 TiB, which is the store's format, and a volume its 32 stripes, because a restore writes them in one etcd transaction. So only
the checks changed. The largest volume has stripes of 2 TiB, and one store needs that much longer to rebuild one.

Eight stripes on five helpers gave 821,000 reads a second and 5.3 GB/s, against 833,000 to 972,000 and 5.9 to 6.3 with 32. So a high cap now gives more
stripes than the cluster has shards.

One run on four `ram` nodes that block when idle, on an overloaded guest. The device was a loop device on `nbdfuse`, and both volumes had 32 stripes:

| Seconds | 1 TiB | 64 TiB |
|---|---|---|
| Create; attach | 0.05; 0.11 | 0.10; 0.09 |
| `mkfs.xfs`; with `-K` | 1.2 | **64**; 0.4 |
| `mkfs.ext4`; with `-E nodiscard` | 0.9 | **62**; 12 |
| Snapshot | 0.11 | 0.10 |
| `nbdinfo --map` of both file systems' blocks | 0.16 | 7.8 |
| Resync of a node that missed 20,000 random writes | 0.9 | 1.1 |
| Delete; until the space is free | 0.08; 2 | 0.07; 2 |

The volumes were nearly empty, so this shows only that no step depends on the size. The time of `mkfs` is its discard, which the loop device cuts into 16,385
unaligned requests, one at a time. An aligned trim of 4 GiB took 1 ms.

## vhost-user-blk still completes a queue in order

A migration can switch while QEMU is disconnected from the agent. The destination then has only the guest's memory, and repeats all requests after the used
index ([the bug](bugs/migration-with-agent-down.md)). So at every instant the rings alone must show which requests are incomplete, and ordering only during a
migration is not enough. The rings have two spare bytes, and a bitmap needs 128.

One way remains: before it completes a request out of order, the agent could move that request's entry to the front of the available ring. The incomplete
ones would then always be the last. It was not built. virtio lets only the driver write that ring, and a crash between the two stores leaves a ring that only Keel can repair.

## Tests with guests

The tests of migrations and agent restarts under QEMU (`test_migrated_guest.py`) also run with the stripes on booked helpers of both hosts. Three tests of NVMe/TCP
run with a helper too. They found no error.
