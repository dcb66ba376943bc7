# A resync exceeds the recovery limit

Stated as a limit by the models that developed recovery. **Open;** no fix was attempted.

On simulated time, a stale replica's shard has a limit of 1,000 blocks a second.

| Case | Busiest second |
|---|---|
| The volume is idle | 1,024 |
| The same with a reservation that equals the limit | 1,040 |
| The volume writes 1,000 blocks a second | 2,023 |

The holder forwards new writes to the stale replica, and these count against the volume and not against the recovery budget.

`RecoveryLimitTest.SyncStaysWithinTheLimit` and `ForwardedWritesCountAgainstTheLimit` are expected failures. The idle
volume is the second one's control, and passes within 5%. The first has no control, because no sync was found without the excess.
