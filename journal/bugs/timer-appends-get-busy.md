# Appends on a timer got `busy` on idle shards

Script: `timer_appends_get_busy`, found by a model that tested the library. It is a remaining case of
[an earlier bug](busy-within-reservation.md), and no release has it.

**Symptom.** A program appended 32 records of 512 bytes in each tick of 10 ms, at 40% of its reservation. 27 to 36% got `busy`, which shortened no wait.

**Cause.** The eight writes of a block wait for each other, for two ticks each. The detector of a standing queue left out the gaps between the ticks, but the
time within those 16 ticks added up to more than its 10 ms.

**Fix.** It leaves out another quarter of the gaps' time, up to 100 ms. A queue in a shard or in the network still counts in any case. The script had no
`busy` in three runs, and the same longest latency of 175 ms.

**Cost.** If such a program's writes to one block do arrive faster than they complete, its refusals start later, when a request has spent up to
110 ms within ticks. A program that spends over a fifth of its time in them can still be refused.

**Test.** `BusyTest.AppendsWithinTheReservationAreSparedIfTheProgramPollsOnATimer`.
