# Metering for bills

**Problem.** A bill needs each volume's allocated bytes and cumulative I/O. The only counters were an agent's metrics, which start again
with each attach and which native clients lack. No controller knew the size of a single volume. The totals must survive restarts,
count nothing twice, and not make etcd grow.

## Who counts

| Option | Result |
|---|---|
| Shards | They need no trust in the holder, but see pieces: a 1 MiB write is 32 requests on two replicas, and retries, hedged reads and resyncs add more. A tenant could not check such a bill |
| Prometheus over the agents' counters | It misses native clients and any attachment shorter than a scrape interval |
| Holders (chosen) | They count what the application submitted. They have a host's token, and are already trusted with the volume's key |

## Counting once

| Option | Result |
|---|---|
| Add up the activity that holders report each second | A lost answer repeats an interval, and a failed call drops one |
| Totals since the attach, keyed by `attach_epoch` (chosen) | A report is idempotent, so it may go to any controller, twice, or late |

The volume's record keeps the totals of its last four attachments, and the highest epoch that it has dropped. A report for a dropped
attachment is ignored. Every failure therefore bills too little, and none too much.

## When to write

The rates are computed for 100,000 active volumes, not measured.

| Option | Writes a second | Result |
|---|---|---|
| With each report | 100,000 | Far above what etcd commits |
| The holder asks for a write every 10 minutes | 167 | A killed agent loses up to 10 minutes, and a small cluster shows nothing for that long |
| Each controller queues the volumes, and writes the oldest 50 once a second (chosen) | 50 for each controller | The delay is 5 s in a small cluster, and 11 minutes with three controllers at that size |

A killed agent loses only what it has not reported, which is under 2 s of I/O. A killed controller loses its queue, so a holder repeats its
totals every 10 s until an answer says that etcd has them. A detach carries the final totals in the write that it needs anyway.

The totals are in the volume's own record. A separate small record would make each write cheaper, but a rename, a deletion, a detach and a backup
would each have to keep the two consistent. A deletion adds the totals to one of 32 records of the tenant in the same transaction. With
one record, concurrent deletions of a tenant would all conflict.

## Allocated bytes

Only the stores know them. A node's record is written with every heartbeat, so it cannot hold a size for each member. Instead, every
5 s a heartbeat carries the sizes that have changed, and every 5 minutes all, and the controller queues those that differ from the volume's record.

The size of a stripe comes from one replica, the first one in the pair. Two replicas can differ for good, for example while one is stale, and
their reports would then overwrite each other for ever.

## After a rollback

The older snapshots then belong to a predecessor, which the first report skipped. A tenant could keep them unbilled.

| Option | Result |
|---|---|
| Add the predecessor's allocated bytes | It bills the writes that the rollback has discarded, which nobody can read |
| Add what its snapshots book, at most its allocated bytes (chosen) | An upper bound. As for a clone, the blocks that the volume shares with its snapshot count twice: 64 MiB become 128 MiB |
| Also subtract that snapshot | Exact only until the volume overwrites those blocks. After a full overwrite the snapshot is unbilled again |

An exact figure needs a store that reports which of a clone's blocks it still shares.
