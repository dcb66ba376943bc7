# A restore fenced a running host that was in standby

Found by the simulator, whose checker then allowed it. It has no script.

## How it showed

A migration's destination fetches the lease when its QEMU starts, while the guest still runs on the source. A restore at
that time fenced the source, and the guest's I/O failed.

## Cause

The members' promises name one attachment, and cannot tell a handover from a forced attach. The restore therefore dropped
every standby.

## Fix

Two sources know the pair: the backup, and the holder's grants, which now name the standby. The restore keeps the standby
that either names, as long as the attachment on the members is one of the two. If the lease has moved since the backup,
the two change places and keep their roles.

Trusting that alone would lose data. Since the backup, the source may have fenced a silent destination that has writes in
flight, which would repeat them after the source's own. So the standby counts only once it reports that it is in standby,
or its agent restarts. In any other state it is fenced as before.

The [effect log now has both attachments](restore-detaches-volume-of-silent-host.md), which covers a backup from before
the migration with a holder that makes no claim. The standby could have claimed with its last grants instead, but those
may have settings and members that are long out of date.

Without logs, a source in standby now claims only its role. Its last grants name the attachment to which it has handed the lease, and
the verification keeps it if that is the one on the members; any other has fenced it. A standby that has never had the lease
must be newer than that attachment. Its grants must be newer than the backup and the logs, which could have its release.

Accepting such a report after the restore was rejected. `keel host release` cannot end a standby that no record names, so
a released host could come back and write. For that reason, a restore without logs still fences a standby that reaches no
controller until `finish-restore`, or whose attach the claiming holder had not heard of. The expected failure is
`MigrationTest.RestoreWithoutLogsKeepsASourceInStandbyThatNoRecordNames`.

A first version put the role in every report. It failed the tests whose backup lacks the host's assignment, which only signed
grants can prove. A second version also kept destinations. The simulator's seeds 6579 and 6011738 then hung: the source was dead,
the restore had lost its release, and a destination never takes the lease by force. A destination that no record names is
therefore fenced.

## Tests

`AttachmentTest.RestoreKeepsASourceThatADelayedStandbyRequestPutInStandby`,
`MigrationTest.RestoreKeepsBothHostsIfNeitherClaimsAndTheLeaseHasMovedSinceTheBackup` and
`RestoreDoesNotReviveADestinationThatTheSourceHasFenced`. The last case is
`RestoreKeepsASourceInStandbyThatNeitherTheBackupNorAClaimNames`, and those without logs are
`MigrationTest.RestoreWithoutLogs*`.

## Bugs of the fix

A model that tested this change found two.

`release_after_restore_misses_standby`: a standby that was silent through a restore had no name in the record, so
`keel host release` did not find it. When its host continued, it took the lease and overwrote the holder's write. The
record now keeps the name, and a release ends that standby too. A timeout was the alternative, and would have fenced a
guest whose host was only slow. The test is `MigrationTest.ReleaseAfterARestoreEndsASilentStandby`.

`restore_revives_ended_migration`: with a backup from during a migration, a volume that both hosts had since detached
showed as attached. The logged detaches fix that too.
