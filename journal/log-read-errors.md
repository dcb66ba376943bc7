# Read errors in the log

Simulator seed 416,319 reported `too few copies` after bit rot in several log blocks of one node.

Recovery tells a corrupt log block from a torn one by the later blocks, which record that it was
durable. Since `c24d056` it tolerates read errors beyond the first invalid block, because a growing log
can take an unreadable free block. But one request reads up to 16 blocks, and its failure discards all
of them. With a flipped bit in one block and an unreadable block after it, recovery missed the intact
later blocks, and opened the store without committed groups.

| Option | Result |
|---|---|
| Fail on any read error, as before `c24d056` | An unreadable block that was never used costs the whole store |
| Always read single blocks | 16 times as many requests in every recovery |
| After an error, read each block of the batch separately (chosen) | Up to 512 more reads for each batch with an error |

A corrupt group still passes for a torn one if every later block that records its durability is itself
corrupt or unreadable.
