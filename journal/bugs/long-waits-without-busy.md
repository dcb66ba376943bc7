# Accepted requests waited for seconds instead of getting `busy`

Stated as a limit by the models that developed the client.

On simulated time, three shards become ten times slower than at their calibration, and the load lasts 2 s. An accepted
request should wait at most 50 ms. The real trigger is a slow core; the tests slow the device, because simulated cores
cost almost no time.

| Volume | Longest read before | After |
|---|---|---|
| No reservation, beside a reservation that uses all capacity | 2.1 s, until the neighbor stops | 37 ms |
| 8,000 IOPS within a reservation of 10,000 | 0.73 s | 44 ms |

## Without a reservation

**Cause.** Only the shifted phase ever gave the weight phase a turn, so overdue base shares starved it. And the holder's
limit learned only from completions, of which there were none.

**Fix.** Both reserved phases give a turn. A flow without a reservation gets one after 5 ms at the latest, unless that is more
than 1/32 of the shard's time at the calibrated cost. The holder refuses what exceeds the reservation once nothing has
completed for 10 ms, and discards its means after a gap of 50 ms.

**Another bug.** The old turn came after 32 *requests*. With 64 KiB requests by weight beside reserved ones of 4 KiB, it took a third
of the shard from overdue reservations. The run is now measured in cost.

**Failed attempts.** Turns by calibrated cost alone are 16 ms apart on such a shard: 78 ms. Neither a bound on the oldest
request's age nor fresh means changed that, because a Poisson burst is accepted before its first request is late.

## Within the reservation

**Cause.** `BacklogLimit` spared conforming requests, so only the limit of 4,096 requests bounded their wait.

**Fix.** Applying the limit to everyone would refuse well-behaved volumes after each failover, when the estimate is inflated.
So `StandingQueueDetector` first requires that the volume's oldest request was queued for over 10 ms. A request that arrived
afterwards must be late too, unless the backlog has grown gradually beyond any permitted burst. Time in the media does not count,
and a volume with fewer than 32 incomplete requests is spared. For 200 ms, or until the backlog has drained, conforming requests then have the usual limit of 10 ms. The
reserved part of an overloading volume has 30 ms.

**Failed attempts.**

| Variant | Longest read | Why |
|---|---|---|
| A limit of 30 ms, while the last request was late | 84 ms | Refusals ended the detection |
| 20 ms, held for 200 ms | 64 to 68 ms | A wrong guess blamed the estimate. The shards report slow media after 300 ms, and the failover takes a third of the capacity |
| Also refuse while the oldest request is over 20 ms old | 64 ms | On-off control with a delay: a sawtooth of 12 to 45 ms |

The first version passed every unit test, and refused a fifth of a well-behaved volume's requests in `tests/faults/run_load.py`. On its slow
devices a burst of 64 takes over 10 ms. That counted as a standing queue, which still held at the next burst.

**The detection lapsed.** Later changes of the transport moved the longest read to 55 to 72 ms. The refusals kept the queue just below
10 ms, so the detection ended every 200 ms, and the backlog doubled until the next. A failover at that moment added its own
wait. Now a refusal prolongs the detection while 5 ms of queue remain and the volume has no bulk request: 41 ms in each of 60
runs. Without the first condition, a volume on media with a latency of 15 ms was refused half of its requests for ever
(`BusyTest.RefusalsWithinTheReservationEndWithTheOverload`).

The same detection bounds small writes that [straddle two blocks](partial-block-writes-miss-reservation.md).

**Cost.** A library client within its reservation can now get `busy` on overloaded shards. On a shard ten times too slow, volumes
without a reservation take up to a tenth from reservations that are missed anyway. The first requests of a sudden overload still
wait in proportion to it.

**Tests.** `SlowShardWaitTest`, `BusyTest.ReservationThatTheShardsCannotServeIsRefusedWithoutLossOfGoodput` and
`SchedulerTest.LargeRequestsByWeightTakeAtMostTheMarginOfOverdueReservations`. `BusyTest.VolumeWithinItsReservationIsSpared*`
and `BurstsWithinTheReservationAreSparedOnSlowShards` guard against false refusals.
