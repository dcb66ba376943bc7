# A volume within its reservation got `busy` on idle shards

Script: `busy_within_reservation`. Found by a model that tested isolation. [The detection of a standing
queue](long-waits-without-busy.md#within-the-reservation) caused it, and no release has it.

**Symptom.** A program submitted 64 writes every 16 ms, half of its reservation, and polled once in each interval. 7 to 10%
got `busy`.

**Cause.** The detector counted the time for which a reply lay in the socket as a queue.

**Fix.** It leaves out gaps of over 2 ms between polls. A program that sleeps in `keel_wait` on a very slow shard has such
gaps too, so the queue time that the shard reports counts in any case, as does [a queue in the network](overload-without-busy.md).

**Appends to one block still get `busy`.** The script's second mode appends records of 64 bytes at the same rate, and 14 to 16% were
refused. Each record [waits for the previous one](bursts-miss-budget-beside-aggressors.md#on-simulated-time), so a
block takes only about 4,000 a second, and the refusals are the excess. On simulated time, with bursts that take 16 ms:

| Interval of the bursts | Refused, and the longest wait | If 30 ms of waiting for an overlap did not count |
|---|---|---|
| 18 ms or more | 0; 16 ms | The same |
| 16 ms | 113; 24 ms | 0; 33 ms |
| 14 ms | 1,472; 24 ms | 1,251; 46 ms |
| 10 ms | 4,872; 28 ms | 4,751; 65 ms |

That attempt saved few requests and broke the bound of 50 ms, so it was undone.

**Cost.** A program that polls too rarely for its load is refused only at the limit of 4,096 requests, while it stays within its reservation.

**Tests.** `BusyTest.VolumeWithinItsReservationIsSparedIfItsProgramPollsRarely` and
`WritesToOneBlockAreRefusedOnlyIfTheyArriveFasterThanTheyComplete`.
