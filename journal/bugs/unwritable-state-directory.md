# An agent dropped each lease that it could not record

Script: `unwritable_state_directory`. Found by a model that tested live migration.

**How it showed.** An agent restarted with a full state directory, and served nothing. It took a new lease twice a second,
so a migration's source never got the volume back.

**Cause.** `resume_attachment` saved the record between getting the lease and using it.

**Fix.** The agent uses the lease, logs the failure, and repeats the save every 10 s. The record need not be current: after
a crash before the save, `LeaseClient` already recovered the lease by the holder's name. A rename's save is handled in the
same way.

**Cost.** If the agent restarts again before a save has succeeded, its first write waits 2 s.

**Test.** `test_agent_serves_although_it_cannot_save_the_new_lease`.
