# A reconnection during a migration lost the dirty log

Script: `agent_restart_loses_dirty_log`. Found by a model that tested live migration.

**How it showed.** Reads completed during a migration's copy phase. The source's agent then restarted without systemd's descriptor store, and
QEMU reconnected. On the destination, 32 of 32 buffers had their contents from before the reads.

**Cause.** QEMU 7.2 evidently discards the log of a connection that ends, without merging it.

**Fix.** A session that has logging enabled before its first queue starts marks all the guest's memory. It does 8 MiB in each slice, so that a
large guest does not stall the core, and a queue stops only afterwards.

**Cost.** The migration sends all memory again, also after a restart that kept the connection.

**What remains.** If QEMU stays disconnected until the migration ends, no agent can reach the log. The manual says to cancel such a migration.

**Test.** `ReconnectedSourceTest.ConnectionThatStartsWithLoggingMarksAllMemory`.
