# A bad sector that is slow to fail is never repaired

Script: `slow_bad_sector_is_never_repaired`, found by a model that tested the store. 37dcc9b has the bug too.

**Symptom.** Reads of one sector fail after more than 0.5 s. The block keeps one copy although the other replica is up, and the shard's other volumes stay `degraded`.

**Cause.** Each attempt of a repair first reads the sector, so the shard reports hung media. `BlockRepair` then ended the attempt, and skipped the next source for the same reason.
Each round began again with the witness, which has no copy.

**Fix.** An attempt continues for up to 60 s on a target whose only defect is hung media. The next attempt starts on such a target if it has replied in this round.

**Rejected.** Counting every hung target as reachable: a device that stays hung would then delay each round, and with it the repair of the other members. Now it delays one round.

**Cost.** If a device hangs during its own repair, the stripe's other repairs wait for up to 60 s. The repair still reads the sector for each source and layer, so it can
fail if those reads take more than 60 s for one source, as with many slow sectors or snapshots.

The script's data block is repaired after 16 s, and its map page after 49 s. With reads that fail after 5 s, they take 33 s (`--concurrent`) and 130 s. The last exceeds the script's timeout of 120 s.

**Tests.** `SlowBadSectorTest.OtherReplicaRepairsIt` and `OtherReplicaRepairsItsMapPage`, with the simulated device's new `bad_sector_latency`. `ReadErrorTest.RepairOnADeviceThatStaysHungDoesNotBlockOtherRepairs` checks the timeout.
