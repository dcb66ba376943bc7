# Drains, removals and the formatting of a quarantined store ignored orphans

Script: `drain_and_remove_discard_orphans`. Found by a model that tested the restore on the running system.

**Symptom.** After a restore, two nodes held only the orphans of a detached volume. Their drains ended at once and their
removals were accepted, so a later backup could no longer recover the volume.

**Cause.** Orphans belong to no volume, so the count of a store's members omitted them. For the same reason, a quarantined
store with only orphans counted as redundant, and its node formatted it.

**Fix.** A drain, and the removal of a running node, wait for `keel cluster discard-orphans`; see
[the causes of a drain's wait](drain-status-omits-cause.md). A quarantined store with orphans is not formatted.

At first every orphan counted. `restore_drops_pair_of_unreachable_holder` then never became healthy, because its drained node
had a former replica of a restored volume. Such an orphan does not count while its verified stripe has two members
(`RestoreTest.DrainDoesNotWaitForAFormerMemberOfAVerifiedStripe`).

**Cost.** Such a shard stays offline until an operator discards the orphans or formats it, even if two other members of
each orphan's stripe exist. Nothing rebuilds orphans, so formatting would leave them with one copy.

**Tests.** `RestoreTest.DrainAndRemovalWaitForOrphans` and `RestoreTest.QuarantinedStoreWithOrphansIsNotFormatted`.
