# A failed start dropped the saved vhost-user sessions

Script: `failed_start_drops_session`. Found by models that tested the connectors.

**How it showed.** Under systemd, each start of the agent failed because `nbd_listen` was in use. After 28 to 170 starts a paused guest lost its connection,
and never got its disk back.

**Cause.** The agent takes the sessions from the store before it opens its other sockets. A session that had not yet handled all its saved messages did not
save itself at the stop.

**Fix.** It saves the handled messages and then the rest. It has no cost. [A crash during the start](crash-during-start-drops-session.md) needed another fix.

**Test.** `SessionStoreTest.SessionOutlastsStopsAtEachPointOfItsRestoration`.
