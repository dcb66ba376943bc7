# Changing an attached volume

## Problem

Tier, rates and size must change within a second, on the holder and on the shards, without the
controller ever calling either. An increase must not take capacity that is promised to a neighbor.

## Reaching the holder

| Option | Result |
|---|---|
| A long poll | Not built: the HTTP server would need a waiting thread for each of 2,000 hosts |
| The CLI tells its local agent | Not built: it misses native clients and other hosts |
| Report more often | Chosen. The period went from 750–1,250 ms to 550–750 ms, and repeated reports omit their stripes |

Shards needed nothing: a channel already sends a changed capability ahead of its next request. The
record keeps the update's revision until a report confirms it, so the CLI returns only when a script
may rely on the change. For a 2 TiB volume attached over NBD, 30 consecutive updates took a median of
681 ms and at most 802 ms from the start of the CLI to its exit. Consecutive updates always wait a
whole period, so that is the worst case.

## An increase that fits the cluster but not the volume's stores

1. **Refuse it.** Users would see a refusal beside plenty of reservable IOPS.
2. **Grant it, and let the rebalancer catch up.** The stores are overbooked for as long as the copy
   takes, which can be hours, and a concurrent creation can take the room that it counted on.
3. **Book the destinations now, and grant it after the moves.** Chosen. A stripe has only one
   candidate, but all three members may have to go, so each member has a `destination`. The final
   failure domains are distinct, so one move never blocks another, and any order that keeps them
   distinct finishes. The rebalancer uses the same field.

## A sync that spans a growth

Reading the code for uses of the size found a way to lose data. A sync listed blocks up to the size in
its capability, and then advanced to the source's `settled_through`. If it waits for its connection
while the volume grows and a write lands in the new range, it advances past a block that it never
copied. Syncs now list the whole key range, which costs nothing in a sparse map.

With that bug put back, 40,000 random schedules passed, although 7,349 of them grew a volume: the
sync must be delayed for a whole report period, and the forwarded write must be lost. The scripted
`ResizeTest.SyncThatStartedBeforeTheGrowthCopiesTheAddedBlock` fails at once. The same seeds granted
an increase after moves only 4 times, because 3 to 5 nodes seldom have room; unit tests cover that.
