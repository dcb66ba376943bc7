# A standby that detached during a restore stayed recorded

Found by a model that tested the fixes of the restore. It has no script.

**Symptom.** During a restore, `keel volume detach` ends the export, and asks to be repeated. On a migration's standby, the
repetition answered that the volume was not attached, while `keel volume unassign` refused because it was.

**Cause.** A restored standby counts only once it has reported, which a detached one never does. The check of the
unassignment and `keel host release` knew such a standby. The volume's description did not, so the agent found nothing to
release, and a release that was still being retried changed nothing either.

**Fix.** `keel volume show` names it, and its detach removes it. Serving detaches during the restore was rejected, because
the verification has yet to decide which of the two attachments has the lease. The fix has no cost.

**Tests.** `RestoreTest.StandbyDetachesBeforeItsFirstReportAfterTheRestore` and
`test_standby_that_has_detached_during_a_restore_can_be_unassigned`.
