# One command that checks the promises

**Problem.** Hours of [random faults](fault-testing.md) found no wrong answer in 14b41bd, yet that commit has several
ways to lose a write. Each needs something that no random episode had: a dead client, a second process with the
same store, a missing mount, a full store, or a partition longer than `holder_timeout`. Several checks had also been
relaxed when they failed, and a run's result did not say which promise it had exercised.

## Design

| Option | Why not, or why |
|---|---|
| Add the new faults to the random mix | The first violation ends a run and hides the others. Most also need an exact order: see the copied store below |
| A cluster test for each | They exist, but have one client without concurrent load, and judge only what their author expected |
| **Directed episodes under the same recorder and checker, each with its own cluster** | Every reply is judged against every promise, and one run shows all violations |

A promise is `UNCHECKED`, which fails the command, if one of its counts is zero. That happened to fencing on a
loaded machine, where the random runs reached no forced attach. So takeovers have an episode too.

## Can it fail?

| Episode | At 14b41bd |
|---|---|
| `kill_clients_with_queued_writes` | A read returns the dead client's write, 284 lines into the history |
| `serve_from_copied_store` | Two of four volumes read overwritten data, in the third episode |
| `restart_nodes_without_disks` | No I/O completes after the disks return |
| `damage_map_pages` | Two flipped bits cost the whole store |
| `trim_full_stores` | Trim number 4,714 never completes |
| `drain_node_without_holder` | Three of four volumes return `EIO` |
| `kill_all_nodes_but_one`, `wipe_node_while_degraded` and the random runs | No violation |

Two episodes passed at 14b41bd at first, so they proved nothing:

- **The copied store took four versions.** Starting both processes and waiting lets one outrun the other's generation,
  and that one is refused. Fixed sleeps missed the start on a loaded machine. With both serving, the writes during the
  failover had gone to the witness, which then exposed the original as stale. The load must pause until the copy is in
  the pair.
- **About 1,000 trims did not exhaust a full store's reserve.** It takes thousands that each need a map page of their own.

## Checks that had been relaxed

| Check | What it had hidden | Now |
|---|---|---|
| A snapshot could lack a failed write that appeared later | A detach closed the connections and then went on writing: 20 of 60 queued blocks changed after the client's snapshot | The former rule. The socket closes after its last request |
| Volumes under faults had no reservation | Nothing: 130 cluster tests pass with their tiers' reservations at 14b41bd | Fault runs use all three tiers |
| After a restore, no rolled-back store had to be replaced | No rollback was aimed at a restore, and [one that is](backup-and-restore.md) left a stripe unavailable | Only a rollback to a state after the backup is excused |
| Cap windows over NBD | [Two bursts can leave together](cap-gates.md) | Checked on simulated time |
| The mutation `markers_at_different_times` was dropped | Random seeds rarely stall one stripe's marker while a write on another completes | A schedule detects it |
| The mutation `clone_starts_without_origin` was dropped | Nothing. The header of each request also carries the origin, so removing one of the two changed no result | It discards both, and a schedule detects it |

## P3 to P6

| Option | Why not, or why |
|---|---|
| Read the verdicts of `keel bench` | It is part of the product, and was written with the scheduler |
| fio's latency logs | They count from the submission, in milliseconds, and have no `busy` |
| The real tiers on the `nvme` profile | About 24 dedicated CPUs, and a recorder in C++. The benchmarks do that |
| **A Python recorder on the C API and libnbd, with devices and budget 33 times slower** | It takes 4 CPUs and under 3 minutes |

A recorder that stalls sees replies together, which looks like a broken cap and a missed reservation. So each record
has the earliest time at which its reply can have arrived, and each bound counts only what is certain. Recovery is
measured by counting the blocks of ciphertext in the new store's file, because its duration includes seconds of leases
and reports, which would hide a rate that is a fifth too high.

Each figure is a ratio to its bound. The first column has two runs on a guest with a load average of 15 to 40.

