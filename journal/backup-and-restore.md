# Restoring a control plane that is older than its nodes

**Problem.** etcd has the only durable copy of the volume keys, so it needs a backup, and every backup is out of
date. Writing old records back does this, by the rules that keep a normal cluster safe:

| Since the backup | Result of a plain restore |
|---|---|
| A volume or a member was created | The next member list omits it, so its node deletes it |
| A member was replaced, or a volume deleted | The list names it, so its node creates it *empty, under its old id*. Two such members are a quorum that reads zeros |
| A volume was attached | The next lease repeats an epoch, and so repeats sequences |
| A snapshot was taken | The next one repeats its id, and a retention deletes it |
| etcd's revision rose | Nodes ignore lists, and holders ignore grants, until it has caught up |
| A token was revoked | It works again |

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Refuse each node that is ahead of the database, as before | Safe from deletion, but after one move the backup is useless, and epochs still repeat |
| Derive keys from the cluster key, and rebuild everything from the nodes | Needs no backup, but names, tenants and rates are lost, and deleting a record no longer erases a key |
| Stop all holders, and take members and epochs from the nodes | One mechanism, but the loss of etcd, which interrupts no I/O, would be repaired by an outage of every volume. It also discards the keys that only holders still have |
| Holders claim their leases; the nodes decide for the other volumes (chosen) | No I/O stops, and attached volumes that are newer than the backup come back. A grant is signed, so a claim cannot invent members or rates |

## Counters

| Counter | Next value | Rejected |
|---|---|---|
| Revision, membership version | The time in microseconds, added to etcd's revisions | etcd 3.4 cannot raise its revision. The backup's plus a constant repeats when one backup is restored twice |
| Lease epoch, snapshot id | The highest on any member or claim, plus 16,384, plus a random number up to as much | Plus one: a lease that was granted and has reached no member left no trace. The time: an epoch has 22 bits |

So an epoch repeats only after 16,384 attaches in a row that reached no member. A volume survives about 170 restores.

## Choosing members without a holder

The nodes may have more than three members of a stripe: a candidate, or a former member whose node missed its deletion.
They may also have fewer. The first idea was to keep the backup's members wherever they still exist. That is wrong when a
former replica exists beside a stale witness: the two are a quorum without the last writes.

The member with the highest accepted view has every acknowledged write, and any honest replica is safe beside it. So the rule
is that *every quorum must contain a current member*. Three members are kept only if two are current. Otherwise the third is
recorded as lost and rebuilt, on a store that does not exist, so that no list creates it. Nothing unchosen is deleted.

The controller cannot know whether a node that joined after the backup is missing. That is why an operator confirms.

Each reported member is one etcd key. One key for each store would exceed etcd's 1.5 MiB, and would need a second pass to remove
the chosen members; with a key each, they go in the volume's own transaction.

## What the simulator found

About one run in eight ends with a restore of the backup from before its faults, while the cluster is still recovering.
With that in nearly every run, 21,161 restores pass after these fixes.

