# Admission sold the space of orphans

Script: `orphans_use_unbooked_space`, found by a model that tested the restore.

**Symptom.** After a restore had left a volume as orphans, a new volume was admitted into their space, and its writes failed with `ENOSPC`.

**Cause.** An orphan's record has its size, but no booking included it.

**Fix.** The orphans' bytes lower their store's bookable space, and a refusal mentions them. After `discard-orphans`, the space is withheld until the
store has heard of it, like that of a deleted volume.

Booking them like members was rejected. During a restore every member is an orphan as well, and the doubled booking would have left the witnesses no
space. An urgent rebuild ignores them too: orphans cannot be discarded until it has ended, so a full cluster would wait for ever.

**Cost.** Orphans that share blocks count them twice. **Test.** `RestoreTest.AdmissionDoesNotSellTheSpaceOfOrphans`.