| Check | Keel | Broken implementation |
|---|---|---|
| Highest second ÷ 1.05 caps | 0.978 to 0.985 | 1.64 without the holder's gates; 8.8 with `fifo` |
| Reservation ÷ lowest second; with a node down | 0.985 to 0.989; 0.945 to 0.947 | 30; 41 with `fifo` |
| Longest accepted request ÷ 1.5 s, at twice a cap | 0.67 | Requests never complete if nothing is `busy` |
| The agent's growth ÷ 160 MiB | 0.04 to 0.05 | 6.4 without flow control |
| Recovery's highest second ÷ 1.05 limits | 0.945 | 1.14 with a limit of 30% instead of 25% |
| Recovery's reservation ÷ its rate | 0.47 to 0.48 | 14 without a reservation |
| p99 ÷ budget | 0.33 to 0.76 | 2.8 to 5.9 over NBD with `fifo`, and `busy` replies in the library |

The first aggressors used only the library, whose `busy` replies kept the shards below saturation. Half now use NBD.
The first complete run found that [an attach during a repair](attachments.md#resuming-after-a-repair) stalled writes.

## Left out

- No snapshot is taken between a client's death and its successor's first reads. Writes that the volume has accepted
  still complete then, and nothing orders them with a snapshot.
- The recorder of the fault runs uses no TLS, vhost-user or native client.

## A read that waited for 180 s

`damage_map_pages` failed in 3 of 14 runs of 14 s. In the final reads without one node at a time, a snapshot or clone
could not be read while node 1 was stopped. During such a wait, node 0 reported corrupt members of the volume that was
being read. It had damaged pages that nobody had read, so the stop of node 1 was a second fault, and the read waited for
the only good copy. `ReadOfALostSnapshotBlock*` script both ends of that wait: the node returns, or the read fails after
it has been replaced and silent for 10 minutes.

The run now scrubs node 0 before those reads. Its faults, load and checks are unchanged, and it also shows that the
scrubber finds every damaged page. A short `scrub_interval` from the start was rejected, because reads would then
rarely meet the damage. The status had called the volume only degraded. It now says that reads wait for corrupt blocks.

## Two runs that failed without their logs

**`random_ram`: a snapshot's attach was refused as not assigned.** The check was wrong. The snapshot workload assigned a
volume and then repeated only the attach, so an `unassign_host` between the two made it fail for 180 s. With a pause of
1.5 s between them, a 100 s run of `unassign_during_faults` failed with the same message, and the corrected check completed
its episodes. A lock now covers each change of an assignment and the attach that depends on it. It also prevents the
opposite race, in which the workload's assign lets the forced attach of an unassigned host succeed.

The unassign had a second flaw: it was refused until the workload happened to detach its snapshots on that host, which took
up to 95 s of the 180 s timeout. It now detaches the snapshot that the refusal names, so it also overlaps the faults more
often. No assertion or timeout changed, and the change had a separate review.

**`take_over_during_faults`: `keel snapshot detach` found no socket of the agent.** The cause is unknown, and it has not
recurred.

| Attempt | Result |
|---|---|
| The episode with the seeds 111, 211 and 311, and in three complete runs | Passed |
| The episode for 45 minutes, with an agent's stop as the most frequent fault: about 300 stops, 70% by SIGTERM | Passed. The longest stop took 11 s, with all controllers paused |
| 189 stops and starts in 2 minutes, under six loops of attach, read and detach | No crash, and no failed start |
| Reading the agent's start and stop | An attach that races with a stop can delay it by 60 s, but not by 180 s |
| Reading them again, for a thread that outlasts the socket's removal | A detach that a stop overlooks ends within its own timeout, and nothing closes its volume meanwhile. A start that fails, as on a port that another program has taken, would leave no socket |

That command fails only after 180 s, and each episode checks that every process runs. So the agent was absent from the last
episode on, or the whole machine stalled while it was stopped. An exit at that time would have been reported only as this
timeout. A failed run now also names each process that has exited, with the last line of its log.

## Runs after these changes

On a shared Intel Xeon with 32 vCPUs and a load average of 55 to 150, with `--only faults` and `--only load` apart:

| Seed | Faults | Load |
|---|---|---|
| 11 | All kept | P6 violated during the rebuild, at 1.03 and 1.12 budgets; P3 to P5 kept |
| 12 | All kept | All kept |
| 13 | All kept | Not run |

With seed 11, 854 of the 906 late requests were in six seconds in which the recorders themselves submitted requests more
than 10 ms late. The check tests only at its start whether the machine is idle.

## On several machines

**Problem.** The [earlier runs on separate machines](power-loss.md) had one compute host, so no takeover, and neither
lost nor reordered packets. Their scripts were not kept.

**Result.** At 7e5b9fc, none of 915,688 requests had a wrong answer. One read waited 3.1 s for a node that was cut off.

| Option for two hosts | Why not, or why |
|---|---|
| One recorder on a third machine, over NBD with TLS | An exact order, but TCP exports do not order requests that the network delays, and that machine cannot lose power |
| Merge two histories by their clocks | The clocks may differ by tens of milliseconds, and an attach can take less |
| **Merge them with an offset from heartbeats** | Exact to 0.6 ms. With one attach moved 0.13 s earlier, the checker reports a stale write |

A cut-off holder's connections soon fill with waiting writes, so it would send no read that could be stale. Each volume
therefore also has a client that only reads. The outage has clients of its own for the same reason.

Six virtual machines had one core each (AMD EPYC, Linux 7.3): four with a blocking `file` shard, three of those also with
etcd and a controller, and two compute hosts. Only paths and the stores' size differed from the defaults of
`keel cluster init`. The network is a tunnel on the same cores, with a round trip of 1 to 2 ms, and one machine lost 20%
of its CPU time to other guests. The times describe this set-up, not real hardware.

| | Seed 901, MTU 1,500, 260 s | Seed 902, MTU 9,000, 150 s |
|---|---|---|
| Power losses of one storage machine; of these, back with an empty disk | 3; 1 | 4; 1 |
| Of three or four storage machines; of one or both hosts; of all six | 1; 1; 3 | 1; 1; 3 |
| Partitions; of these, one-way | 6; 3 | 3; 0. One outlasted `holder_timeout` during a rebuild |
| Pauses; kills or pauses of the leader alone | 2; 2 | 1; 0 |
| Packets lost, duplicated, reordered | 2%, 10%, 10% for 42 s | 5%, 30%, 30% for 32 s |
| Disks capped at 1,500 IOPS | | 30 s |
| Acknowledged writes; reads | 183,778; 222,246 | 100,522; 120,867 |
| Forced attaches; of these, with the holder cut off, paused or without power | 100; 13 | 35; 5 |
| Refused writes of a previous holder | 77,921 | 30,569 |
| Writes that waited while one node ran alone | 363 | |
| Snapshots; later reads of them or their clones | 57; 107 | 25; 43 |
| Final reads of every volume, each without another node | 1 | 4 |

No daemon exited by itself, and both runs ended healthy. Only the two deleted stores were formatted.

### A read that waited for 3.1 s

The checkers passed both runs. A table of each volume's longest request in every 2 s showed one that no fault explained:
with one node cut off, 31 of 32 reads of 256 KiB took up to 0.2 s, and the last took 3.1 s.

A read goes to a silent replica if the other has no credit. The holder bypasses that replica once a read waits for it,
but checked for one only before it started new reads, and a reply wakes it only while requests are queued. So if the last
reads of a burst went there, they waited until the replica was unreachable. Any further request to the stripe ends the
wait, which is why steady load never showed it.

| Option | Why not, or why |
|---|---|
| Never send a read to a silent replica | Avoids a view change, but a read that only that replica can serve would then start no bypass. Not built |
| **Run the holder again after such a read** | The same bypass as if another request had followed |

`NoReadOfABurstWaitsForAReplicaThatIsAlreadySilent` took 2.8 s of simulated time with 9 or 10 reads, and passed with each
other count up to 20. Of 24,000 random bursts with a node paused, 116 took over 150 ms, and up to 2.95 s. Now the longest
takes 53 ms.

Otherwise, the longest request of a volume that stayed on its host took 71 to 158 ms during the failure of one node,
and 87 ms without a fault. With the lost and reordered packets, it took 1.0 s at MTU 1,500 and 0.4 s at 9,000. That was
not traced.

### P3 to P6

These are ratios to the bounds, at MTU 1,500 and without injected faults. Four standard volumes on one host were the
victims, and two premium volumes on the other the aggressors.

| Check | Ratio | Verdict |
|---|---|---|
| Highest second ÷ 1.05 caps, with 8 stripes: 3,000 IOPS, 500 IOPS, 4 MiB/s | 0.967 to 0.971 | Kept |
| Reservation ÷ lowest second, beside the aggressors | 0.45 to 0.55 | Kept, but only 15% of the cluster was booked |
| Busy replies, and the longest accepted request, at twice a cap | 0.72 | Kept |
| p99 ÷ 5 ms: alone; beside the aggressors | 2.6; 5.5 | Unchecked |

The victims miss their budget on the idle cluster, so this network cannot show P6. The aggressors did double their p99,
from 13 to 28 ms. `keel volume explain` put 76% of the worst second's latency in the network, and 1% in the shards' queues.
When the victims were backlogged too, five volumes failed over once, from the machine that was short of CPU time.

### The run after the fix

Seed 903 repeated the first plan at 1ce63a6: 183,404 writes, 222,245 reads, 94 forced attaches and 46 snapshots, without a
violation. The caps were at 0.97 to 0.98, the reservations at 0.51 to 0.62, and the busy replies at 0.42. The p99 was 2.7 budgets
alone and 6.4 beside the aggressors. The longest read with one node cut off took 0.85 s. That is shorter than the stall above,
but longer than the 0.3 s of the other scans, and was not traced.

### Left out

- The power loss keeps direct writes, as [before](power-loss.md#what-this-can-and-cannot-show). It also keeps the boot
  identifier and the clocks, so a restarted agent skips the 2 s wait that follows a real reboot.
- Rates during faults, the recovery budget, the agent's memory, live migration and vhost-user-blk.

## The evidence for each promise

| Promise | Evidence |
|---|---|
| P1: one node alone acknowledges no write | Writes sent while all other nodes are dead |
| P1: an acknowledged write survives the crash, partition or loss of a node | Reads of everything after faults, and at the end without each node in turn |
| P2: a read returns the latest acknowledged write | Every read: each sector must be linearizable |
| P2: a write under a stale lease is neither acknowledged nor read | The previous holder keeps receiving requests after a forced attach |
| P2: a write takes effect before its error or its connection's end, or never | Every later read and snapshot. It must also precede the next attach |
| No read returns corrupt or misplaced data, or a torn 4 KiB block | Each sector holds its write's identifier and its own index |
| Only another client's attach or a full store fails a request | Every reply |
| A snapshot is its volume's state at one instant of its creation | Its first read |
| A snapshot never changes, and a clone only by its own writes | Reads at random, before each deletion, and at the end |
| Every stripe serves I/O while one node is away | A write and a read on each stripe |
| A damaged map page is repaired, and costs no store | The store's identifier, and the final reads |
| A full store with snapshots answers reads and trims | Thousands of trims that each need a map page |
| After faults, I/O resumes, commands succeed and the cluster heals unaided | Within 180 s after each episode. No process may exit by itself |

## Groups, backups and images

A model that had not written these features listed what their documents promise, and checked it on real processes with MinIO.

| Promise | Evidence | Verdict |
|---|---|---|
| A group has every write that was acknowledged before one of its writes was submitted, on any host | A chain of dependent writes on two hosts; each group is read at its creation, before its deletion and at the end | Kept |
| A group is whole or absent, and a confirmed one exists | The listing after each creation, and after each restore of the control plane | Kept |
| A complete backup restores its snapshots exactly, at one instant | `run_faults.py --backups`: the same chain, and a model of all other bytes, on two clones of an image | Kept |
| That holds after any other backup's deletion, and when daemons, controllers or nodes crash or pause | The same runs. Half of the jobs also get a killed or paused daemon, or a killed S3 server | Kept |
| A complete backup stays listed, also after a restore of the control plane | The catalog after each creation and each such restore | Kept |
| An incremental backup is right after a trim, resize, rollback, conversion, rebuild or its base's deletion | 270 random steps against a model, and directed runs during a job | Kept |
| Damage in the bucket fails a restore, and never returns wrong data | Packs, indexes and descriptors that were swapped, cut, extended or replaced | Kept |
| A restore gives all of its volumes or none | Directed overlaps | **Violated**, and fixed: see below |
| A backup deletes only its own snapshots | A user's snapshot with a similar name | **Violated**, and fixed |
| A deletion frees the objects that no other backup needs | The bucket is empty after the last deletion | Kept. After a restore of the control plane, only [since a later fix](backup-daemon.md#fencing-and-budget) |
| A publication survives its leader, and never completes with wrong data | A killed or paused leader, a killed or wiped node, a deleted or corrupt source | Kept |

With the seeds 1, 2 and 4, 13 minutes had 292 faults of the cluster and 67 of backup jobs. They read groups 350 times, and took 76 backups, deleted 67 and
compared 68 restores. A daemon that skips the zero ranges of packs violates the check within 12 faults. A first run with three copies failed through
an error of the workload, whose source volume had two copies while nodes were wiped in pairs. With that corrected, the same seed had 170 faults, 234 reads of groups and
40 restores without a violation. One of its 31 backups failed, and was not listed.

Random runs found nothing. Reading the code for names that stand in for identities, and for commands that a job does not exclude, found these:

| Overlap | Effect | Fix |
|---|---|---|
| Two volumes of a restore swap their names | Each got the other's data, because an attempt attaches by name | The rename is refused |
| A stale replica is salvaged during a restore | The job continued behind 24 MiB of lost writes, and succeeded | The salvage is refused; cancel the job |
| A volume is deleted after the restore has finished it | The job succeeded without it | The job fails |
| A user's snapshot is named `backup-$(date +%s%6N)` | The next backup deleted it, and `volume delete` would have too | The snapshot must also have the daemon's `request_id` |
| An attached clone has its image's name | `volume export` took it for an attached snapshot, copied it during its writes and detached it by force | It looks the snapshot up |
| A client attaches a volume that is being exported | The export succeeded, and disconnected it | It fails, and leaves the attachment. A client that has left by then is [not seen](../docs/known-issues.md#lost-or-wrong-data) |

Exporting every volume from a snapshot would close the last gap. But a pending snapshot books the volume's size and a quota, and a host's token cannot delete it.

**A test that had been relaxed.** With images, the tests of clone sharing set `spread_clones = false`. Under the default, three of their four cases failed. Two of those clone one
snapshot 20 times, and must fail, because caches are further copies; a new test bounds that space. The third has one clone of each snapshot, as Kubernetes makes them, and so no cache. Its drain sent 2.5 copies of the family, where the
test allows 2. A snapshot's first clone now keeps its witness with its family again, and both cases without caches pass under the default.

Not checked: temporary disk errors, which only the simulator injects, a salvage during a backup's creation, and two clusters that write to one prefix.

## One volume on several cores, and 64 TiB

A model that had not written these changes checked them on real processes. No recorded history had covered helpers, because the agents of fault runs had one core.
`run_faults.py --agent-cores` now books one for each volume. Through NBD, a reservation never books more than one, and large reads beside the recorder rarely gained a second. So
two runs used a build whose balancer draws zero to three helpers at random, about four times a second.

| Seed | Helpers | Conditions | Faults | Writes; reads | Snapshots | Verdict |
|---|---|---|---|---|---|---|
| 1 | Booked | Partial writes to hot blocks | 46 | 146,000; 108,000 | 61 | Kept |
| 2 | Booked | Three copies | 35 | 128,000; 123,000 | 57 | Kept |
| 3 | Booked | Partitions, `file` media | 55 | 119,000; 114,000 | 75 | Kept |
| 4 | Booked | Hot blocks, and reads of 1 MiB from `fio` | 9 | 14,000; 11,000 | 14 | **Violated:** the agent aborted at `SIGTERM` |
| 4, after the fix | Booked | The same | 64 | 159,000; 119,000 | 91 | Kept |
| 6, after the fix | Random | Partitions, hot blocks | 36 | 262,000; 190,000 | 43 | Kept |
| 7, after the fix | Random | Three copies | 29 | 233,000; 221,000 | 40 | Kept |

Seed 5 has no verdict. A paused node died of `SIGHUP` when the shell that had started the run exited, as happens to an orphaned process group.

**The abort** was a use after free. A volume that is destroyed without a detach discarded its pieces in one call to its helpers, and destroyed its holders in a second.
On one core, no poll lies between the two. A helper does poll, and a reply then reached a freed piece: the agent aborted in 5 of 19 stops under load. The simulator cannot show this,
because its one thread polls no helper between two calls. The first call now also stops the helper's holders. `test_several_cores.py` stops an agent ten times under load, and had four aborts before the fix.

These directed runs found nothing else:

| Load | Meanwhile |
|---|---|
| Two vhost-user-blk volumes with four queues each and up to seven helpers in all, and 7.2 million checked blocks | 84 changes of reservation, cap, tier, size and copies, snapshots, groups, and killed or paused nodes |
| Four NBD connections whose overlapping requests of 1,000 bytes share blocks, beside verified writes of 1 MiB that gain and lose helpers | 80 such steps, with the real balancer and with the random one |
| Both interfaces, after the fix | 95 forced detaches, killed clients, and stops or kills of the agent, with up to two nodes paused |
| Volumes of 64 TiB with 4, 5 and 32 stripes, through NBD's extended headers, with unaligned writes around 2, 4, 8, 16, 32, 48 and 64 TiB | Single trims of up to 64 TiB, exact block status and dirty bitmaps, clones, rebuilds, and incremental backups with their restores. Images, exports and imports of one with 8 stripes |

Not checked: NVMe/TCP and the native library with helpers, a migration of a real guest with helpers, and extended headers with a released client. Debian's libnbd and QEMU are too old for them, so the check had its own client.

## Both back ends, and two and three copies

A model that had written none of the product compared the requirements and [the promises](../docs/promises.md) with the check. It found these gaps:

| Promise | Gap | Now | A broken implementation that it detects |
|---|---|---|---|
| P3 to P6 | **`run_load.py` stopped at its start.** Admission now books a store of over 80 GiB as if it were full, so the shards reported 2,780 IOPS in place of 6,000. Three mutations therefore counted as not detected | Its stores have 1 GiB. It also takes `--network` and `--copies` | Those mutations: 1.11 times the bound for recovery's limit, 14.2 for its reservation, and 6.3 for the agent's memory |
| Any, on AF_XDP | No partitions, because XDP precedes the receiver's filter | Packets for a veth are rerouted to `lo` and dropped there. A drop on output would give the sender an error | |
| A write is on three nodes | The outage left one node, which two copies pass too | `cut_off_all_but_too_few_nodes` leaves two. It also fails if a partition drops nothing | `--copies 3` creates two |
| Any two members can fail | Only by chance, and a run did not say which faults had hit a pair | `fail_node_pairs`, and pairs in two older episodes | The same |
| A conversion serves I/O and survives crashes | No recorded history | `convert_during_faults` | The command reports success, and converts nothing |
| A clone of an image has its data, in any tenant | Only as the source of backups, in one tenant, and published before the faults | `publish_image_during_faults` | The image gets a later state than its snapshot |
| Volumes on several cores | An option that the check did not use | `random_helper_cores` | It has the checkers of the other runs |

A wrapper around `keel` that rewrites commands made the broken implementations. **Two of the new episodes passed them at first.** They failed a random pair of six
nodes, which two copies survive unless it has both replicas of a stripe, because a holder replaces a lost witness. They now fail a stripe's first two replicas.

Still without a recorded history: vhost-user-blk, NVMe/TCP and the library under faults, the 2 s for a witness's replacement, and clients that ignore their caps. Cluster tests and the simulator have those.

### Runs

Each combination had 23 fault runs with `--seconds 60` and seed 1, on 8 shared CPUs of a machine whose load average was 100 to 420. The product was afabd20a.

| Combination | Faults | Writes; reads | Failed runs |
|---|---|---|---|
| UDP, two copies | 146 | 501,000; 459,000 | None |
| AF_XDP, two copies | 98 | 488,000; 447,000 | `migrate_under_faults` |
| UDP, three copies | 101 | 645,000; 590,000 | None |
| AF_XDP, three copies | 160 | 562,000; 522,000 | `random_backups` |

No read was wrong, and no write was lost. A minute was too short for a backup's deletion, so that promise was `UNCHECKED`.

- **The migration's destination was fenced,** and its requests got `EIO`. It had stopped its lease for a handover, and the leader ended its attachment 6.2 s later.
  etcd then took up to 1 s for a request, and the leader lost its election 5 s later. That fits the [documented timeout](../docs/guide/migration.md) and seed 10567457 of
  [a known issue](bugs/abandoned-source-request-fences-destination.md), but without a partition: an overloaded control plane suffices. Why the report took that long was not traced.
  The load average was above 300; at about 130, the same seed passed.
- **The backup run was wrong.** Its final scan restored a volume with three copies while four of six nodes ran, which is rightly refused. It now has seven nodes.

At c7067586, seed 2 ran each of the 23 in two combinations, so on both back ends and with both copy counts, and the backups for 150 s. **Every promise was checked and kept:** 419 faults,
1,093,000 writes, 990,000 reads, 83 forced attaches, 759 snapshots, 858 reads of groups, 24 restored and 12 deleted backups, 16 conversions and 36 reads of images' clones. That took 90 CPU-minutes.

| P3 to P6 at afabd20a, seed 2: the worst ratio to the bound | Reservations | p99 | Verdict |
|---|---|---|---|
| UDP, two copies; three | 0.97; 0.97 | 0.68; 0.68 | Kept |
| AF_XDP, two copies; three | 0.97; 0.996 | 0.72; 0.85 | Kept |

With seed 1, UDP with two copies was kept too. AF_XDP with three copies **missed P6 once, with 1.06** during a rebuild, at a load average of 400. The recorders themselves
then submitted 7 to 11 ms late at the p99, of a budget of 33 ms, and as many requests were late at the phase's end as at its start. At a load of 150, that seed had 0.95.

### The scripts of earlier bugs

Of the 133 scripts that show the bugs of 37dcc9b on real processes, 126 passed unchanged.

| Script | Cause of its failure |
|---|---|
| `tcp_connection_dropped_during_stall` | Obsolete: a reader on the writable URI now disconnects the writer. It passes with readers on the read-only URI |
| `partial_block_writes_miss_reservation` | Obsolete: admission refuses its set-up on a large store. It passes with `capacity_iops = 40000` |
| `overlapping_requests_stall_agent_core`, `scattered_trims_fill_the_log`, `small_requests_wait_behind_own_large_write`, `tier_update_overbooks_agent_core` | Undecided. They missed a p99 on the loaded machine, and so did their controls, which lack the trigger |
| `fully_booked_cluster_misses_budget` | Not run: it needs 28 idle CPUs |

The reproductions of the stalled maintenance and of the slow link pass. The latter had a p99 of 34 ms with a round trip of 20 ms, and of 380 ms with stalls of up to 200 ms, without a failover or `busy`.

### Repeated at 3dfc4e2c

With seed 3, all 46 fault runs kept every promise: 347 faults, 1.3 million writes and 1.2 million reads, on both back ends and with two and three copies. P3 to P6 were kept in all four
combinations. On an idle machine the four undecided scripts passed too. So 130 scripts pass unchanged and two adapted; `fully_booked_cluster_misses_budget` was not run.

### Stored data

`format-2` and `format-3` come from 34 and 10 commits before their releases. So 37dcc9b and b1c60a04 were built, and wrote new states, which passed all of `test_released_state.py`; they are not kept. Since b1c60a04, no flag
of `keel`, symbol of the library, or configuration key or metric with an underscore has left the sources, so that comparison adds no upgrade step.

`format-4` lacked three copies, a bucket and a backlog. A backlog needs 1,024 dirty leaves, and an idle store merges it a second later, so the generator reads the root chain and kills that node in between. Those blocks are
4 MB of ciphertext; a dictionary that spans all stores keeps only one copy of them. The fixture has no backup schedule, whose effects would depend on the date.
