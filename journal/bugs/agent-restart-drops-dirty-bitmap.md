# A restart removed a dirty bitmap from a snapshot's export

Script: `agent_restart_drops_dirty_bitmap`. Found by a model that tested incremental backups.

**How it showed.** An older snapshot was deleted while a newer one was attached. Its bitmap stayed until the agent restarted.

**Cause.** The resumed lease lists only the snapshots that exist, and the agent had recorded their names without their
sequences.

**Fix.** The record has the optional field `base_snapshot_sequences`, from which a resumption completes the lease. A record
of an earlier release gets it at its first resumption.

**Test.** `test_snapshot_keeps_the_bitmap_of_a_deleted_snapshot_through_restarts`.
