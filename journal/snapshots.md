# Snapshots and clones in the data plane

## Problem

Snapshots had to be crash-consistent across stripes, deletable in any order and copied by every sync,
with thin clones and a read cost that does not grow with their number. The store had keyed blocks by
`(layer, block)` for this purpose, but nothing had used a second layer.

## The map

Only the last option was built. The others were rejected on paper, so they have no measurements.

| Option | Why not |
|---|---|
| A layer holds only its own writes (the original plan) | A read searches every layer, and a deletion moves entries into the next |
| One live map; replaced versions move to the newest snapshot | Live reads are flat, but snapshots and clones search every layer |
| The same, with the entry copied to every snapshot that sees it | The first overwrite of a cold block dirties up to 256 leaves |
| Shared trees without counts: free a block unless a neighboring tree has it at the same key | A snapshot with two children cannot be deleted, and the repair of a middle snapshot frees a block twice |
| Shared trees with share counts | Chosen. The counts cost up to 512 MiB per TiB |

Trees exist only at checkpoints, and a snapshot cannot wait for one. So a fork first reads through its
base's deltas, and a chain of 4 starts a checkpoint. An uncached read takes as many device requests
with 256 snapshots as with none (`ReadCostDoesNotGrowWithTheSnapshotCount`).

## The protocol

The plan paused writes while every stripe took the snapshot. That is unnecessary: markers queued at one
instant already order every acknowledged write before every later submission. The same argument lets
the next holder complete a snapshot whose holder died, so there is no abort protocol.

Shared trees cannot insert a version into the past. So a member's live blocks must never pass a snapshot
that it lacks, which constrains syncs, forwarded writes and repairs. The price is that forwarded writes
are dropped until the target has the newest snapshot. A volume that takes snapshots more often than a
sync completes rejoins only if recovery is faster than its writes. This was not measured.

Snapshots are read through a read-only clone with its own lease, which needed no new message.

## Clones of a snapshot that one replica lacks

At first any snapshot could be cloned. If a parent replica was stale, the clone's replica beside it waited
up to 30 s for it, and the controller neither deleted the snapshot nor moved the parent until the clone was
clean. Seeds 267744, 269291, 512814 and 529466 failed at `080bdc9`. The second copy of the snapshot was on the
parent's witness, which the clone's holder cannot read. One more fault on the clone's only complete replica
then stalled it for ever, or failed a read as corrupt.

| Option | Verdict |
|---|---|
| The clone's witness forks the parent's witness | Not built. Witnesses would share trees, and the clone would need the parent's `delta_base`, which only members know |
| Clone only a clean volume | No volume on a node could be cloned while that node is down |
| Clone only a snapshot that both replicas have | Chosen. Each stripe records the newest such snapshot, so the wait and both restrictions are gone |

A read-only attach is still allowed, because it has no writes to lose. It depends on the parent's rejoin
if its only complete replica fails.

## Cost to the main job

`bench/main-job` with working sets of 6 MiB in place of 16, on 20 CPUs of a busy 32-vCPU guest,
alternating `0aae991` and `622f896`. No snapshots exist in this job.

| | Before | After |
|---|---|---|
| IOPS per storage core, thousands | 108.1, 99.8, 121.6 | 106.5, 108.5, 120.0 |
| Worst p99, µs | 289, 840, 255 | 276, 281, 399 |

## Deletion

Deleted layers use the garbage list of trims and deleted volumes, with its slices of 10 µs.
`bench/deletion`, on the same guest; each cell has the p99, and the worst p99 of 100 ms, in µs:

| Freed each time | Idle | Snapshot | Volume |
|---|---|---|---|
| 3.4 GiB | 255; 1,342 | 246; 947 | 353; 2,963 |
| 2.6 GiB | 492; 2,268 | 553; 2,821 | 317; 1,857 |
| 2.6 GiB | 302; 1,044 | 354; 2,572 | 283; 748 |
| 2.6 GiB | 292; 2,116 | 362; 1,538 | 300; 1,366 |

