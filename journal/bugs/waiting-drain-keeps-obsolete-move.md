# A drain without a target kept an obsolete move

Found by the simulator (seed 8476078 at commit 865697c2).

**Symptom.** A replica on a draining node had a planned move. The replacement of the stripe's lost witness took the
destination, and no other store had the IOPS for the replica. The drain rightly waited, but the move was never cancelled,
and its booking stayed on the destination.

**Cause.** The planner cancelled an obsolete move only if the move was the member's sole reason to leave. A waiting drain
cancelled the moves of the other members, but not its own.

**Wrong guess.** The seed raises a reservation, so it looked like one more pending increase without capacity, which the checker
accepts. The volume's record had no pending increase. The checker was right, and is unchanged.

**Fix.** A drained or lost member without a target gives up an obsolete destination. The moves of a pending increase stay,
because `readmit_increase` replaces those.

**Cost.** One write of the volume's record.

**Test.** `RepairWaitTest.DrainWithoutATargetCancelsItsObsoleteMove`.
