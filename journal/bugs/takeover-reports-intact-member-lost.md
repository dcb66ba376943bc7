# A takeover misjudges an abandoned member

A takeover that continues without its third member records that absence, so that a member which returns with writes beyond the adopted
history is rebuilt. The check was wrong in both directions.

## An intact member counts as lost

Found by the simulator, in seeds 7086511 and 7163006 at commit d9c7404d.

**Symptom.** A holder takes over while members fail and return, and ends before its report. Its successor reports an intact member as
lost at once. With a second failed member, the stripe stays unavailable, and its rebuild starts again and again.

**Cause.** The controller allowed the first takeover to continue without the member. The member returned before the holder learned
that, and the takeover adopted its writes. The absence stayed in the record, and `AbsentMember::has_diverged` took those writes for
ones that had been left out.

**Fix.** A member that has accepted a view of the absence's epoch, or of a later one, has not diverged.

**Rejected.** The promised view proves nothing, because a member with a hung disk promises without a reply. Ignoring the promise of a
member that returns in time would discard acknowledged writes that are within reach.

**What remains**, by reading. If such a member is settled by a renewal before it accepts any view, and the holder ends before its
report, the member is still rebuilt without need. It is outside the pair then, so no write depends on it.

**Test.** `RestartedMemberTest.AbandonedReplicaThatTheTakeoverHasUsedStaysAMember`. Both seeds pass.

## A member with omitted writes rejoins

Found by reading the check while fixing the first fault.

**Symptom.** One replica loses its last writes in a power loss, and the other's disk hangs until it is given up. When that disk
recovers, its replica rejoins with a write that the first lacks. The volume counts as clean, and the block's content depends on the
replica that answers.

**Cause.** The holder checked absences only in the reply to an open. A node with a hung disk answers the open from memory, minutes
before it is abandoned, and its channel is never opened again.

**Fix.** A takeover that ends without a member's promise checks the state that this member had at its open.

**Test.** `RestartedMemberTest.AbandonedReplicaWithAHungDiskAndOmittedWritesDoesNotRejoin`, and the mutation
`diverged_member_with_an_open_channel_rejoins`.

**Cost** of both fixes: 16 bytes for each member in a holder.
