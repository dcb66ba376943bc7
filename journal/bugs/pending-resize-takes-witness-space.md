# A pending resize takes the space of other volumes' witnesses

Found by a model that tested the core (`pending_resize_takes_witness_space`).

**Symptom.** Without overcommit, while one volume's resize waits for its moves, a node crashes. Another volume's writes wait for 30 s and
fail with `ENOSPC`, although its witness's store is three quarters empty.

**Cause.** A member's present store is booked with the pending size, which it never has to hold. Witnesses may use what the bookings
leave, which was nothing.

**Fix.** Each store keeps the sum of its bookings that no member can use before a resize is granted, and its witnesses may use that.

**Rejected.** Booking the present stores with the granted size would change every admission during a move, and the readmission of a
pending increase relies on the full booking.

**What remains.** That booking also keeps snapshots and new volumes off those stores until the moves end. For rebuilds, see
[the later fix](pending-resize-blocks-rebuild.md).

**Cost.** Eight bytes for each store.

**Test.** `VolumeUpdateTest.PendingGrowthTakesNoSpaceFromOtherWitnesses`.
