# A restore detached the volume of a host that was down

Found by models that tested the restore. `restore_revives_ended_migration` has the same cause, and so have a standby
that was fenced, and a `keel host release` that skipped unclaimed volumes.

**Symptom.** A host was down during a restore. Its volume then had no holder, so a tenant could delete it, or attach it
elsewhere without `--force`. In the other direction, a backup from during a migration brought back two attachments that
had ended.

**Cause.** Attaches, handovers and detaches were no effects. For a volume without a claim, the restore could not tell a
host that was down from one that had detached, and it guessed.

**Fix.** A volume's effect has its holder and its standby, so the restore knows. Where the logs are incomplete, it keeps
the backup's holder. An attachment that only the members know gets the holder `unknown-after-restore`, which one release
ends for all such volumes. Logs of earlier releases have the epoch of each detach, which the restore compares with the
members' promises.

A claim whose grants are older than the last effect no longer replaces the logged standby or rates.

| Option | Result |
|---|---|
| Keep the backup's holder, and log nothing | Every volume that was detached since needs `--force`, and a release would end the host's other attachments too |
| Let the members record a detach | It needs a new store format, and a write to members that may be down |
| Log every lease | Repairs and resumptions do not change who is attached, and come in thousands after a failure |

**A bug that this would have spread.** The verification trusts a replica that a salvage may have discarded if the record
had it under the newest lease. A replayed effect raised the record's epoch, but left the backup's members. A salvage,
an attach and then a resize were enough before; now the attach alone would be. The record keeps both epochs until its
verification.

**A wrong guess.** `is_given_up` does not survive from an old backup, because the verification builds each member anew.

**Cost.** An attach and a detach wait for one `fsync` of the effect log, which concurrent requests share. An attach whose
reply was lost together with etcd now counts, so its retry needs `--force`.

**What remains.** Without the effect log, a standby that no backup or claim names is fenced: the members cannot tell a
handover from a forced attach. The expected failure is `MigrationTest.RestoreWithoutLogsKeepsASourceInStandbyThatNoRecordNames`.

**Tests.** `RestoreTest.VolumeOfAHostThatIsDownStaysAttached`, `RestoreTest.Logged*`,
`AttachmentThatOnlyMembersKnowLastsUntilItsRelease`, `MemberThatTheBackupHasGivenUpIsExpectedAgain`, `MigrationTest.Restore*`,
and `test_only_the_volume_of_a_host_that_is_down_stays_attached`. After a restore with logs, the simulator excuses no
fenced attachment. Without logs, it excuses only a standby of a migration that the scenario has started.
