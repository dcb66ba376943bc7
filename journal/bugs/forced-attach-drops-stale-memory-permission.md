# A forced attach dropped `--allow-stale-memory`

Suspected by a model that tested live migration.

**How it showed.** A standby had the permission, and `keel volume attach --force` then took the lease for it. Its record no longer had the permission, although the manual
says that it lasts until the detach. A guest that arrived later with [stale memory](agent-restart-loses-dirty-log.md) would have waited.

**Cause.** That attach writes a new record, and copied only `has_handed_over` from the standby's.

**Fix.** It copies both. It has no cost.

**Test.** `test_permission_for_stale_memory_outlasts_a_forced_attach_of_the_standby`.
