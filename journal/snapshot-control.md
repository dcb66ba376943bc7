# Snapshots in the control plane

The target is a snapshot in under 100 ms at any size. The data plane needs one marker write a stripe, so
nearly all of that time is spent on reaching the holder, which only polled: every 550 to 750 ms.

## Telling the holder

| Option | Verdict |
|---|---|
| Poll every 50 ms | 13 times the requests from every holder of a fleet, for a rare event |
| The controller calls the holder, or the command calls the agent | A native holder has no listener, and the command may run on another host |
| A long poll that blocks a thread | The server has 512 threads, and a fleet has thousands of holders |
| A long poll without a thread | Chosen |

httplib cannot suspend a handler. The handler therefore writes "no events" at once, and the connection
keeps that response in its buffer until there is one. The holder then asks again, which costs one more
round trip. The periodic poll stays, so a lost event costs only time.

Median ms of the whole `keel snapshot create` process: three alternating runs of 12 commands each, on an idle
development cluster with ram media and 10 vCPUs.

| | 1 GiB attached | 16 TiB attached | 1 GiB detached | 16 TiB detached | `snapshot show` |
|---|---|---|---|---|---|
| Periodic poll | 653, 652, 618 | 604, 646, 667 | 65, 49, 61 | 62, 58, 64 | 41, 38, 39 |
| Long poll | 62, 61, 63 | 62, 68, 68 | 62, 64, 66 | 63, 71, 68 | 37, 41, 40 |
| And no 10 ms gap between the holder's two calls | 51, 52, 58 | 52, 60, 59 | 55, 54, 63 | 48, 66, 63 | 36, 41, 42 |

The guess that etcd would dominate was wrong. A snapshot now costs 15 ms more than a read-only command,
and 25 ms of any command pass before its first request: `keel --version` loads 67 shared libraries. Right
after its controller was killed, a holder was still in its backoff, and a snapshot took 348 ms. 100
concurrent requests for 100 volumes all completed in 0.6 s, although each rewrites the admission record.

With 256 snapshots of a detached volume in a row, the slowest took 122 to 136 ms beside a median of 58. Nothing on that path
grows with the count. A new repair lease that arrived during the release of the previous one waited for the leader's next
step of 100 ms, and now starts when the release ends. That was found by reading the code. In traces of 2,000 further snapshots on an overloaded
guest, 3 took over 100 ms, at most 108, and the one examined had its time spread over three commits of etcd. One untraced run
after the change had two of 167 ms, whose cause is unknown.

## Where the slowest commands and writes come from

`bench/snapshots --case many` missed both targets on a loaded host, with commands of 102 ms and writes of 14 ms. The suspect was work that grows with the
256 snapshots. There is none: the medians of the first and the last 32 commands were 43 and 45 ms.

One run recorded every context switch (`perf record --switch-events`) while compilers shared the CPUs. 761 writes took over 5 ms, at most 13.4. For 99.4% of
their time another process had the CPU of a shard, the agent or fio, and no write had more than 1.2 ms left to explain. The read-only `snapshot show` sees the same
writes as `snapshot create`.

| Part of a 45 ms command | ms | Change |
|---|---|---|
| Loading and starting the program | 13 to 14 | It was 19 with libnbd, which brings GnuTLS, libxml2 and ICU for `keel bench` alone. It is now loaded on first use |
| Initializing OpenSSL, the handshake and one read of etcd | 18 | None. This machine's OpenSSL policy selects P-384 |
| Two commits of etcd, and the holder's calls | 13 | The reply no longer reads etcd again. This was not timed separately |

Together they lowered the median from 49.5 to 46.3 ms, in one pair of runs. Abseil's 28 libraries cost about 3 ms more, and stay shared as Debian prefers.

## The longest writes on reserved CPUs

With the builds moved to the guest's other CPUs, the medians met both targets, but most runs had a maximum that missed one. Each figure is the maximum of 256, in ms:

| Run of `bench/snapshots --case many` | Create: attached; detached | Write beside `create` | Beside `show` | Beside `delete` |
|---|---|---|---|---|
| 1 | 80; 99.96 | 16.1 | 5.2 | 0.9 |
| 2, profiled, and a compiler had one of the control CPUs | 113; 116 | 35.6 | 7.2 | 9.1 |
| 3, fio's CPU never halts | 76; 75 | 18.6 | 18.6 | 5.3 |
| 4, the same, profiled | 75; 97 | 22.9 | 6.4 | 9.9 |
| 5, as 3 | 72; 69 | 9.3 | 16.9 | 9.3 |
| 6, on an overloaded guest: the median `show` took 74 ms instead of 28, and `create` 124 | 314; 276 | 39.6 | 32.1 | 49.6 |
| `--case large`, with 30 snapshots of 16 TiB, also overloaded | 337; 604 | 42.6 | 22.2 | 26.3 |
| `--case large` again | 208; 63 | 3.8 | 3.1 | |

