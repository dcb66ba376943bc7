# A split write outlived its migration

Script: `split_write_outlives_migration`. Found by a model that tested the connectors.

**How it showed.** A migrated source's stopped QEMU reconnected before the destination had asked for the lease, and repeated a write of 20 MiB, which a
shortage of memory had split. The lease moved between two parts. The later parts fetched it back, and replaced a write of the destination.

**Cause.** Only a request's first part made the [check for a migrated guest](migrated-source-replays-writes.md).

**Fix.** Every part makes it. Not splitting such writes was rejected: after any reconnection, they would again wait for stalled neighbors.

**Cost.** A write that waits in this way fails if its queue is stopped, because the later requests of its ring may have completed. Only a source that is resumed
after the switch can see that.

**Tests.** `SplitWriteHandoverTest`.
