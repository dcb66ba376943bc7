# A pending resize blocked the rebuild of another volume

Found by a model that tested the controller (`pending_resize_blocks_rebuild`). 37dcc9b has it too.

**Symptom.** Without overcommit, while one volume's resize was pending, another volume's 1 MiB replica was not rebuilt after its
node's death, although the rack's other store was two thirds empty. If the dead node was also the resize's only destination, that
lasted until the resize was cancelled. Snapshots of other volumes on those stores are refused too.

**Cause.** A member's present store is booked with the pending size. If the member is leaving, the store never holds that.

**Fix.** Each store keeps the sum of those bookings for its leaving members, and the replacement of a lost member may take that
space. The resize is then not granted on that store, because readmission requires a move off every overbooked store. A volume
with a pending increase does not get the space: its readmission cancels moves that the sum still counts.

**Rejected.** Subtracting `pending_bytes`, as for witnesses. It includes members that stay and do grow, and a rebuilt replica
keeps its space for good.

**Still open.** Snapshots, new volumes and drains do not get that space until the moves end. That was not tried: their checks
use the whole booking, which includes the failover space of witnesses, a maximum over domains from which no sum can be subtracted.
That failover space also counts the pending size when a rebuild has to spare the witnesses.

**Cost.** Eight bytes for each store. A resize that could have returned to its own store may have to wait for another one.

**Tests.** `PendingResizeSpaceTest`, whose `SnapshotOfAnotherVolumeIsAdmitted` is an expected failure.
