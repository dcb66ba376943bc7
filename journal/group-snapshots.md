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
