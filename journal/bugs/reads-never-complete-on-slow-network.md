# Reads that never complete, and two clocks that stop together

Scripts: `reads_never_complete_on_slow_network` and `reads_never_complete_with_slow_polling`, found by a model that
tested the clients. The same change closes most of the gap that [read-lease.md](../read-lease.md) admits.

## How they showed

- With a round trip of 1.2 s, or a program that polled once a second, writes completed and no read did.
- A holder and a replica in one paused virtual machine, cut off together during a forced attach, returned the old data
  of a block that the new holder had overwritten. `SharedClockTest` reproduced that in the simulator at the first try.

## Cause

Both come from a read that depends on time alone. It had to reach its replica within 2 s of the sending of a renewal,
which two slow round trips exceed. And if both clocks stand still, neither side sees those 2 s end.

## Fix

A read needs no clock once two members have answered a request that was sent after the read's submission: no later
holder had written by then. The lease already records that time, so the rule is one comparison, and the renewals that
follow a refusal now suffice for the read that was refused.

A shard's `hello` names its kernel by `boot_id`. If exactly one member of a stripe is on the holder's machine, that
replica serves only such confirmed reads. With two or three local members, a pause leaves no majority to a later holder,
so a development cluster pays nothing.

| Option | Verdict |
|---|---|
| Date the lease from the reply | A reply that waited in a socket would make a fresh lease, and stale reads |
| Recognize a shared clock by comparing readings | No new field, but machines that boot together could match, and two matches turn the protection off |
| Confirm every read | Also covers two machines that pause together. A lone read then takes 4 to 6 packets instead of 2, and waits for the slower of two nodes, which breaks the p99 budgets and the admitted capacity of every cluster. Not taken |

A wrong guess: the first unit test used a delay of 600 ms, as the script does, and passed without the fix. Its reading of
the shard's clock was from before the delay, and so exact. At 800 ms it fails.

## Cost

On a host that also runs a node, reads go to the remote replica. While that is late or down, a read takes one more
round trip. The wire protocol has version 3.

## What remained

Two *separate* virtual machines that pause together.
[Every read is now confirmed](paused-machines-read-old-data.md), which replaces this fix.

## Tests

`EpochCheckTest.AReadCompletesOnAVerySlowNetwork` and `SharedClockTest`.
