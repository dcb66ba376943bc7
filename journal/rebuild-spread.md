# Spreading the rebuild of a lost disk

## The problem

With 400 nodes of 8 disks, a lost disk's stripes had one copy for about an hour on average, although 3,200 disks could share the work.
The targets were 15 minutes, and an hour for a node.

`keel_fleet rebuild --nodes 400 --rack-nodes 20 --node-shards 8 --node-iops 480000 --node-bytes 150000000000000 --volumes 30000` runs
the controller's logic on virtual time. All volumes are full, and the copies of a store share its recovery limit of 61 MB/s.

**The limit.** A stripe has one source and one target, so a stripe of 64 GiB takes 18.8 minutes, and the average one 17.5. No placement
does better. Fifteen minutes need smaller stripes or a higher budget.

## Where the time went

- **Targets.** A host whose store was lost got one new store, which was the emptiest of its 24, and so received most of its copies.
- **Sources.** A host's stripes pair its 24 stores at random, so a store shared up to five stripes with one other, and more with one node.
- Not the timeout: a disk that its node reports as failed was already replaced at once. Only a silent node waits for ten minutes.

Minutes from the loss to a replica's swap, for 4 disks and 2 nodes. Each row adds to the previous one. A node's times include the timeout.

| Change | Disk: mean | 90% | Last | Node: mean | 90% | Last |
|---|---|---|---|---|---|---|
| Before | 59.5 | 109 | 180 | 85.9 | 140 | 205 |
| Prefer the target with the fewest copies, counting those that it has yet to send | 31.6 | 54 | 94 | 50.4 | 76 | 169 |
| Go beyond the host's stores if none of them is idle | 28.1 | 53 | 94 | 45.7 | 75 | 169 |
| Place a replica where few stripes share its partner's node, after spreading the volume | 20.6 | 36 | 55 | 34.8 | 47 | 76 |
| The same before spreading the volume (rejected) | 18.9 | 19 | 38 | 32.4 | 47 | 66 |
| Before spreading it, up to an eighth of its stripes on a store (chosen) | 18.8 | 19 | 38 | 33.4 | 47 | 95 |

The rejected row could put two of a premium volume's four stripes on one shard. A wrong guess was that it would suffice to prefer stores
without any member of the volume, and then the fewest shared stripes: that gave 20.6, because the volumes with 32 stripes have most of the data.

A node's last copy is the longest queue at any of 2,000 sources, in steps of 19 minutes, so it varies: the two nodes of the last row took 65 and
95 minutes. Moving members to break up such queues was not built. A cluster that was placed before this change gains only the first two rows.

## Costs

A shard served 15 hosts before and after the new placement, and 16 after the six losses. The nodes' booked bytes are within 7% of the mean,
in place of 6%. Nearly each of a disk's 160 replicas has a partner of its own, in place of 125 in all, so a second failure hits one more often, but for a third of the time.

Clusters of up to 128 stores keep the old ranking. Every store is a partner of every other there, and the load decides.

## Order

Volumes got repair leases and copies first if they had any lost member. Now the one with the fewest replicas left goes first, so two copies
with one loss precede three copies with one, and a lost replica precedes a lost witness.

## Calibration

The model assumes that a copy runs at its limit. On a real cluster of six nodes (`ram` media, the `nvme` profile, blocking shards, a machine at a
load of about 80), a replica of 512 MiB was wiped three times. At the model's limit of 61 MB/s, which gives 8.7 s, each copy took 9.4 s from the candidate to the swap, as
seen by a polling client. At 256 MiB/s they took 2.2 to 3.0 s in place of 2.0. The candidate came at most 0.6 s after the node was stopped.
Nothing of the size of a real disk
was copied, and on a saturated shard a copy falls to its reservation, a fifth of the limit.

## Not changed

Stripes of 32 GiB would halve the limit, but add 60% to the stripes of the fleet, and so to its records and to the volumes that two failures
hit. `keel cluster recovery` can raise the limit instead: at 33% in place of 25%, the mean is below 15 minutes.
