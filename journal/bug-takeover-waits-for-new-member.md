# A takeover waits for one absent node although nothing has restarted

Open. Found by a model that reviewed the simulator's allowance for `replacement_timeout`. That allowance applied to any
takeover that reported a wait. Limited to stripes with a restarted node, it failed 8 of 6,000 seeds.

**Symptom.** One node is down. A new volume's holder crashes or is replaced by force before its first view. The next
holder waits until the node returns, is removed, or has been silent for `replacement_timeout`. No data is lost.

**Cause.** A new member is [unconfirmed](bug-corrupt-log-end-loses-write.md) until it accepts a view or gets a renewal,
and the last holder has left no final progress.

**Not fixed.** Confirming a member at its creation is wrong: a store that runs from an image older than the volume
creates the member again, empty. The controller would have to say that the store has not been opened since the member
was placed.

**Test.** `NewMemberTest.TakeoverAfterAnUnfinishedFirstOneDoesNotWaitForOneAbsentNode` is expected to fail. The simulator
allows the wait only if another member's node has restarted, or that member has never accepted a view.
