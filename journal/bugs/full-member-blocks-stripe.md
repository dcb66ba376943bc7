# A stripe waits without limit for space on one member

Found by the models that wrote [the simulator](../simulator.md). The second wait is fixed. The first is **open**, and the
status now names it.

**An adopted write.** A holder crashes with an acknowledged write in the tails of one replica and the witness. The next
holder cannot reach that replica, and the other one is full. It must stage the write on two members and may not drop it, so
even a read still waits after 2 minutes. `AdoptedTailPartitionTest.TwoMembersServeAReadIfOneIsFull` is an expected
failure, and the same with a larger disk passes.

The holder cannot tell whether the write was acknowledged. Returning the old data would be wrong if it was. Returning the new
data would be wrong if it was not, and the next holder reaches only the two replicas. Staging it on the full replica as lost
blocks needs no space, but would replace good data by a write with one copy. So the holder reports the member that refused
(`full_member_id`), and the status asks for space there or for the third member.

That control failed at first. The fixture restarted a replica, and a takeover now waits for all three members after a
restart, whatever their space. So `AWriteThatOneFullMemberLacksWaitsForTheThirdMember` had been passing for that other
reason. The fixture now partitions the replica.

**A sync behind a tail.** A nearly full replica returns with a stale tail of 512 KiB, whose writes were trimmed meanwhile.
Only the end of the sync frees the tail. Syncs of 64 and 128 KiB fit, but one of 192 KiB does not, although it fits without
the tail. One of 256 KiB fits in neither case, and so shows nothing.

Once the other two members have accepted a view, no takeover adopts that tail. So after a refused sync the holder lets the
replica discard it. The difficulty was the view that the replica then records. With its old one, the shorter tail looks like a
rollback, and the member is rebuilt. With the pair's, a restore would take it for a member of the pair. It records the one
before the pair's, and the holder repeats its view once so that there is one in between. That costs one view change.

The test is `FullStoreTest.ALargeSyncFitsAReplicaThatIsFullOnlyBecauseOfItsStaleTail`.
