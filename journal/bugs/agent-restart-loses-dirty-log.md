# A reconnection during a migration lost the dirty log

Scripts: `agent_restart_loses_dirty_log` and `repeated_migration_is_stale`. Found by a model that tested live migration.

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

**Fix.** The destination can notice. At a disconnection QEMU unmaps the used ring as written, so that page does migrate, and its `avail_event` is unused without
`VIRTIO_RING_F_EVENT_IDX`. Every ring of a guest that runs under logging gets `MemoryState::kLogged` there. A queue's stop, or the end of logging, clears it. A queue
that finds the mark at its first start with an inflight file is on a destination whose memory can be incomplete. It serves no queue, and says why in the log and in
`keel cluster status --wait-healthy`. It never asks for the lease, so the source's guest can resume without a loss. A bit in the ring's flags was rejected,
because the specification allows only 0 and 1 there.

**The first attempt was undone.** It had only the mark. A model that tested it cancelled the migration, as the manual says, and migrated again while the source's
agent was still down (`repeated_migration_is_stale`). That memory is complete, but only an agent can clear the mark, so the guest lost its disk until a reset.
Both cases leave the destination the same rings, and every other page belongs to the guest.

Without the mark, though, a restart of the agent just before the switch silently corrupted the volume, which is worse. So the mark is back, and the operator, who
can know whether the disconnection preceded the migration, decides: `keel volume attach --allow-stale-memory` clears it and wakes the queues. The permission is in
the attachment's record, so it survives a restart of the agent and ends at the detach.

**Cost.** A guest whose memory is complete waits for the operator in that second case, and also if it read nothing or QEMU happened to send all its read buffers.
At first only a read set the mark, which [left a second disk running](stale-memory-remedy-overwrites-second-disk.md).

**What remains.** The destination's guest runs with the stale buffers until somebody ends it, and can send them over its network or to another disk. The mark is
also lost if the guest's driver resets the device without a reboot. The agent then gets the same messages and the same empty rings as after a reboot, which must end the
wait. `LostDirtyLogTest.DestinationServesNoQueueAfterItsDriverResetsTheDevice` is the expected failure.

**A second gap is closed.** At first only the session that had created the inflight file knew that it was new. If the destination's agent restarted between QEMU's request
for that file and the start of the first queue, its successor took the guest for a source that reconnects, and served it. The file now has a byte for each queue after the
logs, which the queue's first start sets. Earlier releases ignore those bytes, and their files count as used. The test is
`LostDirtyLogTest.DestinationServesNoQueueIfItsAgentRestartsBeforeTheFirstStarts`.

A random test with QEMU 7.2 killed the source's agent around each switch, and found no stale buffer in a guest that was served. When it resumed a source and killed the
agent again during the next migration, the destination's QEMU sometimes refused to load (`last_avail_idx 0x0`). That also happens without the mark. The likely cause
is that a QEMU which reconnected while stopped survives no further disconnection.

**Tests.** `ReconnectedSourceTest.ConnectionThatStartsWithLoggingMarksAllMemory`, `LostDirtyLogTest`, and `test_migrated_guest.py`. There
`test_destination_does_not_write_a_stale_buffer` shows the wait and the source's resumption, and `test_migration_without_an_agent_may_follow_a_cancelled_one` the
option. `test_read_reaches_the_destination_without_a_reconnection` is the expected failure for the memory itself.
