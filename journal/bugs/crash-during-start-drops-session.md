# A crash during the start dropped the saved vhost-user sessions

Script: `crash_during_start_drops_session`. Found by a model that tested the connectors.

**How it showed.** Under systemd, a guest was paused, the agent was killed, and its successor was killed during its start. The guest was disconnected and saw no later resize.

**Cause.** `DescriptorStore::open_export` emptied the old `SessionStore` and registered an empty one. The session saved itself 10 ms after its restoration.

**Fix.** The new store gets the session before systemd gets the store, and keeps it until the front end's next message. A packet of one byte in front of it counts the
incomplete restorations, and is removed 10 ms after a complete one. After four in a row, the next agent keeps no such copy.

| Rejected | Why |
|---|---|
| The same without the count | A session whose messages crash the agent would crash every start, and stop all the host's volumes |
| The count in the session's own packets | Its reset would need a clear and a new save, and their layout is fixed between versions |
| Peek at the old store, and leave it with systemd under a second name | Its setup is stale once the session handles a new message. The core would have to empty both stores first, and a mistake would restore an old memory table |

**Cost.** A session that crashes the agent does so five times instead of once. An earlier release cannot read a store that has the count, so after a downgrade within a
restoration, QEMU reconnects.

**What remains.** A kill within the few system calls between the read of the old store and the message that gives systemd the new one still closes the connection, like
any crash within 10 ms of a vhost-user message.

**Tests.** `SessionStoreTest.SessionOutlastsAKillDuringItsRestoration`, `SessionThatCrashesEachStartIsDropped`, `CompleteRestorationResetsTheCount` and
`MessageDuringTheRestorationReplacesTheInheritedSetup`. The script passes with QEMU 7.2.
