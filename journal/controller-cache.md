# The controller's cache of etcd

## Problem

Grants and member lists must be true snapshots: a member list that is stale under a newer revision
deletes a live member. Reading them from etcd for each request does not scale, because a store's
list touches hundreds of volumes. So each controller keeps all records in memory and follows a
watch. But etcd 3.4 can lose watch events around a compaction, and a cache cannot be trusted to
say "fenced".

## Options

1. **Watch, and list everything periodically.** Not built. Between a lost event and the next list,
   the cache is wrong under a current revision, which is exactly the dangerous case. A list is also
   expensive: 53,300 volumes took 7.5 s of the controller's CPU.
2. **Detect each loss.** Chosen. Every transaction also writes the key `head`, with the number of
   its other writes. The key's version exposes a lost revision, and the count a lost event within a
   revision. Either one, or a foreign write, causes a new list, and nothing else does. The same key
   makes requests linearizable: read its revision, and wait for the cache.

Each request is a loop of "plan on the cache, commit conditionally, plan again" that ends when the
plan is empty. The reply therefore never depends on a transaction's result, and a timeout of etcd
needs no special case. The plans have no I/O, so the simulator can run them.

## Heartbeats in etcd

Every heartbeat is a write. Keeping them in memory would save that, but a node talks to any one
controller, so the leader would not know who is up, and a recorded generation would not survive a
restart. Compaction bounds the database.

The cost is per gateway request. With a read and a transaction for each heartbeat, etcd used 86% of
a core for about 300 heartbeats a second. Concurrent requests now share one read, and transactions
on different keys share one commit (`batcher.h`). Heartbeats completed in about 18 s, of about
18,000 offered by 1,000 nodes of 4 shards, in alternating runs of
`experiments/controller_scale.cc`:

| | Run 1 | Run 2 | Run 3 | p50 of attach |
|---|---|---|---|---|
| One by one | 4,463 | 2,588 | 3,540 | 224 to 345 ms |
| Batched | 8,462 | 9,801 | 11,648 | 58 to 79 ms |

etcd was on tmpfs, and everything ran on 16 CPUs with a load average of 75 to 93 from other work.
Only the ratio means anything. Neither version kept up with 1,000 heartbeats a second there, and
that rate is unconfirmed on an idle machine.

## What went wrong

- The compaction test never saw "has been compacted". The gateway ends an error response with an
  HTTP trailer, which cpp-httplib 0.11 reports as a read error. Every etcd error, including a full
  database, would have looked like a timeout.
- Cluster status first visited the volumes of every node that had started recently. After a
  controller's start that is all of them: with 53,300 volumes a status took 1.6 s on the loaded
  machine, held the cache's lock, and raised the p90 of heartbeats to 1 s. The state now keeps the
  set of unconfirmed volumes incrementally.
