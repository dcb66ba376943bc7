# A repair from the witness cost a replica its snapshot

Found by the simulator, in 1 of about 600,000 seeds (6347859 at commit 669e1083).

**Symptom.** A replica returned from a power loss with a corrupt map, and without the end of its log, which had a snapshot's
marker. After its repair and its resync the stripe was clean, but only the other replica had the snapshot.

**Cause.** A store takes no snapshot once it has a later write, so a stale member repairs its blocks from the source's first
snapshot that it lacks. The first source is the witness. That had dropped the snapshot with its delta, and supplied a block
from after it.

**Fix.** A repair takes no block from a witness that has dropped writes which the member lacks. The other replica supplies it.

Two first tests passed without the fix. A holder that survives notices the lost writes and rebuilds the replica, and a single
write leaves no map page to corrupt.

**Cost.** Such a repair waits for the other replica, as the member's resync does.

**Test.** `LostSnapshotMarkerTest`.
