# A corrupt write that one of three replicas had received destroyed its blocks

Found by seed 66042 with three copies, which the earlier runs of up to 39,000 seeds had not reached. It had two bugs, and the first hid the second.

All machines lost power while only one replica had a write. That copy then rotted, and a second replica's disk was rolled back and refused.

## The takeover never ended

The new holder settled the write, so a witness had to sync its corrupt blocks. A sync stores a block as lost only after a round of repair has asked every member.
Until then it fails, and with it the view change. The holder tried the next view 100 ms later, and the members then refused the repair's request, which had the old one.
With two copies, a round has two requests and mostly fits in between. With two corrupt replicas and five members it has six or eight, and 88 rounds in a row failed.

The holder now starts no view that needs the same source while such a round runs. A view that needs no sync starts at once, as before.

## The write should have been dropped

With that fixed, reads of the twelve blocks failed, although the third replica had their acknowledged data and only two members had a fault.
The takeover [awaits an absent member](../three-copies.md#a-takeover-after-a-power-loss) before it drops an unreadable write, in case a restarted one has lost it silently.
When the absent member was given up, it settled the write.

| After the absent member is given up | Wrong if |
|---|---|
| Settle it, as before | It was never acknowledged: two faults. Its blocks are lost |
| **Drop it** | It was acknowledged, and all three copies have failed, one of them silently. Reads return the previous data |

The second needs three faults, and is the same case in which a takeover already leaves out a write that two stores have lost. The wait stays, since the absent
member may return with the write. If it returns with it later, it is rebuilt. A stripe that may have acknowledged with two copies, during a conversion, still settles.

**Tests.** `ThreeCopiesTest.CorruptWriteThatOneReplicaReceived*` and `WitnessSyncsFromAReplicaWithAnIrreparableBlock*`, each with a mutation.
