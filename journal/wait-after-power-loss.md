# The wait after a power loss stays

## The problem

After a power loss with 4 of 400 nodes dead, 14% of the volumes with two copies wait for `replacement_timeout` or `keel node remove`. The
target was 1%, but never at the cost of a right answer. **With two copies it cannot be met without a guess, so the wait stays.**

Every member has restarted, so every one is [unconfirmed](bugs/corrupt-log-end-loses-write.md). A stripe waits if any of its three members
is on a dead node: 1 - C(396, 3) / C(400, 3) = 3.0%, or 14% of volumes with five stripes.

## Why two promises cannot decide

Take the replica A, the witness W, and the dead replica B, and two histories:

1. The holder acknowledges x at A and B. Power fails. A's disk returns to its state from just before x: a flipped bit in the last log block, a
   cache that ignored a flush, or a virtual disk from a recent image.
2. Power fails just before x is submitted.

A's disk, W's disk and etcd can be equal bit for bit in both, because the witness sees no write of a clean view, and x is younger than the
last heartbeat. Any rule that continues in 2 continues in 1, and then returns the data from before x, although B may start a minute later
with x. With B alive and W dead it is the same: the holder may have failed over to A and W an instant earlier.

The mutation `trust_restarted_member` is that rule, and the simulator reports a lost write for it.

## What would have to change

| Idea | Verdict |
|---|---|
| An intact old block at the log's end proves that nothing was torn there | It excludes the flipped bit. A lost flush and an image leave exactly such a block |
| The generation in each heartbeat | It bounds the loss to the last second, and history 1 fits into that |
| Continue if the stripe was idle at the last report | The next write needs no controller, and must not |
| Tell the witness each acknowledged sequence | It would have to be durable before the acknowledgement, which makes the witness a third member of every write, without a third copy |
| Serve the blocks that were not written recently | Nobody alive knows which those are |
| Continue if both replicas promise the same view, and each failover waits for the controller | It helps only a third of the stripes, from 14% to 10%, and failovers would need the control plane |
| A shorter timeout | It only makes the same guess sooner. `keel node remove` lets an operator who knows make it at once |

## What meets the target

With three copies, any four promises suffice, so a stripe waits only if two of its five members are dead: 0.074%, or 0.4% of volumes with
five stripes. A volume that must not wait can be [converted](conversion.md).
