# A migration's source repeated old writes

Scripts: `migrated_source_replays_writes`, `reset_source_repeats_writes` and `handover_is_forgotten`. Found by models that tested live migration.

**How it showed.** A migration completed while the source's agent was down and 16 writes were in the ring. The destination repeated them, and the
guest overwrote those blocks. Then the source's stopped QEMU reconnected, fetched the lease, and its 16 writes replaced the later ones.

**Cause.** QEMU 7.2 starts the rings of a reconnected device whatever its run state, and any request of a standby fetches the lease.

**Fix.** On a source in standby, the requests that a session finds in its rings wait until the guest adds one to any queue, which a stopped guest
never does. They do not keep a queue from stopping. The destination must serve such requests, so the rule needs the role from the grants.
A timeout was rejected, because the stopped QEMU can live for any time.

**The rest of the bug.** At first the wait ended when the lease returned, because that looks like a cancelled migration. So a detach at the destination
still made the source's QEMU repeat its writes, also one that reconnected only afterwards. But a vhost-user-blk destination has no request before the
switch, so a handover shows that the guest has left. The attachment now records `has_handed_over` until a guest that runs submits a request.

Such a long wait must not catch a guest that runs, such as the firmware of a new QEMU, which polls for its only request. QEMU's source shows that it starts
the queues of a stopped guest only in a reconnection. So requests do not wait if the session read the configuration first, as a new device does, had stopped all its queues, or did not
begin with `SET_OWNER`. A saved session keeps that message only while the doubt lasts. Interrupts and configuration changes were rejected as probes: a guest
with nothing completed does not react to them in its rings.

**Cost.** A source that is resumed after the switch, and whose QEMU had lost its agent, waits with its old requests until the guest adds one. QEMU sends
nothing at that `cont`, so the agent logs the wait, and a `stop` and `cont` end it. The record is written twice more in such a migration.

**Bugs of that fix.** A new inflight file first counted as the sign of a new guest, but a reset during the outage also frees it. A forced attach on the source made a record
without `has_handed_over`, and an orderly stop did not save it.

The record also followed the handover by up to 250 ms, so [a crash could lose it](crash-forgets-handover.md).

**Tests.** `ReconnectedSourceTest`, `SessionStoreTest.RequestsOfAReconnectedSource*`, and `test_migrated_guest.py` with QEMU.
