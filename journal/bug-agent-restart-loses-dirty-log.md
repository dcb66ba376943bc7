# A reconnection during a migration lost the dirty log

Script: `agent_restart_loses_dirty_log`. Found by a model that tested live migration.

**How it showed.** Reads completed during a migration's copy phase. The source's agent then restarted without systemd's descriptor store, and
QEMU reconnected. On the destination, 32 of 32 buffers had their contents from before the reads.

**Cause.** QEMU discards the log of a connection that ends, without merging it: `vhost_user_async_close` clears `started`, and the merge then returns
at once. Its source has that line in 7.2, 8.2, 9.2 and the development branch after 11.1.

**Fix.** A session that has logging enabled before its first queue starts marks all the guest's memory. It does 8 MiB in each slice, so that a
large guest does not stall the core, and a queue stops only afterwards.

**Cost.** The migration sends all memory again, also after a restart that kept the connection.

## A QEMU that stays disconnected

If the migration ends first, no agent can reach the log. With QEMU 7.2, the destination's guest then wrote its stale buffer over the block that it had read.
No back end can complete that memory:

| Option | Why not |
|---|---|
| Complete a read only after QEMU has merged its pages | QEMU merges once in a pass over the memory, and no message requests it. Each read would wait for a pass, which is a minute for 64 GiB at 10 Gbit/s |
| Repeat the reads at the destination | The guest may have changed the buffer or the block since, and runs before the agent sees its rings |
| Make the migration fail | A disconnected back end has no part in it |

**An attempt that was undone.** [A patch](experiments/stale-memory-mark.patch) let the destination notice. At a disconnection QEMU unmaps the used ring as written, so that
page does migrate, and its `avail_event` is unused without `VIRTIO_RING_F_EVENT_IDX`. The first read under logging marked every ring there, and a queue's stop or the end of
logging cleared the mark. A destination that found it served no queue, so the stale buffer never reached the volume, and the source could resume.

A model that tested this cancelled the migration, as the manual says, and migrated again while the source's agent was still down (`repeated_migration_is_stale`). That memory
is complete, but only an agent can clear the mark, so the guest lost its disk until a reset. Both cases leave the destination the same rings, and every other page
belongs to the guest. The mark thus stopped guests whose operators had followed the manual.

**Tests.** `ReconnectedSourceTest.ConnectionThatStartsWithLoggingMarksAllMemory`, and `test_migrated_guest.py`. There
`test_read_reaches_the_destination_without_a_reconnection` is the expected failure, and `test_migration_without_an_agent_may_follow_a_cancelled_one` fails with the patch.
