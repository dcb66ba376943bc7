# A detach just after a restore fenced a migration's destination

Script: detach_after_restore_fences_destination. Found by a model that tested the fixes of the restore.

After a restore, a standby counts only once it has reported that it is in standby, because a former holder could have
writes in flight. If the source detached or was released before that report, the attachment ended without a successor,
and the report was then refused. A source that repeats its detach during the restore is likely to hit those 0.3 s.

The report now counts also then, and gets the lease. A rollback, a deletion, another attach, and a restore that finds the
attachment ended remove the unconfirmed standby. Giving it the lease at the detach was rejected, since it may be such a
former holder. Refusing the detach was rejected, since it may be gone. The fix has no cost.

The test is `AttachmentsTest.RestoredStandbyGetsTheLeaseOfASourceThatWasReleasedBeforeItsReport`.

The same tester found that such a standby [could not detach](restored-standby-cannot-detach.md).
