# Moving members off a slow device

**Problem.** An `nvme` device that becomes ten times slower takes 0.8 ms for a read. That is below the 2 ms at which a
holder [leaves a slow member](slow-members.md), and within every budget. But each uncapped volume with a stripe on it
runs at that stripe's rate, so a cluster of four lost over 60% of its throughput, for good and without an alert.

| Option | Result |
|---|---|
| A lower threshold at the holder | Not built. The stripes would stay degraded until their witnesses fill, because nothing replaces a node that is up |
| Let the [learned write cost](write-cost.md) lower the capacity, and the rebalancer relieve the overbooking | Not built. The shard learns only from requests that miss a budget, and a lightly booked store is never overbooked |
| **The node compares the device with its calibration, and the rebalancer empties the store** | Chosen. Every write stays on two replicas |

`media::MonitoredDevice` times one read and one write in every 100 ms. A false alarm would copy a whole store, so:

- **Load does not count.** A sample is late after four times the calibrated time of what was submitted meanwhile. By
  Little's law, about that much was ahead of it.
- **A stalled thread does not count.** The request must still be outstanding after a poll.
- **Garbage collection does not count.** Over 80% of the samples must be late, for at least 5 s.
- **A common cause moves nothing.** If over a quarter of the stores are slow, only the alert fires.

Holders read from the faster replica, and an emptied store has no reads at all. So a suspect device gets ten probe reads
a second, which also show its recovery.

## Results

`bench/media --cases slow-device`, three runs on a 32-vCPU EPYC guest. `slow` is also the lasting state without this change.

| Phase | Worst p99 ÷ budget | Total kIOPS |
|---|---|---|
| `before` | 0.23, 0.24, 0.21 | 675, 716, 786 |
| `onset`, 6 s | 0.79, 0.65, 0.81 | 578, 590, 637 |
| `slow`, 8 s | 0.85, 0.72, 0.86 | 277, 269, 277 |
| `moves`, 30 s | 0.78, 0.64, 0.79 | 518, 509, 526 |
| `after`, on three devices | 0.22, 0.23, 0.23 | 578, 548, 580 |

**Not covered.** A device that is already slow at its calibration is taken as it is, and sells a lower capacity. A
block device is calibrated at each start, so a restart clears the state. The stores here are small: emptying a real one
takes as long as a drain.

One run on a busy 2.8 GHz Xeon guest had 0.67, 3.4, 0.95, 3.2 and 0.32 of the budget in those five phases, at 495, 378, 246,
342 and 430 kIOPS. The generator was late by up to 2 ms at its p99.9, so the run does not show how much of that the moves cause.
