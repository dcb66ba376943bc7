# A stripe waits without limit for space on one member

Found by the models that wrote [the simulator](simulator.md). **Open;** no fix was attempted. More space ends both waits.

**An adopted write.** A holder crashes with an acknowledged write in the tails of one replica and the witness. The next
holder cannot reach that replica, and the other one is full. It must stage the write on two members and may not drop it, so
even a read still waits after 2 minutes. `AdoptedTailPartitionTest.TwoMembersServeAReadIfOneIsFull` is an expected
failure, and the same with a larger disk passes.

That control failed at first. The fixture restarted a replica, and a takeover now waits for all three members after a
restart, whatever their space. So `AWriteThatOneFullMemberLacksWaitsForTheThirdMember` had been passing for that other
reason. The fixture now partitions the replica.

**A sync behind a tail.** A nearly full replica returns with a stale tail of 512 KiB, whose writes were trimmed meanwhile.
Only the end of the sync frees the tail. Syncs of 64 and 128 KiB fit, but one of 192 KiB does not, although it fits without
the tail. One of 256 KiB fits in neither case, and so shows nothing.
`FullStoreTest.ALargeSyncFitsAReplicaThatIsFullOnlyBecauseOfItsStaleTail` is an expected failure.
