# Accepted requests wait for seconds instead of getting `busy`

Stated as a limit by the models that developed the client. **Open;** no fix was attempted.

On simulated time, three shards become ten times slower than at their calibration, and the load lasts 2 s. An accepted
request should wait at most 50 ms.

| Volume | Longest read | Control | Its longest read |
|---|---|---|---|
| No reservation, beside a reservation that uses all capacity | 2.1 s, until the neighbor stops | The neighbor has no reservation | 20 ms |
| 8,000 IOPS within a reservation of 10,000 | 0.73 s | A reservation of 250 | 44 ms |

In the first row the shards serve only reservations. Later requests may get `busy`, but an accepted one never does. In the
second, `BacklogLimit` does not apply to a volume within its reservation, so only the limit of 4,096 requests bounds the
wait. The real trigger is a slow core; the tests slow the device, because simulated cores cost almost no time.

The expected failures are `SlowShardWaitTest.VolumeWithoutReservationWaitsBrieflyWhileReservationsUseAllCapacity` and
`VolumeWithinItsReservationWaitsBriefly`.