| Finding | Fix |
|---|---|
| A claim named a new store before its node had reported. The node was then refused as using another's store | Such an entry counts as unknown |
| The claimed membership version plus one equalled a version that the lost database had issued. The holder kept a swap whose candidate was gone, and crashed | Versions restart at the revision base |
| A new witness was created only after its store's inventory, joined the pair, and was then declared missing | A claimed member is missing only if its store has applied a list at least as recent as the grant. An earlier attempt kept it as an orphan, which saved the data and left the stripe unavailable |
| A volume whose nodes had not yet created its members looked deleted. `bench/operations restore` had shown that too | The same rule, with the backup's revision |
| Of a new clone's two empty replicas, the one that could not fork its snapshot was chosen | A tie goes to the one beside the parent's best replica |
| In seed 53,921 that tie went to an empty candidate, whose parent had been rebuilt after the snapshot's deletion | A replica that its store has yet to create counts as having the clone's origin |
| The lost database had applied a swap without answering. The restore dropped the candidate, which was by then the member, and one lost disk made the stripe unavailable | A claim keeps a candidate whose swap was requested, and it is swapped in if it exists |
| A disk that was rolled back just before the restore was accepted, because its newer generation was lost with etcd. Once in 20,000 restores, a holder in mid-takeover paired it with a stale replica and **read old data** | A restarted node serves only after the verification, and a claim from a holder that is still attaching saves the key but ends the lease. The store then stays in use as a stale member, so the simulator expects its replacement only if it fell back to before the backup |
| With a rollback just before many restores, 1 seed in 20,000 left a stripe unavailable. The store reported its members and was refused afterwards. Its replica was still preferred to the intact witness | Among members that are equally current, one whose store still exists comes first |
| In seed 517,327 the holder died too, and the rolled-back replica lacked only writes in the other's tail. It counted as current, formed a quorum with the witness, and **lost an acknowledged write** | The third member is kept only if both others end at the same sequence. After a holder's crash in mid-write, a restore therefore rebuilds that stripe's witness |
| A current replica whose store had been refused was chosen as the second member, and no third was kept. The stripe stayed unavailable | A member whose store still exists comes first, even if it is stale |
| In seed 191,170 the *first* member's store had been refused, and the candidate of an unfinished move made the third ambiguous. One member was left | The first member needs a store too, unless no other has all settled writes. Dropping such members altogether was rejected: the disk may only be unmounted, and may have the only copy |
| In seed 214,562 at 092db79, a holder began to detach before its takeover. Its claim counted as a serving holder's, and kept a rolled-back witness, which **read old data** with the stale replica | Only the claim of an attached holder continues its lease |
| In seed 160,428 a new witness was swapped in as soon as its channel had opened. Its creation was not yet durable, and its node was killed. The member list would have created it again, but the backup did not name it, so one lost disk left one member | The holder requests the swap only once the witness has confirmed a promise. The first guess, two lost disks and so a case for a salvage, was wrong: the first loss had been repaired |
| In seed 275,352 at bd3fca2, a forced attach reached two members, its holder died, and one of the two was rolled back. The old holder claimed its lease, and learned of its end only after that member had begun to serve. It **read old data** | A holder is suspended during the restore, as soon as any inventory has a promise of a later lease |
| With a restore in every run, 2 of 30,000 revived a volume that a rollback had deleted *before* the backup. A former holder had not heard of its end, claimed it, and got a new lease | The restore records the backup's revision, and ignores a claim of an unknown volume whose grant is no newer |
| In seed 16,303 at f75ef1d, a holder that was attaching at its claim took over and wrote after the inventories, 2 ms before it was suspended. A former witness looked as current as its own, was chosen, and **acknowledged writes were lost** | The members come from the latest claim, even if its lease ends. Otherwise a tie goes to the highest promise |
| In seed 9,384 at bd3fca2, the checker compared the replicas 1 ms after an idle holder's report, before that holder had reopened a rolled-back member | The run waits 5 s after a restore with a lost disk. The comparison is unchanged. Continued at fe8776c, that seed marks the member as lost 5 ms later, and has replaced it after 0.3 s. A schedule shows the same without any request |

A directed test on real processes found what the simulator had missed: an acknowledged snapshot was **deleted** if its marker was still in
the tail of the surviving replica, because inventories listed only settled snapshots. They now list markers too, and one counts if a takeover
must keep it.

Reusing epochs fails by seed 27, and keeping the backup's members by seed 348. Keeping *any* third member survived 4,000 seeds,
because it needs a former member and a lost one at once; `EveryQuorumHasTheOnlyCurrentMember` covers it.

## Limits

- A holder that reaches nodes but no controller during the whole restore is not part of the choice. If its stripe has a fourth member
  in use, it may keep a pair of its own. The procedure says to stop it.
- Nodes store no sizes. The first version left a detached volume at the backup's size, to be resized again, but that silently truncated
  its newer snapshots. Growth is now replayed from the audit logs. A size stored with each member and snapshot would not depend on them.
- Every detached volume is leased once afterwards, to confirm that it is clean.
- Tokens rely on the audit logs. Creations are not replayed: with one log missing, that could revive a revoked token.
- The replay and the agent first went by names. A resize of a deleted volume then grew its namesake, and the agent lost an attachment
  that the restore had renamed. A name is now resolved once, and the audit log has the volume's ID.
