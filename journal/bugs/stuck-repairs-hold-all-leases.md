# Repairs that could not progress blocked the others

Scripts: stuck_repairs_hold_all_leases, revived_volume_blocks_rebuilds. Found by a model that tested repairs, and by the
simulator.

## How it showed

70 detached volumes with a member on a hung disk took all 64 repair leases, and unrelated volumes kept one copy. A
volume that a restore had revived from two incomplete members kept a candidate for ever, and with it one of its source's
copy slots. A candidate behind a filtered port was never moved.

## Cause

A lease ended only when its volume had no work, and a candidate only when a store was silent. Nothing measured progress,
and volumes were served in the order of their identifiers.

## Fix

`StallTracker` follows how much each store has pulled and sent, which heartbeats already report. A repair whose stores
show nothing for 20 s gives up its lease or its candidate, and its volume goes behind all others. Among the rest, a loss
goes before a resync. The next candidate avoids the stores of the stalled ones.

The counters are for whole stores, so a stalled copy goes unnoticed while others run on the same stores. It blocks
nothing for good then. A counter for each member would have changed the holder's report, and so written to etcd, for as
long as a copy runs.

One short timeout for all cases was the first design. But giving up discards a partial copy and restarts the holder's own
timers, such as the one for an unreadable block, so that repair would never end. The 20 s therefore apply only if nothing
was copied, or if a volume that has never stalled waits. Otherwise the timeout is `replacement_timeout`, and doubles.

## Cost

While others wait, a copy that is interrupted for 20 s between two live stores starts again. A new leader starts all
timeouts again.

## Two later fixes

The status did not say that a repair had stalled, because only the leader followed the counters. Every controller's cache now
records when they last changed. The status names a repair that could have copied for 20 s and has not, counted from the last
return of one of its stores. Without that, every node's return after a long absence would have looked like a stall.

A candidate must wait while another replica of its stripe is resynced, but only its own store's pulls counted as progress. It was
cancelled after 20 s, and its store avoided. The stale replica's pulls now count too.

## Tests

`StalledRepairsTest`, apart from its last two tests.
