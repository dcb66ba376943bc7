# Selecting the weaker schedulers

A benchmark has to show each failure before it shows the cure, so FIFO, per-node mClock and dmClock must
run on the real data plane, and shards, native clients and agents must agree on which one is in use.

| Option | Cost |
|---|---|
| A scheduler class for each | A virtual call on the I/O path, and three more schedulers to keep |
| A key in each daemon's configuration | Three keys that can disagree, and one more in the public API |
| **A field of the volume's QoS settings** | 8 bytes in a capability. It already reaches everyone, signed |

Each algorithm is Keel's with mechanisms switched off. FIFO orders the weight heap by arrival. Both clocks
lose the base share and the gates, and forfeit their credit when a flow goes idle, which is the textbook's
`max(previous + 1/r, now)`. mClock also ignores the counters.

Credit windows and the device queue stay, so the three are somewhat better here than on their own.
mClock with rates divided by the stripe count is not selectable.

[The results](results-0.1.0.md#weaker-algorithms) have the figures. The design's model had predicted 12.6 ms,
336 µs and 489 µs for the victims, and 6.2 and 1.14 times the cap; the real cluster has the same pattern. The
model's 0.04 of a skewed reservation under FIFO came out as 0.037.

## A separate implementation

The three algorithms were at first nine branches in `qos::Scheduler`, and every flow carried their counters. A reader could
not tell the product's algorithm from them, and each change had to keep all four working.

| Option | Result |
|---|---|
| Delete them, and compare only in `tests/` | `--qos-algorithm` is released, and the comparison is about the real data plane |
| Emulate them by editing policies and counters before the scheduler | FIFO and dmClock's limits cannot be expressed so |
| **`qos/comparison/`: a textbook scheduler, and a subclass that passes all flows to it** | Chosen. The subclass is final, so a call costs one predictable branch and no indirection |

The textbook scheduler no longer inherits what the branches had left on: turns among reserved flows,
the charges for map pages, and the backlog that steers reads. The cap gates and the arrival curve still ask for the
algorithm, once each.
