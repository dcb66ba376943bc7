# What a shard offers to admission

## Space

Only replicas' data was booked, up to 100% of a store. Under the default settings, on stores of 256 MiB,
an import into a degraded volume filled its witness, and a clean neighbor got `no_space` at 71 of its
160 MiB. Without any fault, the largest admitted volume failed at 341 of 351 MiB.

| Witness booking | Cost | Result |
|---|---|---|
| A quota of a few percent | That much of one copy | An import stalls after minutes of one node's outage |
| The whole stripe | 50% more | A third replica's price |
| The whole stripes of the worst failure domain | 1 / (D − 1) more: 33% with 4 nodes, under 3% with 40 racks | Chosen: no write waits while one domain is down |

For two domains, the shard holds witnesses to the unbooked space, and each keeps a quota of 1/64. The
first version stalled overwrites for a second at a time in a fully booked store: a member counts an
overwritten block twice until the next checkpoint. My first guess, the free-space threshold, did not
cure it. The count is now capped at the stripe's size.

## Disks

Each shard calibrated by itself, and cached a share that was right only if the others happened to run
the same phase at that moment. A shard that was added later measured the whole disk. Now one process
runs a thread for each shard behind a barrier, and caches the disk's total.

| Four nodes on one virtual disk, with other work on it | Write IOPS in all |
|---|---|
| Each by itself | 85,700 |
| Behind a barrier | 68,800, 68,900 |

On a busy disk a development cluster offered 12,000 reservable IOPS, not enough for two premium volumes.
Scaling its cost model would deepen the device queue and spoil its latency. `capacity_iops_min` raises
only what admission books, and the status says that it does.

## CPU

The costs were constants: 2.8 µs for a read and 3.2 µs for a write, on any processor. A node now runs
the real shard and client engine in one thread, and takes the median of the shard's thread CPU time, which
other processes barely change. The result depends on how many requests share a packet:

| Requests of each client at once | 4 KiB read | Write, with both copies in one packet |
|---|---|---|
| 1 | 5.9 to 6.2 µs | 3.3 to 3.5 µs |
| 2 | 3.4 to 4.5 µs | 2.1 to 2.4 µs |
| 4 | 2.1 to 2.7 µs | 1.5 to 1.6 µs |
| 8 | 1.4 to 1.6 µs | 1.3 to 1.4 µs |
| 16 | 1.3 to 1.5 µs | 1.0 to 1.1 µs |

Four is the choice. On a slower virtual machine it gives 3.9 to 4.8 µs for a read.

It is optimistic where the CPU is the limit. On that machine, with profile `none` and three shards
booked in full by 108 to 111 open-loop volumes, two of three runs met their p99 at 70% reads. With only
writes, the volumes got 0.7 of their load: 85,000 to 110,000 writes a shard, which is the
cost at depth 1. Booking that cost would also cap the `nvme` profile at 165,000 on the faster machine,
where a fully booked cluster does get its load. It is not done, and `capacity_iops` is the remedy.

## Later changes

Admission now books at most 200,000 IOPS of a core, whatever the calibration says;
[reservable-iops.md](reservable-iops.md) has the attempt to scale it instead.

That bound is now 160,000, so four cores sell 199,000 IOPS instead of 250,000. At 200,000 they sold more lone requests
than they could serve. Calibrating the lone cost would not have found this: on one core with warm caches it is 6 µs, and
between cores 10 to 14 µs.

A disk is booked at 3/4 of its calibrated writes, because small group commits add log blocks. At the full
rate, four fully booked nodes on one disk sold 0.71 of their peak at 30% reads, and one of two runs had a
lowest second of 0.53.

A development cluster sold 40,000 IOPS of shards that measured 17,000, and a warning is no remedy for a default
that breaks the promise. Its `capacity_iops_min` is now an option, which the tests pass. The default is 5,000,
so that the README's first volume fits on any disk.
