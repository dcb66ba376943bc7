# Many corrupt blocks stalled reads and rebuilds

Scripts: `many_corrupt_blocks_hang_reads` and `rebuild_restarts_for_each_corrupt_block`. Found by a model that tested
the running system.

**Symptom.** With one replica lost and 6,000 corrupt blocks on the other, a read of one of them never completed. With 256,
the rebuild of 32 MiB took 263 s.

**Cause.** A failure is final once its `CorruptionId` has outlasted a round of repair. A member keeps 4,096 of them, and
evicted the lowest block, which was usually the one just added. And a sync stopped at its first corrupt block, and could
give up only that one identifier in each round.

**Fix.** A full list keeps the 2,048 blocks that clients and syncs read last, and the scrubber displaces nothing.
Identifiers ascend, so one covers all before it. A sync skips up to 1,024 corrupt blocks, copies the others, and reports
the latest identifier. After one round of repair it gives them all up. The second script now takes 2 s.

**Failed attempt.** At first every pull could displace entries. The repair of another damaged member then swept the list
in each round, and the sync stopped at block 4,175.

**Cost.** Beyond 1,024 corrupt blocks, a rebuild still needs a round for each 4 MiB of damage.

**Test.** `ManyCorruptBlocksTest`.

## A hung source

Reading the same code gave another lead. A shard requests at most 8 MiB at a time from all its sources, and 16 syncs from
a source whose device hangs held all of that, so no other rebuild to that shard advanced. Pulls from a source that reports
hung media no longer count. Failing those syncs instead would never finish with a source that is merely very slow.
`HungSourceTest` shows it.
