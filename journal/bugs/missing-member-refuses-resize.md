# A missing member made a resize fail

Script: `missing_member_refuses_resize`, found by a model that tested restores.

**Symptom.** After a restore or a salvage without a spare failure domain, a resize or a higher tier was refused for the limit of 1 B of a node without a name.

**Cause.** Admission booked the increase on the placeholder for the missing member's store.

**Fix.** It skips the placeholder. That member's replacement is admitted later, with the new size.

**A failed first attempt** skipped every store that is offline, as the admission of a snapshot does. A model that tested the fix then resized a volume
while a disk was unmounted for a few seconds (`resize_overbooks_offline_store`). The store returned with 404 of 221 MiB booked.

**Tests.** `RebuildSpaceTest.ResizeIgnoresAMissingMember` and `ResizeRespectsTheLimitOfAnOfflineStore`.
