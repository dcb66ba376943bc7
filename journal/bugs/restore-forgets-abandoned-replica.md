# A restore forgot that a takeover had given up a replica

Script: `restore_forgets_abandoned_replica`, found by a model that tested the restore.

**Symptom.** One replica ran from a disk image, and the other was down until a takeover
[continued without its last writes](corrupt-log-end-loses-write.md). After a restore of an earlier backup, that
replica rejoined by a resync. The volume was healthy, and its reads alternated between two contents.

**Cause.** Only the stripe's `abandoned_members` said where the adopted history had ended, and the restore took them from
the backup.

**Fix.** They are an effect, and a claim supplies them too. The restore takes the union of the three, because an entry
whose member has rejoined matches no write. With incomplete logs and no claim, nothing tells such a replica from a stale
one. A replica with data that has not promised the newest lease is then rebuilt, as one that a salvage may have discarded.

Comparing the members' sequences is not enough: once the stripe has later writes, the abandoned ones are simply older.

**Cost.** A restore with incomplete logs rebuilds some replicas that a resync would have repaired.

**Tests.** `AbandonmentRestoreTest`, one for each source.
