# One scheduler for a core

**Problem.** The shard, the client engine and the agent each had their own "priority work, then one bulk
step". Priority was also a cliff: one burst, or a few large reads, made a database bulk for a while, although
it stayed within its reservation.

**Design.** `ArrivalCurve` decides whether a request conforms, as in pClock. `CoreScheduler` runs every use of a
core as a job with a priority and a deadline. Reservation, limit and weight tags are unchanged.

## The order of conforming work

| Option | Result |
|---|---|
| Earliest deadline first, as in pClock | Rejected on paper. A lower tier's overdue burst outranks a fresh premium request |
| Strictly by tier | A nearly saturated agent core spent all its time on unbatched premium requests. The standard tier's p99 through NBD was 7.6 and 12.5 ms in two of three main jobs |
| By tier, but a lower tier that has waited 100 µs takes every other step (chosen) | Three main jobs through NBD had a worst p99 of 741, 313 and 350 µs |

A shard's UDP port carries all tiers, so it is read with the highest priority. Reading it with the priority of its
recent requests gave a worse p99.

## The arrival curve

- Small requests have a bucket of their own. Otherwise a scan would take the priority of the same volume's commits.
- Requests are charged even when they do not conform. Otherwise an aggressor would always have a reservation's worth
  of urgent requests.
- The debt is at most 30 ms, which the 3% margin repays in one second. 200 ms would take several seconds.
- A request must fit the remaining burst. Otherwise one token admits 1 MiB of urgent work.

## What it costs

[The main job](results-request-path.md#the-main-job) alternated with 0.1.0, three runs each. The worst p99 fell from
259 to 317 µs to 232 to 237 µs. **The aggressors' throughput fell by about 7%,** and by 9 to 20% in earlier series. The
cause is not traced. Changing the dispatch lead, the receive delay, the send delay or the `busy` limit moved it by less
than the noise.

## What remains

- The weaker algorithms are still branches of `qos::Scheduler`.
- `bench/isolation` and `bench/overload` have not run on this scheduler.
