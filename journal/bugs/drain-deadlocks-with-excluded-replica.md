# A drain and the move of an excluded replica waited for each other

Script: `drain_deadlocks_with_excluded_replica`. Found by a model that tested repairs on the running system.

**Symptom.** One replica was excluded, because its device was slow or its store full. A drain of the other replica never
ended, and the stripe stayed degraded. Draining the bad node too did not help.

**Cause.** A holder replaces a member only if the pair is clean or excludes that very member, and it cannot resync such a
replica. The planner ignored the exclusion. The drain's candidate kept the replica from being moved, a drain cancelled a
move that had started, and of two drains the lower slot always won.

**Fix.** The replacement of an excluded replica goes before everything but a loss. A replica in a full store is moved even
if the stripe has another candidate or destination, and so is one on a slow device if another member has to leave. The
other candidate is cancelled only once that move has a destination.

**A second mistake.** A move gave up a destination on which a candidate of the volume had stalled, and the move of a full
replica could choose that store again at once, in an endless series of transactions. The stalled drain makes that likely.
Such a move now prefers other stores, uses that one as the last choice, and is planned again if it stalls itself.

**A third mistake.** With these fixes, the script's variant with a full store still failed. The full replica moved, and the
drain's candidate was then placed on the store that it had left. Placement looked only at bookings, which say nothing if
space is overcommitted or other files fill the file system. The candidate never stalled, because it kept pulling a few
blocks. Replacements and moves now need the free space for the replica, and a candidate or a destination on a store that
has filled up is cancelled. A volume that shares blocks needs only some free space, because the target may have the rest.

**Rejected.** Moving the excluded replica whenever a drain has stalled. A long resync looks the same.

**Cost.** The drain's copy starts again. A replica that only its holder finds slow, such as behind a bad link, is not
moved; the status reports the stalled repair, and a drain of that node now goes first.

**Tests.** `ExcludedReplicaTest`, for a drained replica and a drained witness, and `FullTargetTest`.
