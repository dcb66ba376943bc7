# A modified client exceeds its cap

Stated as a limit by the models that developed [confinement](../confinement.md). **Open;** no fix exists within the present protocol.

A shard allows a volume its whole cap, because all load may go to one stripe. Only the controller adds up the shards' usage
and confines a client that does not pace. And only the client knows which pieces belong to one application request.

In the model of four shards, a client that does not pace has a cap of 3,000 IOPS and 125 MiB/s:

| Case | Busiest second ÷ IOPS cap, after the first |
|---|---|
| A controller runs, and the request counts are true | At most 1.05 |
| No controller runs | 4.0 |
| No piece is marked as the first of its request | 8.5 |

## Without a controller

A shard that hears from nobody but the client cannot tell two cases apart: an honest volume whose whole cap goes to this shard, and a
modified client that sends the same frames to every shard. It must serve both alike. So either the second gets its cap from each shard, or
the first gets only a share of its cap.

The second choice was tried in the model: without a controller, every volume is confined. On eight shards, with a cap of 3,000 and a
reservation of 2,000:

| Client | Even load | All load on one stripe |
|---|---|---|
| Modified | 2,391 | 602 |
| Honest | 2,405 | 601 |

That keeps the cap, but a controller outage would cost honest volumes a fifth of their cap and up to 70% of their reservation. Allowing each shard the
whole reservation restores the excess. A check of the client's own `request_count` would pass the test, but a modified client can send zeros, and
the counter jumps after a stall, so it could confine an honest one. A fix needs a channel between nodes, [which they lack](../confinement.md#who-adds-up-the-counts).

## False request counts

No fix exists. The 16 adjacent reads of 4 KiB that a modified client merges are, frame for frame, one honest read of 64 KiB. And an honest
client sends unmarked pieces too: the rest of a request that crosses a chunk, the append of a partial write, and every repeated read. Counting those would
confine it. Only bytes are known to the shards, and each bounds them.

In both cases the excess is bulk work that competes by weight, like that of a volume without a cap. It takes no neighbor's reservation or budget.

`ModifiedClientTest.KeepsItsCapWithoutAController` and `KeepsItsCapWithFalseRequestCounts` are expected failures.
