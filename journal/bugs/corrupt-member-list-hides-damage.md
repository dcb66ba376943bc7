# Irreparable members hid another volume's corrupt block

Script: `corrupt_member_list_hides_damage`, found by a model that tested [the reports of lost blocks](rebuild-hides-lost-blocks.md). The bug is older
than they are. This fix covered only damage that is newer than the irreparable members'. [A later redesign](known-damage-is-forgotten.md) replaced it and its tests.

**Symptom.** An image with a lost block had 100 clones. The scrubber found a corrupt block in an unrelated detached volume of that store. The volume stayed `clean`
and was not repaired, and the loss of its other replica destroyed the block.

**Cause.** A heartbeat listed the 64 lowest identifiers of a store's corrupt members, and members that nobody can repair never leave that list.

**Fix.** `CorruptMemberFilter` lists the 64 that became corrupt last. The script's block is repaired.

**Rejected, without a run.** If a full list meant that every member is corrupt, all volumes of the store would be degraded and would take repair leases. A rotating list
would make irreparable volumes look like new work again and again, and change the store's grants each time.

**What remains.** The members beyond the 64 count as clean. One that could be repaired stays among them if 64 irreparable ones are as new, as after its node's restart.

**Cost.** None.

**Tests.** `CorruptMemberFilterTest`, whose last case is an expected failure. Only the script covers the call in `HeartbeatThread`; it fails without the fix.