The command of 208 ms, beside a median of 58, was not profiled, and its cause is unknown.

The profiles (`perf record -e cpu-clock -F 2000 -k CLOCK_REALTIME`) have four writes above 10 ms:

- In those of 35.6 and 22.9 ms, every profiled CPU lost a third to 60% of its samples, including those that ran a compiler or a shell loop. The whole guest stalled.
- In those of 21.2 and 12.3 ms, fio's CPU had 2 samples and none, while the agent and all shards polled idly. The hypervisor had not resumed the halted vCPU.
  The benchmark now spins there at idle priority. The guess that this would remove the miss was wrong, because the first kind remains.

No sample shows a write that waits for a snapshot, and the longest write beside the median snapshot takes 0.55 ms. But in the first four runs the longest write overlapped a `create`, which
takes only 40% of the time. So a snapshot may provoke the guest's stall, perhaps through the first touch of the memory by which `ram` media grow. That is untested; a run on bare metal would decide it.

Three later runs on a Xeon guest had no change of the snapshot's path but cheaper signing and JSON. Maxima in ms, for 1 GiB,
16 TiB and 256 snapshots of 64 GiB:

| Run | Median `show` | Create, attached | Detached | Write beside `create` | Beside `show` |
|---|---|---|---|---|---|
| Load average about 100 | 90; 49; 36 | 220; 230; 85 | 291; 163; 78 | 62; 20; 7.1 | 23; 14; 11 |
| Quieter | 34; 33; 33 | 53; 66; 60 | 63; 77; 77 | 1.7; 4.6; 4.7 | 1.6; 1.4; 3.8 |
| Quieter | 36; 35; 35 | 64; 75; 72 | 72; 73; 107 | 2.0; 3.4; 4.2 | 1.2; 2.4; 3.2 |

The misses of the first follow the read-only `show`, and not the volume's size. The command of 107 ms was not traced. In a
profile of `show`, the kernel has 32% of 22 ms of CPU time, libcrypto 27% and the loader 24%, so no single change would
shorten it much.

| Question | Choice | Rejected |
|---|---|---|
| Where is a snapshot recorded? | A record of its own, and its id in the volume's | In the volume's: 256 snapshots of 32 stripes would make each report rewrite about 250 KB |
| What does it book? | The volume's size while pending, then the blocks that it adds | The size for good: 30 daily snapshots book 31 volumes. A quota in the shard: a database gets `ENOSPC` for an overwrite. Booking only at the report: a holder that loses the controllers in between writes into unbooked space |
| The holder is silent | Delete the snapshot after 30 s | Take the lease, as a repair does: a backup job could fence a database that is only cut off from the controllers |
| A parent's shard has no room for a clone | Refuse | Copy that replica elsewhere: until the copy ends, one node has the clone's only data |
| How is a snapshot read? | A hidden read-only clone | A second kind of lease, with its own failover, fencing and restart |
| How are changes exported? | `qemu:dirty-bitmap:NAME` | A namespace of our own, which `nbdinfo` prints as bare numbers and backup tools do not know |

## What the fault runs found

- **Reference counts were never checkpointed.** A node that restarted after a deletion freed shared blocks, and
  quarantined its store. All ten cluster tests passed, and one of three fault runs went on for 200 s, because a rebuild hid
  each loss. A run now fails if any log reports a damaged store.
- **The first snapshot checker was wrong.** It inherited the rule that a write without a reply takes effect
  before its error. A detach closes the connections first and completes their writes afterward. No read can
  see that, but a snapshot fell between two such writes. Snapshots are now compared with what was acknowledged or read.
- **A restored database does not know the size of a newer snapshot,** and gives it the volume's. The added range reads as zeros.
- **A second restore of one backup lowered `last_snapshot_id`** below the value that a live holder had from the first, and
  the holder ignored every request. The restore now also counts the id in the holder's claim.

An independent check of the manual's promises found four more faults:

- **A takeover waited for the data of a marker in a tail,** so a volume whose holder had died during a snapshot could
  never be attached again. The cluster test had killed the holder only before it sent the marker.
- **A deletion released its booking a heartbeat before the node freed the blocks.** A store of 128 MiB could be filled
  again in that time, and refused writes. Admission now counts released bytes for 3 s and answers `busy`. That is a
  bound on time and no proof; a store of terabytes also has 1/16 of headroom. The reported `used_bytes` is too old for this.
- **`--with-snapshots` was a loop in the client,** and had deleted the older snapshots when a later one was refused.
- **A restarted agent offered no dirty bitmaps until it had its lease.** It now records their names.

After these fixes, three runs of `run_faults.py --partitions --volume-size 4MiB --rate 200` on an 8-vCPU guest passed: 35 minutes
in all, with 893 faults, of which 29 were restores, 1,657 snapshots under load and 1,140 clones.
