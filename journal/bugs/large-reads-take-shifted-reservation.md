# Neighbors' large reads took a skewed volume's reservation

Script: `large_reads_take_shifted_reservation`. Found by a model that tested isolation.

**Symptom.** Beside 80 standard volumes with 1 MiB reads, a volume with all its load on one stripe got 2,480 of its 4,000 reserved reads a second.

**Cause.** Service on other shards postponed the shifted tag by at most 20 ms, but one 64 KiB piece is worth 61 ms of a standard reservation. So every shard owed
every neighbor its whole reservation, where admission keeps room for one.

**Fix.** A second tag remembers remote service for as long as a uniform reader at its reservation takes to return to this shard, at most a second. Until then
the flow's shifted service comes after that of volumes which lack their reservation.

**Not built.** A larger bound on the shifted tag itself: a volume whose load moves would lose up to half a second of its reservation.

**Cost.** A volume whose load has just moved here takes turns with such neighbors until the second tag expires. They still get more than their reservations ahead
of the weight phase, which distorts weights.

**Test.** `SchedulerTest.LargeRequestsOfUniformVolumesLeaveASkewedOneItsReservation` got 2,030 of 4,000 before.
