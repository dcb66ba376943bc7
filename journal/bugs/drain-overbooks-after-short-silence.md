# A restart of a draining node overbooked the others

Script: `drain_overbooks_after_short_silence`, found by a model that tested the core.

**Symptom.** A drain waited for space, and its node was down for 7 s. The drain then completed, and the other stores were overbooked by
up to 28%. With one more node down, half of the volumes got `ENOSPC`.

**Cause.** A draining node counts as lost after `node_timeout`, so that its members are replaced first. A loss may also overbook, and
the node's return did not undo that.

**Fix.** Such a member keeps its priority, but overbooks only after `replacement_timeout`, or once the node is removed.

**Cost.** If a draining node dies and the others lack capacity, its stripes stay degraded for as long as those of any other node.

**Test.** `RebuildSpaceTest.SilentDrainingNodeOverbooksOnlyAfterTheReplacementTimeout`.
