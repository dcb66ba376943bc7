# What the rebalancer measures, and why it stops

## Problem

Admission books one volume's skew on each shard. When several skew onto the same one, each keeps only
its base share. New nodes stay empty.

## The signal

| Option | Why not |
|---|---|
| Utilization | Uncapped volumes saturate every shard while all reservations are met |
| The scheduler's tags | A shifted tag that lags says that a volume is short, but not by how much, nor which stripe |
| The holders' reports | They go to any controller and write nothing, so the leader does not see them |

A shard already knows enough. With the holder's `delta` counter, a member's share of its volume's
traffic is `local blocks / delta`. Its demand is that share of the reservation if it is backlogged here
(summed queue time above the interval), and otherwise at most what it got. That costs two additions a
request, and the heartbeat carries the 16 busiest members.

The limit for a destination is 95% of what the saturated source served, scaled by capacity, because a
nominal capacity that is too high would move the overload around.

## Not flapping

- A condition's time rises while it holds and falls while it does not, so one odd heartbeat neither
  starts nor resets the delay.
- A store takes part in one round at a time. Its demand is wrong while members are in transit, and its
  booking counts them twice.
- A move to fill a store must leave the source the fuller one with 3/4 of the member moved, so the sum
  of squared loads falls. Filling starts only below 80% of even in every resource: otherwise each
  deletion in a small cluster would start copies.

In the unit tests, ten volumes with 400,000 reserved IOPS on a shard of 200,000 need 5 to 7 moves, and
none follows. Adding 20 nodes to 180 moved 48,561 members, 1% more than their even share.

## A fully booked cluster

There no store admits the busy member, although most are idle. It may overbook a store that is not yet
overbooked, which then returns quiet replicas to the room that the move left. I expected that to end
within capacity. It ends up to 2% above it in the test, because members of 2,000 IOPS cannot repay one
of 2,500 exactly.

## What went wrong

- A move is repair work, and repair work takes the lease of a silent holder. Adding a node would have
  fenced every tenant that was merely cut off from the controllers. Such a move is now cancelled.
- The leader drops a planned transaction when its own renewal is due. The first version had already
  recorded those members as moved, and left them for 10 minutes.
- It moved members until the *mean* unmet demand was covered, which left the source at 100%. With 8 nodes at
  full speed, the lowest second 40 s later was 0.81 of a reservation. It now continues down to 80% of the
  destinations' limit, as long as stores below that admit the members: 1.05.
