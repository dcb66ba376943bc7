# A modified client exceeds its cap

Stated as a limit by the models that developed [confinement](confinement.md). **Open;** no fix was attempted.

A shard allows a volume its whole cap, because all load may go to one stripe. Only the controller adds up the shards' usage
and confines a client that does not pace. And only the client knows which pieces belong to one application request.

In the model of four shards, a client that does not pace has a cap of 3,000 IOPS and 125 MiB/s:

| Case | Busiest second ÷ IOPS cap, after the first |
|---|---|
| A controller runs, and the request counts are true | At most 1.05 |
| No controller runs | 4.0 |
| No piece is marked as the first of its request | 8.5 |

`ModifiedClientTest.KeepsItsCapWithoutAController` and `KeepsItsCapWithFalseRequestCounts` are expected failures.
