# Rotating snapshots kept the scrubber from finishing

Script: `snapshot_rotation_stalls_scrubber`. Found by a model that tested the store.

**Symptom.** With a new snapshot and the deletion of the old one seven times in each `scrub_interval`, no pass ended, and
corrupt blocks stayed until the other replica failed.

**Cause.** When the layer that it was reading was deleted, the scrubber began the next at block 0. The oldest layer has
nearly all the data, and is the one that a rotation deletes. Two more paths had the same effect: the deletion of a
*completed* layer made the next one the oldest, which was read in full; and a member that wrote faster than the scrubber
reads always had another snapshot before its live layer.

**Fix.** The scrubber keeps its block, and continues in the next layer, which has every version of the deleted one that
still exists. It then reads what is above the deleted layer's sequence. It leaves a member once it has covered the writes
that were settled when it arrived; later ones are younger than the pass.

**Cost.** None. After a restart within a deleted layer, what the next layer added below the position waits for the next
pass, because the saved position does not name the deleted layer.

**Test.** `SnapshotRotationTest.DelaysNoPassAndHidesNoBlock`.
