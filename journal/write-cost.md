# Learning the cost of writes and the queue bound

**Problem.** On the [`flash` profile](flash-profile.md), imports raise a premium volume's read p99 from 0.2 to
10 ms. The device queue cannot prevent it: writes leave it in 20 µs, and occupy the dies later. Their rate must be
bounded, not their depth. On a real disk the calibrated queue is too short instead: one light tenant halves the
bulk rate.

## Options

| Option | Result |
|---|---|
| ReFlex: an offline curve gives the token rate for the tightest latency target, and a write costs 10 tokens | The tightest tier and the common token rate are kept. A curve does not follow a device that slows |
| Gimbal: delay-based congestion control and an estimated write cost | Only its abstract was at hand. The feedback is kept, but on the p99: at the limit, `flash` has its idle median |
| A first attempt, `experiments/write-cost-estimator.patch`: each late request raises the cost of bulk writes by 1% | It blames writes for all lateness. On a disk that other programs used, imports fell from 104 to 11 MiB/s for nothing |
| **One load factor, regulated against the budget or the baseline** | Chosen |

`qos::LoadRegulator` lowers the factor for each late conforming request and raises it for each timely one, so that
0.7% are late. Below 1, writes cost the calibrated time divided by it, and the queue bound falls with its square root.
Above 1, which only disks with a shared sync reach, the bound grows. With `nvme` it stays at 1.

- **All writes are charged, and only optional ones wait.** After the sustained rate halves, the total must fall by 2.5
  and the imports by 7, so regulating the total is faster.
- **Pacing closes the weight phase, and does not pause flows.** The tags then divide the learned rate by weight.
- **The baseline** is the p99 while optional requests take under 1/64 of the device. If it exceeds the budget, the
  limit is 1.4 times its highest value of the last minutes. A probe of 600 ms in every 30 s refreshes it, but only
  where it is used. Probes start at multiples of the clock, because shards may share a disk.
- **A probe holds the lowest load and does not stop.** The first version stopped, which would stall a volume without
  a reservation, and the last sync of a view change, for that long.

## What failed on the way

These runs are on simulated time: three shards, victims at 25,600 IOPS with 70% reads, and two imports. The highest
fixed caps within 1 ms are 168 MB/s, and 30 MB/s at half the sustained rate.

| Step | Imports, MB/s: full; half |
|---|---|
| The first regulator | 122; 13 |
| Paced requests no longer count as the shard's backlog | 146; 20 |
| A target of 90% of the budget instead of 88% | 149; 20 |
| Larger steps after 500 timely requests in a row | 151; 22 |

**The backlog** was the surprise. Holders send reads to the replica with less of it. The import's backlog collects on
the shard that paces hardest, which then got 7% of its reads, had nothing to learn from, and kept its low rate.

**A shared disk** defeated the first regulator as it had the first attempt: the p99 alone moved between 3 and 34 ms
within seconds, and the total fell from 110 to 256 MiB/s to 29 to 74. Three changes answer that: one stall counts once,
the highest baseline is remembered, and samples at the lowest load count as baseline. With simulated stalls of 2 to 30 ms,
imports keep 89 to 113 MB/s over 35 s, of about 118 without pacing. The loss is one dip of up to 10 s, when the stalls first get
longer. Treating every load below 1/2 as baseline on such a disk did not help.

Counting a stall once slowed the reaction to a new import: the first second's p99 rose from 1.0 to 1.25 ms. Larger steps
for late requests that follow each other closely restore it. They do little for the second in which the sustained rate
halves (2.0 ms), because the device's collection follows the last 100 ms.

**A baseline that ratchets.** Where the victims alone have a p99 of 2.4 ms on `flash`, the first probe raised it from 3.3
to 4.9 ms for good. It took samples 100 ms after the import slowed, while the device still collected garbage. It now
waits 300 ms, and the p99 stays at 3.4 ms. A new peak also used to reset the load to 1, which cost a second at 9.6 ms.

## Admission

The reported capacity follows the factor with a time constant of 5 s, but only while pacing holds writes back or the
writes exceed the estimate. A light import says nothing about the limit. It is forgotten in hours, so that one bad
minute does not refuse volumes for ever. A disk that misses the budget with hardly any writes gets its
capacity back: simulated stalls had halved it before the baseline showed them.

**Not solved.** A shard learns only from optional writes beside conforming requests. Until then it sells the calibrated
rate, at which `flash` misses 1 ms. An import that is striped over several shards teaches only those that pace it.

## With real processes

`bench/media`, on a 32-vCPU EPYC guest whose other CPUs were compiling. On `flash`, in two runs, the first with an earlier regulator:

