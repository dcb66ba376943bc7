# A resync starved behind the writes that were forwarded for it

Fixed. It was the first suspect for the resyncs of `bench/failover` that never ended, but their cause was [the placement](paired-nodes.md).
`RecoveryLimitTest.BusyStripesRejoinInTurn` shows that this one is real too.

A holder forwards its writes to a stale replica for as long as that syncs, and they [count against the recovery limit](recovery-exceeds-limit.md).
All stripes of a returning node sync at once. If their writes together reach the limit, all syncs share the reservation, a fifth of it.
They also end together, so none frees a part of the limit for the others, and every write is sent three times until then.

| Option | Result |
|---|---|
| Do not count forwards, or only up to half of the limit | Not built. It breaks the limit |
| No forwards in the first pass | Not built. All stripes would reach their second pass together |
| The shard refuses forwards, and the next pass copies those blocks | Not built. The passes grow if the writes exceed the limit |
| A sync waits for its turn in the shard, without forwards | Not built. It needs a message that tells the holder to start |
| **The shard preempts the latest syncs while forwards exceed half of the limit (chosen)** | Below |

`ForwardLimit` ends such a sync with `busy` when one of its forwards arrives, so an idle stripe never waits. The holder already stops forwarding then, and
retries after 100 to 300 ms. A sync tolerates more debt the older it is. The oldest, and any that follows a completed pass, always continue.

On simulated time, with a limit of 1,000 blocks a second, a reservation of 50, and 1,333 writes a second to the stale replicas:

| Stale replicas; blocks that each has missed | Until clean, s | With preemption | Blocks synced and forwarded | With preemption |
|---|---|---|---|---|
| 8; 64 | 5.6 | 1.0 | | |
| 16; 128 | 32 | 17 | 38,400 | 17,200 |

In the second row, the busiest second fell only from 1,435 to 1,308 blocks, so the limit is still not exact. The gain on real nodes was not measured by itself.
