# The deterministic simulator

The protocol had an executable model, but the model has no torn writes, corruption, full stores,
idle connections or controller, and it is not the code. The simulator runs the code itself.

## Decisions

Except where numbers are given, these were made by reasoning, and only the chosen option was built.

**No search in the linearizability checker.** The API fixes the order of writes: by lease epoch, then
by submission. So each register keeps its writes in that order, and a read only marks some as "took
effect" and others as "never may". That is linear, runs online, and is stricter than a general checker,
which would accept a dropped write that returns later. Zeros are the one ambiguity, since any trim
explains them; the checker records only what follows from every explanation.

**Three registers of unequal size in a block**, instead of eight sectors. It is less work, and requests
get byte alignments too. A few windows of a volume of up to 16 TiB are used, so the map has all its
levels while a run touches at most a few hundred blocks.

**Two copies are checked on recovered disks**, not by watching commits. Watching would trust the
store's `get_durable_index`. Recovering torn copies of the images found `commit_before_device_write`,
`superblock_before_pages` and `reuse_before_checkpoint` within the first ten seeds, without waiting
for a crash at the right moment. It costs a store recovery for each node, so runs sample it.

**A process is polled only at its deadline or on readiness**, even if its last poll did work. A
spinning reactor hides missed wake-ups that a blocking one would show.

**Processes, not threads, run the seeds**, so that a failed assertion names its seed.

## What the first version missed

The first version passed 19,998 of 20,000 seeds, which said little. The deliberate bugs showed that:
with 3,000 seeds each, it did not detect `no_takeover_wait`, `lease_from_receive_time` or
`release_before_wait`. A former holder that is busy loses its view at once, and one that is idle has
no read lease, so it almost never read. Now it renews its lease just before a partitioned takeover,
stays idle, and reads whatever its successor has just written. Reads by a former holder rose from 0.8%
to 2.5% of the seeds. The first mutation run was also worthless in another way: one seed failed without
any mutation and "detected" at least seven of them. The script now checks each failing seed against the
unmutated program.

Two deliberate bugs are not in the list, because random seeds did not detect them. A sync that claims
the source's `settled_through` from the end of its listing passed 3,000 seeds, probably because the
forwarded write covers the gap. Giving up on a silent, drained member passed 12,000; a scripted
schedule detects it.

Bit rot was repaired in 0.8% of the seeds until runs began with data that is older than a heartbeat;
then in 2.9%. Two scripted schedules passed without testing anything, because a partition only delays
TCP segments: the "stale" replica received its writes afterwards. Isolation now resets connections.

One failure was the simulator's own. It delivered the controller's refusal of a long-delayed heartbeat
to a healthy node, which formatted its store. The daemon reads only the reply to its latest call. The
rebuild had been hiding this in other seeds, so a store that is discarded without a disk fault is now a
violation.

## Bugs found

| Bug | Frequency | Fix |
|---|---|---|
| A witness kept a tail that a takeover had not adopted, up to 4 MiB, until it next joined a pair. | 1 in 200 seeds | It discards the tail when told that both replicas have accepted a later view. |
| On a full store no view could be accepted, because staging needed room for a second copy of the tail. Reads and trims stopped for ever. | 2 in 20,000 | Staging reuses the writes that the tail holds. After a refusal, the next view withdraws the holder's own unsettled writes. |
| A member that was being drained counted as gone after one missed ping. A block that was corrupt on the other replica was then declared lost, although a good copy existed. | Suspected from reading, then scripted | It counts as gone after 10 minutes of silence. |
| A volume was reported as attached after the promises. The old holder could still append to the third member, and a later takeover adopted that write. | About 1 in 5,000 | Attached means that a view has been accepted. |
| A read failed as corrupt if it met a second, unrelated read error after a successful repair. | 3 in 76,000 | Each failure of a block has an identifier, and only one that outlasts a repair is final. |
| A read waited for ever for a repair that never began, because the corrupt block had gone away. | 2 in 76,000 | Reads are retried whenever no member reports corrupt blocks. |
| After an idle period, a recovery proposed a view to a channel that was not open yet, and failed an assertion. | 2 in 46,000 | It waits for the channel. |
| An idle holder never repaired a block that a scrub found directly after another was repaired: the node's list of corrupt members, and so the grant, did not change. | 1 in 300,000 | It asks the members every second while the grant says so. |

A withdrawal looked unsafe at first: the design says that a sequenced write is never withdrawn. But a
view that leaves a write out drops it exactly as a takeover does, provided that the write fails or is
sequenced again only after both members have accepted. Adopted writes may have been acknowledged and
cannot be withdrawn. So a stripe still stops if its adopted tail, or the sync that a view needs, fits on
no two members; adding space ends that.

## Failures after moves were added

Nine of 200,000 seeds at commit 51b80c2 made no progress.

- In eight, two members had each other's failure domain as their destination, and each waited for the
  other. The controller now gives up such a cycle.
