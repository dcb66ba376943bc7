# A crash during the start drops the saved vhost-user sessions

Script: `crash_during_start_drops_session`. Found by a model that tested the connectors. **Not fixed.**

**How it shows.** Under systemd, a guest is paused, the agent is killed, and its successor is killed during its start. The guest is disconnected and sees no later resize.

**Cause.** `DescriptorStore::open_export` empties the old `SessionStore` and registers an empty one. The session saves itself 10 ms after its restoration.

**Options.** These were examined by reading, and none was built.

| Option | Why not |
|---|---|
| Save the session into the new store at once | A session whose messages crash the agent would crash every start, and stop all the host's volumes |
| The same with a count of restorations | The packets' layout is fixed between versions. Two windows also stay: the read of the old store consumes it, and systemd replaces a descriptor in two messages |
| Peek at the old store, and leave it with systemd under a second name | Its setup is stale once the session handles a new message. The core would have to empty both stores first, and a mistake would restore an old memory table |

The last option with a count looks sound, but it changes every restart of the agent for a case that needs two crashes in a row. The loss of the session is also what ends a crash loop today.

**Test.** `SessionStoreTest.SessionOutlastsAKillDuringItsRestoration` is the expected failure.
