# Writes waited without limit for a full witness

Script: `full_witness_blocks_writes`. Found by a model that tested the running system.

**Symptom.** One replica was down and the witness's file system full. A write neither completed nor failed, and NBD
stopped reading the connection behind it, so reads waited too.

**Cause.** A write waits for a full witness, because the stale replica's return empties it. Nothing bounded that wait.

**Fix.** After 30 s it fails with `no_space`, as on any full store, and so do later writes until the witness has space.
While a replica or a candidate is syncing, writes still wait.

**Cost.** With a full witness, a replica's absence of over 30 s now gives errors where it gave a pause.

**Test.** `FullStoreTest.AWriteFailsIfTheWitnessStaysFullWhileTheReplicaIsDown`.

## A bug of the fix

`full_witness_fails_write_at_end_of_rebuild`, found by a model that tested this change. The 30 s ran on during a sync, so
a write that had waited for a long rebuild failed in the short pause between two syncs. They now start again while a
sync runs. The test is `FullStoreTest.AWriteThatWaitsForALongSyncSurvivesItsInterruption`.