- In seed 188,014 the simulator itself was wrong. A rolled-back image with unreadable blocks cost its node
  a second store, which the budget of one disk loss at a time did not count, and a stripe lost two
  members. The budget now counts it. No checker changed, and a second disk loss occurs in 432 of 10,000
  seeds, against 428 before.

A million seeds at 4d90c1a then found a witness that was taken for rolled back, because a clean view had
discarded withdrawn writes from its tail. The holder no longer expects that tail. The first scripted
schedule for it passed with the bug too: the witness had advanced beyond the withdrawn write. Since then, a
mutation can name the schedule that must detect it.

One of 300,000 seeds at 7a0796f failed a read as corrupt although a good copy existed. The holder had
taken over without the witness, whose `delta_base` was higher than both replicas'. It then failed over
to that witness, which did not store the adopted write, as both replicas had it. But the stale one had it
only in its tail, where a repair does not look. The holder now learns `delta_base` from each accepted view.

Seed 517,682 at 74be26b left a corrupt block on a node without bit rot. A parent's new replica had stored a block of a
deleted snapshot as corrupt, which is harmless, and its clone's new replica then shared that copy. A member that has
pulled a lost block is no longer a source of shared blocks. That mark does not survive a restart, and only the seed tests it.

Seed 1,108,500 at b1208dc stayed degraded on a small store. A stale replica's tail filled the reserve, so its sync
was refused, and only the end of that sync discards the tail. A sync may now use as much of the reserve as the tail
holds. Discarding the tail first was rejected: the member would then look rolled back, and a repair may need its blocks.

Seed 804,307 at 830a384, the only failure in a million, never became clean. A holder that reached no controller failed
over and died, and `keel host release` ended its lease. The stripe kept the state of the last report, so nothing repaired
it before the next attach. A release now marks the stripes as not clean, as a forced attach does, and a repair lease
finds out.

Seed 53,921 at 3f451e4, again the only failure in a million, left a clone unavailable after a
[restore](backup-and-restore.md). One replica's store had heard of neither the clone nor the deletion of its snapshot. The
other was lost, and had an empty candidate. Both looked empty, and both were beside a replica of the parent, so the restore
chose the first: the candidate, whose parent had been rebuilt without the snapshot. An uncreated replica now counts as
having its origin. Comparing the parents' snapshots was rejected, because a parent that is verified first has no inventory
left.

Seed 2,219,000 at 8f43084 stopped on small stores. Seven scattered writes in flight needed more map pages than the reserve
had, the replica refused the last, and the holder was replaced before it could withdraw that write. Its successors adopted
it from the witness, and neither replica could stage it. The design had listed this as a limit.

| Option | Why not, or why |
|---|---|
| Let the run add space, as it does when it knows that the reserve is too small | The volume would still refuse the trims that free space |
| A takeover adopts only what two of three promises have | It needs the third promise at that moment, and loses a write after an unnoticed rollback even with free space |
| **Drop the write once two full members have refused to stage it** | Staging needs space only for a write that the member lacks, and one of any two members has each acknowledged write |

Seed 774,678 at e755d7d stayed degraded on a small store. A stale replica's tail of 20 scattered writes left no writable
block, and its sync needed one. A member with a tail may now merge into half of the trims' reserve. The tail stays until the
sync ends, as before. A larger sync in that state still waits for space, or for trims that make it smaller.

## Searching with biased scenarios

A million seeds contain few restores of clones with a lost disk. A temporary build therefore drew a restore or an absent
node in every run, with many snapshot actions and disk faults. Directly after rollbacks were added, and had passed 30,000
ordinary seeds, it found five failures:

| Failure | Frequency | Fix |
|---|---|---|
| A former holder's claim [revived a deleted volume](backup-and-restore.md) | 6 in about 56,000 restores | The claim must be newer than the backup |
| The simulator's delayed takeover used a volume that a rollback had deleted | 1 in 30,000 | It skips that takeover |
| A drain never finished, because a rollback or a restore had kept a fault's high reservations beyond its end | 2 in about 80,000 restores | The simulator lowers them again. A drain rightly waits for capacity |
| A drain never finished, because a move of the same stripe had booked its only target and waited for the drain | 1 in about 40,000, and only while such a reservation lasted | A drain that finds no target cancels the stripe's other moves, unless an increase waits for them |
| A restore revived a predecessor that was deleted after the backup. A witness and a cancelled candidate remained of it, so its rebuild began again every second, and another volume stayed degraded | 1 in about 200,000 restores | None: the repair planner does not give up such a rebuild. Deleting the volume again in the run only hid this, and was reverted. The million seeds at e00a7aa ran with that deletion |

## A mutation that another bug had hidden

At 830a384, `repair_trusts_stale_replica` passed its schedule, because the repair never asked the stale replica. That
replica's sync failed on the corrupt page, each failure penalized it for 100 to 200 ms, and the repair skipped a penalized
member. So it skipped it in seven rounds of eight, and a read waited 1.8 s for a block that was available. A repair now
ignores penalties, the schedule bounds that read, and it detects the mutation again.
