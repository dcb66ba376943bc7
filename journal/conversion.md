# Converting between two and three copies

## The problem

A volume kept its copies for life, so the only way to protect an existing one was to copy its data into a new volume. Two of three
members and three of five need not have a member in common: a holder that writes to A and B is invisible to a takeover at C and the
two witnesses.

## Options

| Option | Result |
|---|---|
| Joint views of both layouts, in both directions | The plan in [three-copies.md](three-copies.md). Not built for the addition: it needs two candidates at once, and each write would go to four nodes until the answer |
| The controller adds an empty third replica at once | Safe, but a majority would then need all three old members for as long as the copy takes |
| Add one member at a time (chosen) | Three of {A, B, C, W} include two of {A, B, W}, so no joint view is needed. That layout existed already: five slots, of which one is lost |
| Remove one member at a time | Not built. The stripe would be degraded on purpose, and the repair would have to leave that one lost member alone |
| Remove both in one swap, with a joint rule (chosen) | Until the answer, a quorum or a read confirmation needs two of the three that stay. It is two conditions in the holder |

The addition reuses the candidate, the swap and the replacement of a lost witness, and `Recovery` needed no change for it. The stripe
survives one failure at every step.

The third replica differs from every other in one way. A swapped-in replica has everything up to `delta_base`, because the stripe is not
clean around its swap. This one is added to a clean stripe, whose `delta_base` advances until the answer. It is then like a clone's replica
without its origin: the witness refuses its pull, and it syncs from a replica. So the volume reports two copies until each stripe has been
clean with three, and the swap resets `replicated_snapshot_id`.

## Admission

The request is checked with a trial placement of all stripes, but a stripe books its third copy only with its candidate, and its second
witness a moment after the swap. Booking everything at the request would need a second list of destinations, which every placement would
have to know about. The price is that an accepted conversion can wait for room, as a drain does. The status names that wait.

A quota is stated for two copies, and three count 1.5 times. A separate quota for three copies would have let a tenant with both use 2.5
times its size.

## The restore

A backup may have the wrong layout, in either direction. Only a holder that the restore does not know makes that dangerous.

| Backup | Truth | Handling |
|---|---|---|
| Two | Four members | Nothing. Any two that are chosen have one in common with three of four |
| Two | Five members | A pair would leave three to the holder. Five members in five failure domains therefore make it three copies |
| Three | Two, and the leaving members are deleted | Three of five remain, all of which are needed until the others are rebuilt. If one is lost too, it takes the effect log or a salvage: without the log, that looks like three losses among five |
| Three | Two, and both leaving members still exist | The next takeover needs four promises; see below |

## Four faults of the first version

A model that reviewed it listed them. Each now has a test in `conversion_test.cc`.

**A split brain after a restore without logs.** The holder has the answer, but no view since, and reaches no controller. All five members exist
and have the same view, so the restore finds three copies. A new holder then served with A, C and the second witness, and the old one with B and
the first witness. The test showed both writing.

| Option | Result |
|---|---|
| Choose only three members (the first version, if it knew of the conversion) | Safe only if they are the three replicas, and a ranking by views may pick a witness |
| Always choose the three replicas | Safe, but a degraded stripe loses the witnesses that have its latest writes, and each stripe leaves two orphans |
| A bit in the view identifiers of a holder that has asked for the swap | A later lease overwrites it with its promises |
| The next takeover needs four promises (chosen) | One member is no quorum in either layout. It is the rule after a power loss, except that silence never ends the wait |

**The last good replica was removed.** An idle holder asked for the swap without contacting anyone, so two replicas that had died in the
5 s before the command stayed. My first guess was a check in the swap's transaction, but the leader already cancels a removal once it knows
of a failure; the gap was what nobody knew yet. Now the leaving replica first leaves the view, as every replaced member does, which both other
replicas must accept. That also closed a case that no list had: with the leaving witness deleted and the replica not yet, a restore saw three
equally current replicas, and could pair the leaving one with one that stays. Failures between that view and the swap remain possible, so the replica is kept
until the stripe has served without it, and a salvage can use it.

**Two lost replicas or witnesses in five failure domains.** The removal waited for a rebuild, which had no domain. A lost member may now
stay if its replacement lacks capacity. A rebuild still goes first where it can, because the removal takes away a live member.

**A replica and the witness down before the second witness exists.** [The replacement of a witness](witness-replacement.md) was written for
"one replica of two copies". Its argument holds for any set that is one short of a majority and has a current replica, so a stripe with three copies now
also continues with two members.

## Checks

`keel_simulator --copies converting` changes volumes back and forth under all faults. Its first run crashed on every third seed:
`replaced_slot` is zero without a candidate, and a removal is the first swap that has none. Of the next 22,000 seeds, with 44,000
converted stripes, one failed. A clone had been made while its parent's second witness was missing, no store could take the clone's, and its
copy of the missing member was not marked as lost. After a power loss, its takeover waited ten minutes for a member that never existed.

The mutations of `conversion.toml` break the rules above. Four escaped at first, because the scripted tests cut the holder off from the
controller only after the answer had left. `model.toml` adds the executable model's mutations that were missing. If any grant
counts as the answer to a swap, 3,000 seeds pass, because a holder that serves asks again in the same step. A schedule that delivers the grant
while the view is broken detects it.

On a real cluster under a machine load of about 80, an attached volume with 512 MiB took 3.1 s to get its third copy and 0.6 s to lose it. The
longest write took 8.7 ms.
