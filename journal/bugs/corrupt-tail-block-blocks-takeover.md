# A takeover that could not read a tail never ended

Scripts: `corrupt_tail_block_blocks_takeover` and `takeover_waits_for_hung_disk`, found by a model that tested the core.

## How it showed

- A holder crashed, one replica's disk was replaced, and one bit of an unsettled write was wrong on the other. No block
  of the stripe was ever readable again, and a salvage refused, because only one member was lost.
- A replica's disk stored the promise and then hung at the read of the tail. I/O waited for as long as the hang, 40 s,
  although the other replica had the write.

## Cause

`Takeover::read_tail` knew one way to get past an unreadable write: all three members promise, and only one has it. In
every other case it started again. And it asked the first member that answered pings, which one with a hung disk does.

## Fix

If nobody can read a write that may be acknowledged, the history is *settled* through it. The members merge it as it is,
and the repair of corrupt blocks takes over, so only its own blocks fail. That happens if a pair of one view has stored
it, if all three have promised and two have it, or once the controller has given the absent member up. Until then the
takeover waits, and the status says for what.

Staging the write as a lost extent was suggested by the model that found the bug. Tails, the log and the wire would all have needed a new
kind of write, and the write's intact blocks would have been lost too.

A healthy member is asked first. A hung one is the last resort, and the takeover starts again without it if the other
two can be trusted. Never asking it would block a takeover whose only copy is on a very slow disk.

## Cost and tests

None in normal operation. With one disk hanging, I/O resumed after 0.7 s. `UnreadableTailTest` has the four schedules;
three fail without the fix, and the fourth shows that the takeover still waits for an intact copy.
