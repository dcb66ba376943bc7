# A lease was mistaken for an attachment

Scripts: delete_attached_volume_during_repair, delete_accepts_attached_volume_after_repair, suspended_volume_unprotected,
released_host_reattaches, released_host_hangs, rollback_refused_after_restore. Found by models that tested the
controller, the operator's procedures, migration and the restore.

## How it showed

| Trigger | Result |
|---|---|
| A host is silent for 30 s while its volume needs a repair | The volume showed no holder, could be deleted, and was attached elsewhere without `--force` |
| A released host boots again | It took its volumes back |
| A released host without a controller writes after the next repair lease has begun | The write waited without limit, instead of failing |
| A volume is detached after the backup, and the backup is restored | Its rollback was refused as attached, and no detach helped |

## Cause

Attachments that outlive their leases came later than the checks. The deletion, the attach, the status and the agent
still asked who had the lease. In the other direction, a release ended the attachment but kept its `attach_epoch`, which
a restarted agent could name, and which the next repair's views carried. A restore kept the backup's `former_holder`.

## Fix

- All those checks use `get_attachment_holder` or `is_active_attachment`.
- A release takes a new epoch as the attachment's name, as a salvage did. Both call `revoke_attachment`. Leaving the
  epoch out of the repair's grants would not do: the engine would take the repair for an attachment.
- A restore forgets the holder of a volume that nobody has claimed. It keeps the attachment, because the host may only be
  down, and no longer reopens one that the backup has as ended.

## Later fixes

Forgetting that holder was [a bug of its own](restore-detaches-volume-of-silent-host.md), and is fixed.

A host that a repair had already suspended sent nothing to the shards. If it was released after that, its requests waited
until it reached a controller. It now opens one stripe's channels every 5 s, and the replies have the members' promises. Starting
a takeover with the old lease would have found the same, but could reuse that lease's views.

## Cost

A release uses one of a volume's lease epochs. A volume of a dead host needs `--force` or a release even if it has been
repaired since, as the manual always said.

## Tests

`AttachmentsTest.VolumeStaysAttachedAfterARepairHasTakenItsLease`, `RestartResumesNeitherAReleasedNorADetachedAttachment`
and `RepairAfterAReleaseDoesNotNameTheReleasedAttachment`, and `test_volume_detached_after_the_backup_is_rolled_back`.
The suspended host is in
`AttachmentTest.ReleaseFailsTheRequestsOfASuspendedHolderThatReachesNoController`.
