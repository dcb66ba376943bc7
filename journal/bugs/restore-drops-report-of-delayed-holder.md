# A volume stayed degraded after a restore

Script: `restore_drops_report_of_delayed_holder`, found by a model that tested the operator's tools.

**Symptom.** If a holder's thread was delayed at `finish-restore`, its healthy volume stayed `degraded` until its next
snapshot, failover or detach.

**Cause.** The controller skips a report whose grants precede the restore, and answers with new grants. The reporting thread
then omits the stripes, as for any answered report. If it reported again before the holder's thread had repeated the whole
report, the controller recorded the report's number without stripes, and took the repetition for a duplicate.

**Fix.** A report without stripes is ignored unless its number is already recorded. Keeping the stripes in the reporting
thread was rejected, because they describe the members from before the verification. The fix has no cost.

**Test.** `RestoreTest.ReportWithoutStripesDoesNotReplaceTheOneThatTheRestoreSkipped`.
