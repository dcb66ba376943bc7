# A rollback granted a pending resize

Found by a model that tested the controller (`rollback_grants_pending_resize`). 37dcc9b has it too.

**Symptom.** A volume with 20 snapshots was rolled back while its resize from 64 MiB to 600 MiB waited for moves. It had the
new size at once, on shards of 279 MiB, and its writes failed with `ENOSPC` without overcommit.

**Cause.** Admission objects only to a transaction that raises a store's booking. The volume's stores are booked with the
pending size, and so is the map of each snapshot. The predecessor returns to the granted size, so with enough snapshots the
rollback lowered the booking. With few snapshots it was refused for capacity.

**Fix.** While a resize is pending, the rollback is refused if one of the successor's stores is booked above its space. The
error says to wait for the resize or to cancel it. Within that limit, admission checks the new booking as usual.

**Rejected.** Keeping the resize pending, as for a reservation: `place_clone` grants a clone its whole size, and requires
that space on the parent's stores. Changing that would affect every clone.

**Cost.** The operator cancels the resize, and repeats it after the rollback.

**Test.** `VolumeUpdateTest.RollbackDoesNotGrantAPendingResize`.