| | Worst p99, µs | Imports, MiB/s | Best fixed cap |
|---|---|---|---|
| Beside imports | 848, 897 | 133, 142 | 160 |
| 7 s in which the sustained rate halves (second run) | 922 | | |
| Afterwards | 881, 872 | 21, 21 | 26 |

With `nvme` beside 24 volumes at depth 256, three alternating runs gave 607,000 to 763,000 IOPS before and 682,000 to 778,000
after. The p99 was 0.27 to 0.34 ms before, and 0.26, 0.33 and 16 ms after. Both versions had phases of 6 to 20 ms soon after
the prefill, probably while the stores grew; pacing cannot delay a conforming request.

**`file` media misses its target** of 1.5 times the p99 alone at 75% of the disk's rate. The builds used the same disk. The
victims' read p99 *alone* was 0.3 to 43 ms in phases of 4 s, and fio's rate of large writes 305 to 1,034 MiB/s. Each cell has
the worse ratio of the median p99, and the total ÷ fio's:

| | Depth 256, 70% reads | 30% reads | Imports |
|---|---|---|---|
| Calibrated queue | 1.51; 0.78 | 0.62; 1.08 | 1.57; 0.47 |
| The same, while the disk was quieter | 0.82; 0.63 | 1.61; 0.62 | 1.57; 0.50 |
| The same, while it was noisier | 0.45; 0.73 | 0.47; 0.66 | 0.59; 0.54 |
| Learned queue | 1.55; 0.66 | 1.02; 0.95 | 1.68; 0.76 |
| The same, another run | 1.11; 0.92 | 4.04; 0.79 | 6.14; 0.39 |
| The same, a third run | 1.35; 0.59 | 11.5; 1.79 | 0.39; 0.48 |

The noise is larger than the difference. What the bound does is clear from fixed multiples of it, in two runs each:

| Multiple | Depth 256, MiB/s | Imports, MiB/s | Victims' median read beside depth 256, µs (100 alone) |
|---|---|---|---|
| 0.5 | 125, 122 | 362, 348 | 161, 171 |
| 1 | 207, 191 | 513, 424 | 179, 194 |
| 2 | 309, 324 | 693, 740 | 226, 234 |
| 4 | 370, 436 | 700, 922 | 342, 317 |

fio alone, in seven alternating rounds, leaves little room: at 80% of the disk's rate of large writes, a light writer's median
p99 is 1.44 times that alone, and at the full rate 4 times.

**A weakness.** After a noisy phase the baseline is too high until the next probe. The queue then grows to its maximum, limited
only by the budget, and the p99 exceeds 1.5 times that of the quiet disk.
[disk-pacing.md](disk-pacing.md) compares with the lowest recent baseline instead.

## At the fleet's fan-in

With 300 clients that behave like databases, the premium volumes' p99 is 0.75 ms without any import. Giving the device
90% of the budget then misses it. In the remedy, holders report the *overhead* of their last request, its time in queues
and in the network, and the device gets the budget less 1.25 times the mean. Three runs each:

| | 300 clients: worst p99 ÷ budget | Imports, MiB/s: full; half | Few clients: p99 ÷ budget | Imports |
|---|---|---|---|---|
| 90% of the budget | 1.16 to 1.22 | 162 to 164; 42 to 44 | 0.82 to 0.92 | 138 to 142; 18 to 21 |
| Less the overhead, 90% at most | 0.92 to 0.98 | 103 to 116; 22 to 28 | 0.87 to 0.94 | 142 to 147; 20 to 23 |
| Less the overhead, 100% at most | 0.93 to 1.00 | 99 to 110; 23 to 24 | 0.91 to 1.00 | 155 to 156; 23 to 26 |

The last row leaves no slack. Half the regulator's gain changed nothing. In another series beside a cluster with `file`
media, the second row's imports got only 91 to 130 MiB/s with few clients; the cause was not traced.

Admission followed: 83,000 reservable IOPS at first, and 15,000 to 50,000 after the halving. The `flash` profile's costs
come from the same calibration as a disk's, on simulated time. Only those of `nvme` are computed from its parameters.

The margin was first bounded by the highest baseline. In a unit test, one collapse of the load raised that to 740 µs for
minutes, which removed the margin. The lowest baseline now bounds it. After that change, one run on a busy Xeon guest had
0.90 to 0.95 of the budget with few clients, at 145 and 21 MiB/s. With 300 clients it had 1.9 alone and 1.1 to 3.3 beside
imports of 82 and 19 MiB/s, while the generator was up to 12 ms late at its p99.9.
