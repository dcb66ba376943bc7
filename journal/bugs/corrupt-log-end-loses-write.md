# A takeover trusted a restarted member

Scripts: `corrupt_log_end_loses_write`, `corrupt_log_end_diverges_replicas` and `stale_disk_image_loses_writes`, found
by a model that tested the store.

## How it showed

All machines lost power directly after an acknowledged write. One replica came back without it, through one flipped bit
in its last log block or from a recent disk image. The other replica started 3 s later. Reads returned the old data, and
the intact replica then discarded its copy. With one more write in flight, the replicas differed for good in a stripe
that counted as clean.

## Cause

A damaged end of the log looks exactly like a torn write, and an image like an earlier crash. The takeover went on with
the promises of that replica and the witness, 200 ms after the second.

## Fix

A member is *unconfirmed* from the opening of its store until it accepts a view, or until a holder that has had a view
has checked it against what it had reported, and says so in a renewal. The flag is in memory only, so no format changes.
A takeover with two promises needs both to be confirmed, unless the controller has the final progress of the last
holder. Otherwise it reports the member that it waits for, the status says so, and the leader abandons that member when
it counts as lost.

Three details keep a single failure free of that wait:

- An idle holder has closed its channels, so it would never confirm a restarted member. Its grant now changes when a
  store is opened again. Without that, a node's restart followed weeks later by the loss of a machine with both a
  holder and a node would have blocked I/O for 10 minutes.
- Whether the recorded progress is final is a flag of its own. "The lease was released" is nearly the same, but a holder
  can be released with its promises and without an accepted view, and then knows no progress.
- A witness of a degraded stripe now reports its tail as progress too. Before, only what it had flushed counted.

If the absent member is given up and the restarted one *had* lost writes, two members have failed and those writes are
gone. The abandonment records where the adopted history ended. A member that returns with settled writes in that gap is
never used again, also by later holders, so the replicas cannot differ.

| Option | Verdict |
|---|---|
| The store reports a discarded log group | Misses a disk image, and a bit that flips in the magic |
| Every takeover waits for all three | Any node failure would block attaches for 10 minutes |
| The controller's record of restarts, instead of a flag on the member | It does not know whether the holder saw the member afterwards |
| Mark every abandoned member as lost | Simpler, but an intact replica that returns after 11 minutes could no longer serve or be salvaged |
| Merge a returning member's extra writes | The tenant has continued from the older state, so they would tear its data |

`Holder::stop` also overwrote the progress with a delayed report after a bypass, so such a detach reported none.

A wrong guess: the simulator's new fault first found nothing in 600 seeds with the fix reverted. It wrote through the
random workload, which ignores bursts once the faults have stopped. With checked writes, 20 of 983 seeds fail.

A model that tested this change found `takeover_waits_for_partitioned_member`: if the third node is up and only the
holder cannot reach it, the wait has no limit, and the status said to start a node that it did not name. The wait stays,
because that member is intact and a timeout would be a guess. The status now names the node, and the network as the
cause.

## Cost

After a power loss from which one node does not return, the attached volumes with a member on it wait for
`replacement_timeout` (10 minutes), or for `keel node remove`. Each restart of a node reissues the grants of its stripes,
and their idle holders reconnect for 30 s. Replies with a member's status have 8 more bytes.

## Tests

`RestartedMemberTest`, the simulator's `lose_power_and_last_writes`, and the mutations of `restarted_members.toml`.

Two checks assumed the old behavior. Three tests of `BypassScheduleTest` now remove the dead node before the takeover.
The simulator's check of service without one node allows for `replacement_timeout`, but only while a takeover reports
that it waits. A new check crashes a node and all holders of a recovered cluster at once, and allows no such wait.