Those ratios, and one of 1.86 in a later run, include the [wake-ups of fio's halted vCPU](snapshot-control.md#the-longest-writes-on-reserved-cpus). With that CPU spinning,
the worst ratio of reads and writes was 1.05 for a snapshot and 1.06 for a volume, in three runs. The runs with and without it did not alternate.

The p99 is 0.96 to 1.24 times the idle one for a snapshot, and 0.64 to 1.38 times for a volume. The idle
p99 itself varies more than that, so these runs neither show nor exclude an effect of 20%.

The benchmark was also unfair: only its deletion phases ran `keel cluster status` four times a second. One run gave 250 µs
idle, 431 for the snapshot and 544 for the volume. Idle phases now poll too, each of three rounds has its own idle phase, and the victim
also writes. The median ratios of reads and writes were then 1.17 and 1.19 for the snapshot, and 1.12 and 1.11 for the volume. The
other CPUs of that guest were overloaded, and the idle p99 of a round reached 722 µs.

## Bugs

| Bug | Found by |
|---|---|
| Checkpoints never wrote the share counts, so a restart damaged the store | The store's model test at seed 0, before the first push |
| A takeover asked for the data of a marker for ever, so the volume could not be attached | Fault runs on real processes, and 7% of the simulator's seeds. It was on the main branch for 30 minutes, because the feature was pushed before the simulator took snapshots |
| The scrubber skipped blocks that a repair had copied for one snapshot | 1 of the first 2,000 seeds. Such layers are now marked, and read in full |
| A clone of a degraded volume stalled after its only replica lost power: the parent's idle holder never noticed, so the parent's stale replica never got the snapshot | A scripted schedule. A failed sync now renews at its source |
| A replica of a clone that was never attached forked only when a later member list deleted something, so the two replicas differed | 6 of 400,000 seeds, such as 1099769. The list that creates a replica now forks it |

A wrong guess: 1 seed in 1,400 ended with deleted snapshots on a node, always after a restore of the
database. The guess was that the restore had brought back a snapshot which only some members had deleted.
That was possible, and restores now respect every member's deletions, but the seeds still failed. The
checker had counted members that a restore keeps on purpose outside its database.

Two further deliberate bugs were not detected in 3,000 seeds, and are not in `snapshots.toml`: writes that
overtake a queued marker, and a takeover of a clone that starts below its origin. The first probably needs a
marker that waits on one stripe while another stripe completes a later write; the second, two replicas
without the origin. `SnapshotCheckerTest` shows that the checker rejects an inconsistent snapshot.

## Not covered

The simulator does not delete volumes; the store's tests and the cluster tests do.

In the first 200,000 seeds, these failures had other causes than snapshots' logic in the store:

| Failure | Cause |
|---|---|
| A snapshot's copy stayed unreadable | Bit rot in a map page that its node had cached. The checker now restarts such a node, as it does for live blocks; the scrubber still does not notice |
| A volume never became clean | A device was judged slow for ever (`slow-members.md`) |
| A new clone's replicas differed | They forked only at the first attach. They now fork when they are created. A checker that also requested their commit was reverted, because it could hide a missing one |
| A restored snapshot had no copy | Each holder repeats a pending marker, and the restore took the witness's later one. It now takes the first |

## The last failures in a million seeds

| Seeds at `14b41bd` | Cause | Fix |
|---|---|---|
| 74717, 565239 | A delayed heartbeat of a node's previous process listed its emptied store again. A new clone got its witness there, while its parent had lost a replica | A store that returns gets members only once its process has confirmed a generation |
| 384709, 971058 | During a restore, a claim named a store whose failure domain was not yet known. Its demands were added under one domain and removed under another, and the booking wrapped around to 193,690,812,773,951,984 IOPS | A store's stripes are booked again when its domain changes |
| 38382 | The checker read a new clone's disks during the commit of its fork | It waits for the commits that the shard itself has requested |

The first diagnosis of 74717, "two losses that the controller has not noticed", was wrong. A fix for it, keeping
the parent's witness, passed a schedule written from the same guess. Only the trace showed that the controller
had already recorded the first loss.

The wrapped booking showed in 2 seeds of a million, because it needs a later resize. Comparing the bookings with
those of a restarted controller failed 5 of 3,000 seeds, and found a second cause: a restore corrected a snapshot's
size without booking it. A check of an invariant beats waiting for its symptom.

## Readers

The simulator had never attached a snapshot. Doing so with one node down found two hangs.

| Hang | Fix | Rejected |
|---|---|---|
| Only a failed replica and the witness have the snapshot. The reader waits for the parent's stale replica, and no holder syncs that one | A waiting reader is repair work of its parent, and an idle degraded holder probes its pair | Letting the reader pull from the parent's witness: it would need a capability for another volume |
| The reader's replica never forked, because its parent's had moved. With the witness down it has no pair, and a swap needs one | The controller replaces a reader's members directly | Copying the snapshot: a reader books no space |
