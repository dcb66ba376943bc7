# A released host kept writing after a rollback

Scripts: released_host_writes_after_rollback, rollback_does_not_fence_released_holder,
rollback_after_timed_out_attach_keeps_holder. Found by models that tested attachments, snapshots and access control.

## How it showed

A host reached the nodes but no controller. The operator released it, rolled the volume back, and attached it
elsewhere. The old host's writes were acknowledged for 0.9 s more, and without limit while one member's node was down.
They were in no volume. A forced attach that timed out before its takeover had the same effect as the release.

## Cause

Only the promises of a later lease on the same members fence a holder. A rollback gives the volume new members, and it
ignored `is_takeover`, which says that nobody has fenced the previous holder. The predecessor got a repair lease only by
accident, because a release marked its stripes as not clean, and only with all three members up.

## Fix

`LeaseRecord::needs_fencing` is true while `is_takeover` is set and no client has the lease. That is repair work as soon
as two members of every stripe are live, and a rollback answers `busy` until the repair's engine reports that its wait
has ended. The rollback also ends the predecessor's attachment: one that a restore had left without a holder's name
could otherwise resume there.

A volume whose stripes have all lost two members is exempt. It serves nobody, and a restore leaves such a volume if it
replays a rollback whose members were never created.

Copying `is_takeover` to the successor was not tried: its attach would wait, but promise nothing on the old members.

## Deletion is different

After a release and a deletion, the old host's writes were acknowledged for 0.5 s after another host had attached a new
volume of the same name. That stays. The writes go to a volume whose contents the operator has discarded, and the two
volumes share nothing. Waiting would make a volume with two nodes down impossible to delete.

## Cost

A rollback after a release, a salvage or a restore waits about 4 s, and longer if all repair leases are in use. If only
some stripes have lost two members, it is refused until a salvage; a clone still works.

## Tests

`RollbackTest.WaitsUntilARepairLeaseHasFencedAReleasedHolder`, `SuspendedAttachmentDoesNotResumeOnThePredecessor` and
`VolumeWithoutMembersNeedsNoFencing`. The simulator's rollbacks now release the holder in three of ten cases, and any
write to a predecessor that is submitted after the rollback must have no effect. The mutation is
`rollback_before_fencing`.
