# Known damage was forgotten, and was not repaired in clones

This closes what three earlier fixes had left: [reports to ancestors only](snapshot-read-leaves-corruption.md),
[a list of 64 members](corrupt-member-list-hides-damage.md), and [five unreported cases](rebuild-hides-lost-blocks.md#what-remains).

## Cause

Four lists held the damage: a member's 4,096 blocks, its lost ranges, the store's saved list, and the heartbeat. Three dropped entries at their limit,
and each was a copy of the previous one, with its own races. Reading them showed two more cases:

- A member with over 4,096 corrupt blocks was clean once those were repaired, although the scrubber had seen the others.
- A successful read of an overwritten block erased its entry, although a snapshot still had the corrupt version.

## Fix

`DamageTable` has two sets of block ranges for each member, which mean "may be damaged in any layer". It is the only source of the reply flag, the heartbeat and the saved list.
**At a limit it loses precision instead of entries, and only a repair's check removes a block.** A superset is safe, because the repair reads each block before it replaces it.
The 4,096 entries remain only as the identifiers by which a holder knows that a failure is final.

| Case | Now | Test |
|---|---|---|
| Clones keep the block | New damage, also the scrubber's and a discarded page, is reported for each replica whose write of that sequence may have the same writer (`FamilyTree`). A sync that imports from a relative inherits its ranges | `SnapshotScheduleTest.*AlsoRepairsItsClone`, `SharedDamageTest` |
| Over 64 corrupt members | A node lists 16,384. Beyond that it names the lowest omitted identifier, and all members from there on count as corrupt | `RepairTest.MemberThat*IsInspected` |
| Over 4,096 blocks | The smallest gaps between ranges are closed | `KnownDamageTest.RepairCoversAll*` |
| The saved list is full | The same, down to one range of each kind for a member | `KnownDamageTest.RestartWithAFullList*`, `DamageTableTest` |
| A crash after a fork | The store reports each fork, also a replayed one, and the clone inherits its parent's ranges | `LostBlockReportTest.CrashDirectlyAfterTheFork*` |
| A survey replaces the list | The list comes from the table, not from the survey | `KnownDamageTest.SurveyThatHasPassed*` |
| A loss in a layer that a repair has checked | A check removes nothing if the member has had a report since its start | `LostBlockReportTest.LossInALayer*` |
| An earlier release stored the loss | `may_have_lost_blocks` is now stored as 2. A layer with 1 reports its whole stripe, until a checkpoint has rewritten its member | `ReleasedDamageTest` |

The mutations are in `known_damage.toml`.

## Why reporting all clones no longer hangs the shard

The first attempt hung it for 90 s, because each repair read the slow bad sector for each source and layer. The fault was in the store, which knew that the sector had just failed.
It now reads a block that took over 100 ms to fail only once in 7.5 s, and fails other reads of it at once. Only real reads count toward the 30 s after which an error is final.

A temporary error must not give 100 clones a copy each. So a member copies a block before the error is final only if its own request or scrub failed on it.
That also ends the copies in a parent's snapshots after a temporary error that a backup met.

## A race that a failing test showed

A first cluster test counted the repaired copies and timed out. That led to the reason why a clone can be intact without one: until a checkpoint completes its fork, it reads its parent's repairs.
If that checkpoint began before the repair, the clone gets the corrupt block back (`PendingForkTest`), and a new corrupt member is just what starts a checkpoint.
So a check removes nothing while the fork is pending. No test has produced this timing in a whole shard.

## Measurements

One run each on a saturated machine: three nodes on RAM, detached clones, and bits flipped on one replica, which reads of the parent then find.

| Case | Before | After |
|---|---|---|
| 20 blocks, 100 clones | Clean after 3 s with 40 of 2,040 copies repaired | All repaired, and clean after 8 s |
| 6,000 blocks, 3 clones | Clean with 12,000 of 30,000 copies repaired | All repaired, and clean after 16 s |
| One block of a detached volume beside 101 irreparable volumes, after a restart | Not run | Repaired 3 s later, with a `scrub_interval` of 2 s |
| Simulated: a sector that fails after 1 s, 100 clones | No clone is repaired | All are after 39 s, during 4 s of which the device waits for the sector |

Two first versions of the second run stopped reading early and counted too few copies; reads alternate between the replicas, so they had not found every block.
The first version of the simulated test compared the clocks of two hosts, and measured no waiting at all.

## Options that were not built

| Option | Why not |
|---|---|
| Write the repaired block into the relatives locally | It needs no lease, but does nothing if the finder's repair is impossible and a clone's is not |
| Verify relatives locally, and report only the damaged ones | It would save the leases of clones that overwrote the block, but repeats the repair's check, and they would count as clean meanwhile |
| Let a repair report whatever it finds | Irreparable damage would report an intact relative in each round, and N clones would report each other N² times |
| Report each layer with `may_have_lost_blocks` at every start | The flag is never cleared |
| Rotate a short list in the heartbeat | Omitted members would count as clean in between |

## Cost

- A relative that has overwritten the block is `degraded` until a repair has checked it, and takes a repair lease if it is detached. If a clone's ancestor is in neither the store nor
  a capability that the shard has seen since its start, all replicas of that stripe index count as its relatives.
- Each clone gets its own copy of a repaired block now, instead of when the scrubber reaches it.
- On a bad sector, relatives keep one good copy for 30 s longer than the finder. A slow sector that recovers is noticed up to 7.5 s later, or [2 minutes](slow-bad-sectors-saturate-the-device.md) once its error is final.
- A repair reads the data in the gaps that were closed, within the recovery budget. At first it also read their unwritten blocks, 16 at a time. Seed 38786 with three copies
  closed a gap of terabytes, and an empty witness then kept its stripe degraded for hours. After a batch without data, a repair now lists each layer to find the next block.
- Each request that finds new damage makes two passes over the store's members.
- A node's record grows with its corrupt members, by up to 16,384 identifiers.

## What remains

- A crash within a heartbeat interval and a checkpoint of a read that finds damage still forgets it; for a member's later damage, [a second more](crash-forgets-later-damage.md). Damage that a sync or a checkpoint stores is never forgotten.
- Damage that a repair is the first to find, inside a closed gap, is not reported to relatives. Those that share the rest have had the same gaps closed.
