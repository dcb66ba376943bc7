# A missing member made a resize fail

Script: `missing_member_refuses_resize`, found by a model that tested restores.

**Symptom.** After a restore or a salvage without a spare failure domain, a resize or a higher tier was refused for the limit of 1 B of a node without a name.

**Cause.** Admission booked the increase on the placeholder for the missing member's store.

**Fix.** It skips a lost store, as the admission of a snapshot does. That member's replacement is admitted later, with the new size.

**Test.** `RebuildSpaceTest.ResizeIgnoresAMissingMember`.
