# `busy` by time

**Problem.** A volume refused requests beyond a fixed count. On an overloaded cluster, that count took seconds to
complete, so clients saw long waits and no `busy`.

| Option | Result |
|---|---|
| The shard refuses a request that it cannot start in time | Not built. The other replica may have taken the write, and `busy` must mean that it took effect nowhere |
| Expire requests in the client's queue | Not built. The refusal comes after the wait instead of at once |
| The client limits its backlog to what it completes in a target time (chosen) | No message, and no setting |

`BacklogLimit` divides a mean waiting time by the mean backlog that the requests found. Time behind the volume's own caps
does not count.

## Which waiting time

The first version used the latency of the requests that completed. It met the 50 ms on simulated time, but not on a real
cluster. There, a volume's backlog collects at its slowest shard, while its requests to the others complete at once and
keep the mean low. `bench/fan-in --case backlog`, with twice the peak offered:

| Waiting time | Target | p99, ms | Longest accepted request, ms |
|---|---|---|---|
| Latency of the completed request | 15 ms | 66 | 127 to 136 |
| Age of the volume's oldest request (chosen) | 10 ms | 27 | 58 |

In those runs, the goodput stayed above the closed loop's peak. Four later ones with 20 client cores had 0.90 to 1.12 times
the peak, and a longest request of 62 to 74 ms. [A smaller debt of the shifted tag](lone-requests.md#longer-turns) made
that 46 to 51 ms.

## Volumes of different weights

Those runs had equal volumes. In `bench/rates --cases weights`, accepted requests of weight 1 waited for 0.8 s. A volume whose
backlog had drained saw prompt replies, so its limit returned at once. It then sent thousands of requests, and waited while it
repaid them. The limit now grows with a time constant. Single runs, with [the corrected credit](weights.md#in-the-credit-of-heavy-flows):

| Time constant | Longest accepted request, ms | Largest error of a weighted share |
|---|---|---|
| None | 707, 728 | 17, 14% |
| 25 ms | 56, 56 | 7, 23% |
| 100 ms | 40, 50 | 31, 30% |

50 ms was chosen between them; its own longest request was not compared. Short backlogs cost accuracy, because weights act only while a volume waits at the shard.

## A volume that retries

Refused requests count as offered load, so a volume that retries never conforms. Once its requests took over 10 ms, its limit
fell to one request, whatever it had reserved: 124 of 250 IOPS in `busy_test.cc`. Its reservation is now accepted in any case.
Without a bound, that made requests wait for 268 ms on shards that could not serve their reservations. So it ends at a
backlog of 30 ms of the reservation.

## What remains

Volumes within their reservation were spared, even on shards that had become [slower than admission assumed](lone-requests.md#what-remains).
[A later fix](bugs/long-waits-without-busy.md) bounds their wait too.
