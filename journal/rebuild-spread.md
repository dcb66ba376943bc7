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

## From 18.8 to 14.7 minutes

The first version stopped at the limit of a 64 GiB stripe. One replica is left, its shard may send 61 MB/s, and no choice of targets or order
changes that. Two things can:

| Option | Result |
|---|---|
| A higher limit for a stripe's last copy: 33% in place of 25% | It needs no further stripe. Rejected, because the 25% are a promise to the neighbors, and an operator can already choose it with `keel cluster recovery` |
| Stripes of 32 GiB | Not run. They add 60% to the stripes, and the volumes above 1 TiB keep larger ones, because a volume has at most 32 |
| Stripes of 48 GiB (chosen) | The largest round size whose copy, 14.1 minutes, is below the target |

Minutes from the loss to a swap; a node's include the timeout of 10. Rows 2 and 3 each add to the previous one.

| Change | Disk: mean | 90% | Last | Node: mean | 90% | Last |
|---|---|---|---|---|---|---|
| Before | 18.8 | 19 | 38 | 33.4 | 47 | 95 |
| 48 GiB, and count the stripes that a store shares with a node in both directions | 18.0 | 27 | 43 | 29.1 | 38 | 56 |
| Count pairs of stores too, ignore a node's first shared stripe, and compare up to 24 stores while the best repeats a pair | 14.7 | 17 | 32 | 29.7 | 38 | 59 |

- **The node's queue was an asymmetry.** The second replica avoided a store that already shared stripes with the first one's node. Nothing kept the first
  one's store from sharing five with the second one's node.
- **Fixing that made the disks worse,** which I had not expected. A store has 213 partners among 400 nodes, so two thirds of all candidates share one
  stripe with the node in some direction. That drowned the pairs of stores, which decide a disk's rebuild, and a quarter of its copies shared a source.
- The model now takes a copy's end within its step of a minute, which accounts for about 0.5 of the first row's minutes.

**The price** is 27% more stripes for new volumes: 339,304 in place of 267,886. The controllers' memory grows with them, and so does the number of volumes
that two simultaneous failures hit: a power loss that leaves 4 of 400 nodes dead destroys 25 volumes with two copies in place of 20. The annual risk from independent
failures stays at 3%, since unreadable bits dominate it. So this buys the target, and no durability. Existing volumes keep their stripes.

## Calibration

`bench/rebuild` wipes one of three nodes (`ram` media, the `nvme` profile, blocking shards) at the model's limit of 61.4 MB/s. The machine had a load of 85.

| Copies | At the limit, s | From the loss to the last swap, s |
|---|---|---|
| One of 128 MiB | 2.2 | 3.1 |
| One of 2 GiB | 35.0 | 36.4 |
| Two of 512 MiB to one store | 17.5 | 18.5 |

That is 0.9 s for each copy and 98.7% of the limit, and two copies share a store's limit without a loss. The model uses 1 s and 98.5%. Nothing of the size of a real disk
was copied, and the shards were idle: on a saturated one, a copy falls to its reservation, a fifth of the limit.
