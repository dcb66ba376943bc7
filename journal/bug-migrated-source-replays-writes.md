# A migration's source repeated old writes

Script: `migrated_source_replays_writes`. Found by a model that tested live migration.

**How it showed.** A migration completed while the source's agent was down and 16 writes were in the ring. The destination repeated them, and the
guest overwrote those blocks. Then the source's stopped QEMU reconnected, fetched the lease, and its 16 writes replaced the later ones.

**Cause.** QEMU 7.2 starts the rings of a reconnected device whatever its run state, and any request of a standby fetches the lease.

**Fix.** On a source in standby, the requests that a session finds in its rings wait until the guest adds one to any queue, which a stopped guest
never does. They do not keep a queue from stopping. The destination must serve such requests, so the rule needs the role from the grants.
A timeout was rejected, because the stopped QEMU can live for any time.

**Cost.** If the agent restarts while the destination has the lease, a running guest's requests wait for its next one, the migration's end or the
destination's detach.

**What remains.** If the destination detaches after the migration while the source's QEMU still lives, the source has the lease and runs the
requests. To the agent that is a cancelled migration.

**Tests.** `ReconnectedSourceTest`.
