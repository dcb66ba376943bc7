# How much can be reserved, and what broke the promise at 100%

`bench/rates` books everything that `keel cluster status` calls reservable, adds rivals of weight 1,000,
and kills a node. Figures are the worst volume's lowest second ÷ its reservation. Unless stated, they are
from an 8-CPU machine with 3 or 4 pinned nodes and 3 client cores.

## Booking half a read: a wrong guess

Admission charged both replicas for every read, and kept nothing for tags that run 5% fast. Four shards
at half speed then met every reservation (1.04 or more), but could reserve only 0.29 to 0.31 of their
peak, and rivals still got over half of the throughput with a node down.

A replica serves every write but only half the reads, so it was booked at the larger of the two, with the
other half under its partner's failure domain. Base shares follow the same cost. Shards served 270,000 to
350,000 writes a second against 200,000 reads, so with some slack the factor was 0.75: 334,000 IOPS
for four `nvme` shards instead of 271,000. Reservations held at 0%, 70% and 100% reads.

Then came the first run at full size: 8 nodes and 16 client cores on a 32-vCPU guest.

| Case, with 706,000 IOPS booked | Peak IOPS | Healthy | Node down |
|---|---|---|---|
| Uniform, 70% reads | 1,045,000 | 0.84 | 0.74 |
| Hot block, 70% reads | 1,055,000 | 0.39 | 0.75 |
| Moving stripe, 70% reads | 967,000 | 0.59 | 0.48 |
| Moving stripe, 30% reads | 778,000 | 0.23 | 0.21 |
| The same through NBD, 70% reads | 820,000 | 0.36 | 0.36 |
| Open loop at 95%, 30% reads: served ÷ offered | | 0.85 | 0.75 |

That is about 6 µs of a shard for each request, where 3 client cores had needed 3. The likely cause is
that more connections put fewer requests into each packet: one alone was separately measured at 6 µs.
The factor now uses 2.5 times the calibrated CPU cost of a write, which makes it 1 for `nvme` and keeps
0.75 for slower media. **That setting has not been run at full size.** It books 22% less, and by the
table it is still too much at 30% reads with a node down. The next step is to derive `capacity_iops`
itself from the unbatched cost, which would put small clusters below a third of their batched peak.

## The queue stood in the sockets

Adding two well-behaved volumes made the others miss by far. Every volume had the same latency, about
30 ms, so its rate followed its depth, and `ss` showed up to 2 MB in the sockets to a shard. Beside priority
requests, a shard works in steps, and those dispatched faster than they read. Three nodes, 30% reads:

| Variant | Healthy | Node down | Largest error of a weighted share |
|---|---|---|---|
| Before | 0.38, 0.37, 0.55 | 0.32, 0.28, 0.41 | 476%, 504%, 476% |
| Three more reads after a full one | 0.70, 0.39, 0.45 | 1.01, 0.51, 0.35 | |
| No weight phase for 100 µs after 256 KiB of full reads | 0.62, 0.37, 0.50 | 0.35, 0.34, 0.30 | 16%, 1%, 3% |
| **No weight phase until that socket is empty** | 1.22, 1.24, 1.05 | 1.22, 1.20, 1.03 | 6%, 9%, 3% |

The weight phase still gets a turn every millisecond, or one endless sender could close it. Throughput did
not change beyond the noise (394,000 to 511,000 before, 478,000 to 514,000 after).

In the second of the kill, the largest reservations still fall short in this setup: 0.81, 1.02, 1.01,
0.98, 0.68 and 0.60. The cause is not known.

## Smaller findings

| Problem | Change | Before | After |
|---|---|---|---|
| 40 ms of shifted debt used most of the 5% margin whenever the hot stripe moved (100% reads) | 64 requests of debt, within 5 to 40 ms | 1.008, 1.009, 1.013 | 1.044 three times |
| A view change restaged the writes in flight at the volume's reserved rate (31 IOPS, depth 16; six cases) | 128 blocks a second of it are free | 0.29 to 0.97 | 1.00 in each |
| An overloaded shifted phase gave unreserved volumes nothing | One dispatch in 33 goes by weight | 0 and 190 IOPS | 6,500 and 11,400, on shards twice as fast |
| The rebalancer never moved anything. A plan that the leader dropped still blocked its members for ten minutes | A member counts as moved only once it has been replaced | No move in 50 s | Unmet demand gone after about 35 s; worst second 0.57 and 0.90, with 8 nodes sharing 8 CPUs |

At full size the hot shard was *not* relieved within 45 s (0.39 before and after), with the overbooking
above. That run kept no logs, so it is not known whether any member moved.

## Booking the unbatched cost was not enough

`bench/rates --interfaces native --cases hot-stripe --duration 3s` at commit 2cb0337, once, on an idle
32-vCPU guest. The lowest second ÷ the reservation:

| Nodes | Reads | Reservable ÷ peak | Healthy | Around the kill | Node down |
|---|---|---|---|---|---|
| 4 | 70% | 0.33 | 1.32 | 1.03 | 1.05 |
| 4 | 30% | 0.42 | 0.89 | 0.47 | 0.41 |
| 8 | 70% | 0.62 | 0.56 | 0.67 | 0.84 |
| 8 | 30% | 0.72 | 0.25 | 0.15 | 0.18 |

The promise held only where a third of the peak was sold. Eight nodes had 1.2 to 1.4 times the peak of
four, while admission sold 2.3 times as much: a shard calibrates on an idle machine, and its capacity
falls when the machine is busy and its packets are emptier. Untried: admission by the capacity that a
shard observes while it is saturated.
