# Writers of partial blocks got 63% of their reservation

Script: `partial_block_writes_miss_reservation`. Found by a model that tested isolation.

**Symptom.** On saturated shards, a volume that offered 2,600 writes of 512 bytes a second completed 1,270 of its 2,000 reserved ones.

**Cause.** The holder counts such a write as one block. The shards charged its read and its append to the reservation, and the holder's `delta` counted both.

**Fix.** The append of a partial write, which has no flags for the caps, pays for one later read of part of a block. That read is charged only to the weight,
and `delta` leaves it out. No flag is needed, and a false client gains at most one read for each append that it pays for.

**Not built.** Counting two blocks at the holder would make the accounts agree, but halve the promised rate.

**Cost.** The reads come out of the room that admission keeps for skew and failures, as the promise already assumed.

**Straddling writes.** A write that straddles two blocks counts as two on the shards and as one at the holder. Beside neighbors whose reservations fill
the shards, 409 of 900 such writes were pending after 1 s. The holder now [detects the standing queue](long-waits-without-busy.md) and returns `busy`,
which leaves about 30. Counting two blocks at the holder would also cost such a volume its priority on shards that can serve it.

**Tests.** `SchedulerTest.ReadOfAPartialWriteIsNotChargedToTheReservation` and `StraddlingWriteTest.WritesAcrossTwoBlocksCompleteOrGetBusy`.
