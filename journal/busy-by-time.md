# `busy` by time

**Problem.** A volume refused requests beyond a fixed count. On an overloaded cluster, that count took seconds to
complete, so clients saw long waits and no `busy`.

| Option | Result |
|---|---|
| The shard refuses a request that it cannot start in time | Not built. The other replica may have taken the write, and `busy` must mean that it took effect nowhere |
| Expire requests in the client's queue | Not built. The refusal comes after the wait instead of at once |
| The client limits its backlog to what it completes in 15 ms (chosen) | No message, and no setting |

`BacklogLimit` divides the mean latency by the mean backlog that those requests found. Time behind the volume's own
caps does not count.

## Measured

On simulated time, with twice the capacity offered, no accepted request waits 50 ms and the goodput is at least 95% of
the peak. With 367,000 IOPS offered to a real cluster, 246,000 to 327,000 completed, against 205,000 to 302,000 without
`busy`. The 50 ms bound has not been shown there.

## What remains

Volumes within their reservation are spared. So if admission has [sold too much](lone-requests.md), their requests
still wait for seconds.
