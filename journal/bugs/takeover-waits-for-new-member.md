# A takeover waits for one absent node although nothing has restarted

Found by a model that reviewed the simulator's allowance for `replacement_timeout`. That allowance applied to any
takeover that reported a wait. Limited to stripes with a restarted node, it failed 8 of 6,000 seeds.

**Symptom.** One node is down. A new volume's holder crashes or is replaced by force before its first view. The next
holder waits until the node returns, is removed, or has been silent for `replacement_timeout`. No data is lost.

**Cause.** A new member is [unconfirmed](corrupt-log-end-loses-write.md) until it accepts a view or gets a renewal,
and the last holder has left no final progress.

**Fix.** The first attach records each member's store's `first_generation`, which changes whenever the store is opened.
If the two members that have promised still have theirs, and have no write, the leader abandons the third at once.

Confirming a member at its creation is wrong: a store that runs from an image older than the volume creates the member
again, empty. The first version of the fix did not require an empty history. But an abandonment holds for a whole lease,
and a takeover that cannot read a tail collects new promises, possibly from a store that has been rolled back since.

**Cost.** Up to 5 bytes for each member in a volume's record. The takeover still waits for one report and the leader.

**Tests.** `NewMemberTest`. The simulator allows the wait only if another member's node has restarted, or if that member
has never accepted a view and the stripe has writes or later members.
