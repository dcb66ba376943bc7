# A claim reverted rates that the backup had

Script: `restore_reverts_rates_in_backup`, found by a model that tested the restore.

**Symptom.** A volume's tier was lowered while its agent was paused, and a backup followed. After the restore, the volume
had its former tier again, beyond its tenant's quota.

**Cause.** A claim always counted as newer than the backup.

**Fix.** It supplies the rates and the standby only if its grants are at least as new as the backup and the last effect.

**Cost.** None. **Test.** `RestoreTest.ClaimRevertsNoRatesThatTheBackupHas`.
