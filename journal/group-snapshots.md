# Group snapshots

## Problem

PostgreSQL with its data and its WAL on two volumes did not start from one of six pairs of snapshots: "could not locate a
valid checkpoint record". The targets were up to 32 volumes at one instant on any hosts, a group that is whole or absent
after any crash, and writes that wait at most 10 ms on one machine.

## One instant without a clock

A [single snapshot](snapshots.md#the-protocol) pauses nothing, because one core queues all its markers. Across cores and
hosts, a write behind the marker of volume A can be acknowledged, and cause a write to B that precedes B's marker.

| Option | Verdict |
|---|---|
| Markers at an agreed time, and a wait for the clocks' error | Rejected on paper. No promise of Keel depends on a clock |
| Stop submissions, and drain all volumes | Rejected on paper. The pause would include the slowest backlog, which is seconds at a cap |
| Withhold completions from a holder's own marker until all markers are queued | Chosen. Writes still go to the disks, so the pause includes no I/O |

The first barrier (all are drained) is not needed for consistency. It keeps the slow and unbounded steps out of the pause:
hearing of the request, a backlog, the leader's lease of a detached volume, and a takeover. So a holder that is already
dead delays no write.

Two conditions were easy to miss, and each has a mutation:

- **A read reveals a write.** An application can submit a write, read the block, and act on the result. Withholding only
  the reads that overlap such a write would save other reads about a millisecond, and needs an index. All are withheld.
- **A new holder's marker does not fence the old holder.** Until the takeover, the old one's writes land before that
  marker, also those that depend on a released write. So a holder is drained only after its takeover.

## Where the holders meet

| Option | Verdict |
|---|---|
| In etcd, through reports and grants | Not built. [Two commits and the holder's calls](snapshot-control.md#where-the-slowest-commands-and-writes-come-from) were known to take 13 ms |
| Holders call each other | A library client has no listener, and hosts need not reach each other |
| In the memory of one controller | Holders would have to agree on it, and its crash would fail the group |
| In the memory of every controller | Chosen. "All have arrived" is a fact that any controller can establish, so the first answer counts |

A process that holds all the volumes needs no controller. The price of the choice is one idle thread for each controller in
each client process, and that hosts behind a load balancer may never meet. Those threads have their own connections, so the
first barrier pays for the TLS handshake, and the pause does not.

## Whole or absent

The barrier's state is lost with a controller, so it decides nothing. Each holder reports whether it released its
completions after the passage or after its timeout, and etcd has the group only if all report the first.

- **Only one lease takes part.** A later holder cannot know whether its predecessor queued a marker and then timed out, and
  members keep the first marker. Once the release is recorded, any later holder may finish the snapshot as usual.
- **A detach without a marker passes the part on.** Otherwise a group of detached volumes would fail whenever the leader was
  just releasing its lease for the previous snapshot.
- **All members stay pending until one transaction completes them.** Every existing guard for a pending snapshot (clone,
  attach, rollback, timeout) then covers groups. It costs one commit more than completing each member with its report.
- **A group has no record.** It exists while all snapshots with its identifier do. A restore corrects one volume at a time,
  and may find any subset deleted, so a record would have needed a repair step of its own.

Deleting one member ends the group. Refusing that would break scripts that delete a volume with its snapshots, and a group
that shrinks would later roll back a database without its log. Names are not unique in a tenant, because two databases
both want a group called `nightly`.

A side effect: the deletion of a pending snapshot did not reissue its grants, so its holder heard of it only by chance. A
holder at a barrier would have polled for ever.

## Checks

The simulator's histories now share one clock, and a group must be explained by one power loss of all hosts. A write counts as
done at its acknowledgment or at the first read that returns it, which also made the check of single snapshots stricter.

| Mutation | Detected by |
|---|---|
| Nothing is withheld | Seed 148 |
| Only writes are withheld | Seed 734, through the stricter check |
| A holder releases without waiting for the others' markers | Seed 364 |
| A timeout counts as a release; the barrier precedes the takeover; a restore keeps a pending group | A scripted schedule each |

Of 2,000 seeds, 181 check a complete group and 222 have a failed one.

PostgreSQL recovered from 100 of 100 groups in each of two runs, before and after the change of the transport. It recovered from
26 and 25 of 30 pairs of separate snapshots. The other pairs lacked their checkpoint record, or failed `pg_amcheck`, which is worse because
that database starts.

At 3dfc4e2c, on a busy machine with a load of about 75 on 32 CPUs, it again recovered from 100 of 100 groups. It recovered from 10 of 10 separate pairs in that
run, and from 23 of 30 in a second one.

The first long fault run ended in a drain that waited for six orphans, after two restores without logs. Their size and count
fit the reader of a group's snapshot, which the new workload detaches just before a restore. That case is documented, so the
workload now waits until the nodes have deleted its readers. The same seed then passed 92 faults, with 44 complete
and 4 failed groups.

## The pause

`bench/snapshots` takes 50 groups in a row, with 1,000 writes a second to each volume. The guest was busy with compilers, and
no run had pinned threads. Each cell has the median and the maximum in ms: first of the longest pause of each group, and then
of the longest write beside each `create-group`, and beside each read-only `show-group`, which is a third to two thirds as long.

| CPUs | 2 volumes, 2 agents | 32 volumes, 1 agent | 32 volumes, 2 agents |
|---|---|---|---|
| 4 reserved | 1.1, 2.2; 3.2, 9.1; 2.7, 6.5 | 0.28, 0.99; 15, 32; 10, 25 | 2.5, **17**; 24, 50; 14, 31 |
| 7 reserved | 0.97, 3.1; 2.3, 11; 2.0, 6.5 | 0.27, 1.7; 10, 27; 7.3, 18 | 1.2, **15**; 16, 34; 9.6, 24 |
| 7 shared, real-time priority | 0.99, 1.8; 0.85, 2.1; 0.54, 2.1 | 0.23, 0.58; 9.0, 88; 1.7, 88 | 1.2, 4.3; 13, 55; 6.3, 57 |
| 24 shared, real-time priority | | 0.23, 0.38; 9.9, 57; 2.1, 44 | 0.85, 1.6; 2.4, 20; 0.85, 20 |
| The same, with 2 cores in the agent | | 0.25, 0.45; 3.6, 42; 0.88, 42 | |

The pause is a fifth of a millisecond inside one process, and about one across processes. Its maxima of 15 and 17 ms vanish with
real-time priority, so they are probably waits for a CPU.

The longest write with 32 volumes is not the pause. One agent core was 98% busy with that load, so it recovers slowly from any
delay, and a second core or agent lowers the median from 9.9 to 3.6 or 2.4 ms. The maxima of 20 to 88 ms also occur beside the
read-only command, and their cause was not found at first. Candidates are stalls of the guest, the growth of `ram` media, and the
checkpoints that 32 volumes start after every fourth snapshot. A run with pinned threads on a quiet machine would separate them.

## The longest writes

Pinned on a quiet machine, writes still waited 56 to 112 ms beside `show-group`, and 7.5 to 12.6 ms beside `create-group`. The command was
innocent. Listing each stall with its time and its volumes, beside a profile of all CPUs, showed three causes:

| Stall | Cause | Evidence |
|---|---|---|
| 30 to 170 ms, always at the last `show-group` | The benchmark stopped fio right after that command. Its first threads then write their logs on its one CPU, while the others still time a write | With 0.5 s more of load, the stall moved 0.5 s past the last command in all four runs |
| 12 to 38 ms, in all 32 volumes | The stores wait to grow. The snapshots keep 256 MB a second, and the guest's first touch of that memory takes about 3 s a GiB, on the CPUs of the control plane | In five of five profiled stalls, `keel-grow` was zeroing pages on all those CPUs while shards and agents mostly polled. They are gone with `--grown-stores` |
| 54 ms, once every 1,004 ms | Only under `chrt`: the kernel gives starved ordinary threads 50 ms a second | Its period, and that it is independent of the commands |

With grown stores, the longest write beside 50 groups of 32 volumes on one agent took 5.3 ms, and 4.6 ms beside `show-group`. In two runs with two agents,
every write above 8 ms belonged to the third kind; one of those took 195 ms. Larger headroom would not remove the second kind, because
the growth is bound by its throughput. Block devices do not grow. One pinned run on a quiet machine, with grown stores and two agents, confirmed that: 8.7 ms beside `create-group`, and 7.7 ms beside `show-group`.
