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

## Tracing the shortfall

The guesses above blamed unbatched requests. But a failing run served 905,000 IOPS with 570,000 reserved,
so capacity could not be the whole cause. A temporary trace printed each shard's dispatches by phase and
its system calls, and each volume's [time accounting](time-accounting.md). With 8 nodes, 11 client cores,
30% reads and a node down, the mean times of a request in ms were:

| Volume | IOPS ÷ reservation | Client | Sockets | Scheduler |
|---|---|---|---|---|
| Skewed, depth 256 | 0.83 | 7.9 | **9.4** | 0.04 |
| Uniform, depth 128 | 1.35 | 0.2 | 4.7 | 5.7 |

The scheduler hardly saw the volume that was short: it got one credit window for each pass through the
socket. Requests were batched (five or six in a packet), so that suspect was wrong. There were five causes.

**1. Steps dispatched faster than they received.** The rotation ran about four dispatch steps for each
receive step. The earlier remedy closed only the weight phase, and the reserved phases alone kept the
sockets full. Now, once input has waited for 500 µs, up to four receive steps precede each other step. The
time in the sockets fell to 0.6 to 0.9 ms.

**2. Base shares exceed the reservation.** Each replica has a whole share, so a volume could get 1.24 times
its reservation at 30% reads and 2.1 times in reads, all ahead of another's shifted phase. A base share
whose volume is ahead of its whole reservation now follows the shifted phase. In the model of
`cluster_test.cc`, a skewed volume went from 95,000 to 147,000 IOPS. Dropping that surplus altogether was
tried too; it stays, because it is the margin for stalls and keeps a skewed volume's cold stripes prompt.

Single runs with 570,000 to 590,000 reservable, on 20 CPUs of a guest whose other 12 were compiling:

| Variant | Healthy | Around the kill | Node down | kIOPS with the node down |
|---|---|---|---|---|
| Before, three runs | 0.22, 0.62, 0.96 | 0.35, 0.62, 0.79 | 0.46, 0.57, 0.77 | 735, 818, 991 |
| 1 alone | 0.70 | 0.39 | 0.28 | 698 |
| 2 alone | 0.41 | 0.34 | 0.34 | 697 |
| 1 and 2 | 0.86 | 0.96 | 0.51 | 612 |
| 1, and no surplus | 0.73 | 0.69 | 0.54 | 712 |
| 1 and 3 | 0.99 | 0.80 | 1.04 | 848 |
| 1, 2 and 3, two runs | 1.00, 1.05 | 0.47, 1.03 | 1.00, 1.05 | 715, 1,120 |

Neither of the first two helps by itself. The last column shows how much the machine varied.

**3. `rho` ignores spare capacity.** Reads move to the idle replica, which serves them by weight, so the
saturated one granted most of the reservation again in writes: 166,000 writes a second where 120,000 were
due. Shifted tags now follow `delta`. dmClock uses `rho` so that spare service is not charged against the
future, and the bound on debt does that here. I first dropped this change, because a model test with only
reads showed no difference. With writes, a neighbor takes 1.05 times its reservation instead of 1.43.

**4. A core has no fixed capacity.** With the same packets and a flat profile, a saturated shard served from
130,000 to 380,000 operations a second, depending on how busy the host was. Nothing at startup predicts it.

| Admission | Result |
|---|---|
| 1.8 × the calibrated CPU time | The calibration varies from 2.1 to 3.5 µs, so equal shards became unequal, and as little as 85% of the reported figure could be booked. On a slower guest it sold 0.19 to 0.26 of the peak. On the idle large one, where the promise had failed, it would change nothing |
| 80% of every shard (not run) | Four nodes, which already keep a third for failover, would sell about 0.27 of their peak |
| The capacity seen under load (not run) | It is known only after the volumes are sold |
| **At most 200,000 IOPS a core, and headroom of at least 45% of the base shares** | Four booked nodes sell what they did. Eight sell 499,000 instead of 570,000, and a large fleet 30% less than its status used to claim |

The promise had failed where the failure term was small. The minimum also covers the shifted term, which
an empty cluster cannot know: on shards of 50,000 IOPS, 95% of the reported figure can be sold, up from 79%.

The shortfall around a kill had no cause of its own in these traces: a failover adds 0.1 to 0.3 ms to that
second's mean latency. It is the first second in which the survivors are saturated.

**5. Client cores saturate.** On an 8-vCPU guest, short volumes spent 16 to 22 ms in the client while the
shards idled. Beside a priority volume the core worked in steps and sent small packets, because only a
shard's queue made frames wait. Its own saturation now counts too. kIOPS of `client-core`, 30% reads:

| Variant | Native, beside victims | NBD | NBD, beside victims |
|---|---|---|---|
| Before | 77, 98, 72 | 64, 63, 64 | 68, 70, 69 |
| Frames wait 800 µs on a saturated core | 98, 97, 118 | 80, 81, 97 | 68, 69, 79 |
| And replies wait 500 µs | 121, 102, 126 | 80, 83, 93 | 68, 74, 79 |
| Instead, the slack and receive delay of [batching.md](batching.md) | 111, 101, 106 | 92, 76, 70 | 65, 73, 70 |
| **The same, with slack from saturation** | 116, 137, 115 | 75, 81, 84 | 72, 76, 75 |

Before that last change, seven agent cores with 71,000 reserved IOPS each gave a lowest second of 0.50 to
0.57. Refusing an attach would keep a database down, so the agent balances its cores by reservation and warns
above 45,000. A development cluster has three agent cores for two shards.

## Result, and NBD

Native runs with 4 and 8 nodes on 32 vCPUs now give at least 1.04 in every phase. For NBD I gave the agent 12
cores instead of 7, which left 11 for the load generator, and it got worse: 0.30 to 0.98, with about equal
rates for all volumes. The guess was the NBD server's round robin, so exports below their reservation went
first. Three nodes, 70% reads, the worst phase:

| Agent cores; generator cores; `--slowdown` | Round robin | Reserved exports first |
|---|---|---|
| 3; 3; 1 | 0.49 | 0.53 |
| 2; 2; 2 | 0.42, 0.43 | 0.37, 0.31 |
| 2; 4; 2 | 1.01 | 1.01 |
| 1; 3; 4 | 1.03, 1.03, 1.04 | 1.03, 1.03, 1.03 |

That gained nothing and was dropped. The same agent load holds once the generator has enough cores. Without
them, over 1 MB of replies lay unread in its sockets, and it served its connections in turn. `bench/rates`
therefore keeps two thirds of the client CPUs for the generator. Full speed through NBD needs a larger machine,
and is unmeasured there.
