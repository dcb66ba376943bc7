# Lone requests: every target, and where the time goes now

The result of [one transport](one-transport.md), [AF_XDP](af-xdp.md), [the short path](short-path.md) and [admission by back end](admission-by-back-end.md).
Unless a row says otherwise, a figure is one run on a quiet 32-vCPU Zen 3 guest, with four single-core nodes, 300 clients and a cached map. Two such hosts differed by a fifth in
the time for a request, and the rates below are from the faster. Misses are bold.

## The targets

| | Before | Target | Now | What stands in the way |
|---|---|---|---|---|
| IOPS a core in budget, kernel UDP | 30,000 to 35,000 | 55,000 | **45,000**; 1.29 budgets at 50,000 | A request takes 19.9 µs and may take 16.5. Bare packets take 13.8. [35% of them are epoch checks](staged-receive.md#result) |
| AF_XDP | | 110,000 | **55,000** | 17.6 µs against 8.2. On a veth, [`send` builds and delivers each frame](af-xdp.md#a-second-cpu-for-sending); bare packets reach 83,000 to 123,000 |
| With NIC cores | | 110,000 | **90,000**; 1.07 budgets at 100,000 | Bare packets reach 104,000 to 110,000 in the same run. No zero-copy NIC was available |
| Sold by default: UDP; AF_XDP; with NIC cores | 18,675 | 30,000; 60,000 | **24,900; 31,100; 52,300** | [30,000 is 0.92 of saturation](admission-by-back-end.md#measurements) with a node down |
| That load in budget with a node down, on UDP; AF_XDP | | 1 | 0.22 and 0.29, but 0.73 and **1.2** for reads and writes on the slower host with 7.6 s of steal time; 0.20 | No quiet run with NIC cores. [The kill itself](booked-through-a-kill.md) has 0.26 to 0.45 |
| Main job's p99 on UDP, µs | 905 to 1,073 | 750 | **920**; **960** at the default capacity | It is 830 without aggressors: [one client core's time for 30 to 45 requests](main-job-tail.md#what-stands-in-the-way) |
| On AF_XDP | | 500, with default admission | **1,400 and 1,760**, with a raised capacity | [Below](#the-main-job-on-af_xdp) |
| A client core's µs for a lone request | | Half of before: 23 | **26** | [Its system calls take 16](staged-receive.md#the-client) |
| 12 shards' rate each ÷ that of 3 | 0.70 | 0.85 | 1.00 with steal time, and **0.75** in the run before; not repeated | [The client cores are 97% busy](where-the-time-goes.md#with-one-transport), so it needs more than 32 CPUs |
| Goodput at twice the rate in budget ÷ the peak | | 0.95 | 1.0 on AF_XDP. At 1.8 times: 1.0 on UDP, and **0.82** with NIC cores | Not traced. [Backlogged clients](backlogged-clients.md#on-real-nodes) have 0.81 to 1.01 |
| MTU 1,500 ÷ the rate on UDP; IP fragments | | 0.85; 0 | At least 0.89, on a veth; 0 | |
| Its p99 ÷ budget at 0.3% loss | | 1 | 0.54; 0.62 with a node down | [Early probes](lossy-lone-requests.md). Around a kill it was **4.5**, before that storm's fix |
| UDP blocked | | Works | No wrong block or failed request in 1.2 million blocks | Fully booked it has **7 to 35** budgets: a request takes the shards 40 µs on TCP, against 31 |
| A round trip of 20 ms; stalls of up to 200 ms: `busy` and failovers | 35,882 `busy` | 0 | 0; 0 | |
| Their p99 in ms, four runs on a busy machine | 851 | 40; 406 | 31 to 37; 321, 346, **413, 442** | Not traced. [Quiet runs](flow-control.md) had 225 to 259 |
| Batched peak and sequential rates ÷ b1c60a04's | 1 | 0.9 | **0.65 to 0.88** | [Below](#the-peak) |
| A silent node's stall of a write | | 10 ms | 3.1 ms in `bench/failover`. **40 to 326 ms** [with 300 clients beside aggressors](bugs/repeated-stalls-delay-requests.md#what-remains), and up to 66 in a simulation at full booking | [Their timeouts are 2 to 8 ms](booked-through-a-kill.md), or the probes would saturate the other shards |
| Depth-1 logs beside checkpoints; mixed sizes in bursts; two crashes: p99 ÷ budget | Up to 2,500 | 1 | 0.58; 0.59; 0.45 | These book the default capacity. The earlier workloads offered up to twice as much, and were not kept |
| Forged, replayed or truncated packets | | No effect, and counted | [Met](packet-authentication.md), with a fuzzer, and an MTU in the simulator | |
| The request path's lines; tuned durations | 17,729; 210 | Fewer; 105 | **23,205; 162**, with `rpc` | [The transport's own size](one-transport.md#size). Three copies, several cores and families of clones were added to the same modules |
| Known issues that should disappear | 6 | 0 | **5** | `ManyConnectionsTest` passes. `BurstTest`, `SaturatedLinkTest`, `TimerPollTest`, `LargeWriteTest` and the databases' margin [remain](../docs/known-issues.md#isolation) |
| The scripts of earlier bugs | 133 | All pass | **130** | [Two are obsolete and pass when adapted, and one was not run](promise-check.md#repeated-at-3dfc4e2c) |
| The same figures at 8 TiB | | | Only [a fully booked cluster](aged-cluster.md), at up to 0.57 budgets, and the main job, at 1.12 | |

SPDK's target was not run again. Beside b1c60a04, its replicated target served 44,000 IOPS a core to 250 clients at depth 1, on another machine.

The main job ran on both back ends through the library, NBD and vhost-user-blk, once with the databases and once with few clients and a node's kill and restart. Those twelve runs had smaller working sets and shared
four CPUs each. They checked 5.9 million blocks, and none was wrong.

## Where the time goes

"Before" is [b1c60a04](where-the-time-goes.md#the-main-job-on-32-cores), on another host. The limit of a request is 85 µs in the device and a round trip of bare packets.

| Lone requests | Before, at 30,000 a core | UDP, at 30,000 | At 45,000 | AF_XDP, at 55,000 | With NIC cores, at 90,000 |
|---|---|---|---|---|---|
| Median; worst p99, µs | 134 for a read; about the budget of 2,000 | 121; 360 | 151; 980 | 276; 1,760 | 224; 980 |
| The shards' µs for a request | 28 | 22.9 | 19.9 | 17.6 | 9.2 |
| The limit: bare packets, in batches | 12.9 | 13.8 | 13.8 | 8.2 | 9.6 on the NIC core |
| The busiest shard computes, % of the time | | 71 | 90 | 99 | 93 |

The shards are busy, and wait for nothing. [The staged receive](staged-receive.md#method) has each part of their time.

| The main job at 30% reads | Before | Nine nodes, default | Four nodes, UDP | AF_XDP |
|---|---|---|---|---|
| Premium without aggressors: median; worst p99, µs | | 358; 880 | 465; 830 | 469; 950 |
| Beside them | 905 to 1,073 for the p99 | 432; 960 | 578; 920 | 700; 1,760 |
| The other tiers beside them: median; p99 | | 136; 281 | 155; 395 | 175; 545 |
| Shards compute, % of the time: alone; beside aggressors | | 7; 53 to 67 | 16; 93 | 13; 82 to 88 |
| The premium volumes' two client cores | | 35, 29; 38, 33 | 35, 31; 38, 34 | 39, 33; 57, 41 |
| The aggressors' client cores | | 100 | 60 to 88 | 92 to 100 |

A client core's utilization includes some polling while a burst is in flight; a profile had a third of it as work. The last requests are those at the end of the largest bursts, which [wait for their own client core](main-job-tail.md#the-table). Five more nodes therefore do not shorten the tail.
A profile of that core on a busy Zen 5 had 27 µs for a request of 2.6 blocks: Keel 8.1 with no function above 0.4, sending 7.2, the ciphers 5.5, the load generator 3.9 and receiving 2.0.
750 µs beside aggressors needs about a fifth less, and I found no part that has it to spare.

## The main job on AF_XDP

Two things made it worse than UDP. The first was Keel's: prompt frames waited behind bulk ones in the one receive ring. The socket now reads the headers ahead, and leaves deferrable frames in the ring
for batches of 64 KiB. A second socket would have needed a shared UMEM, whose chunks return out of order, so that frames of two chunks would be copied.

| One host, one run each, at 30% reads | Premium p99 alone; beside aggressors, µs | Standard tier's p99 | kIOPS in all |
|---|---|---|---|
| One queue | 1,190; 1,530 | 733 | 347 |
| **Prompt frames overtake (chosen)** | 1,060; 1,400 | 561 | 335 |
| That, with NIC cores, and a NAPI thread on a further CPU for each veth | 1,040; 1,250 | 700 | 324 |

The premium figure fell by as much without aggressors, so only the other tiers' gain is clear.

The second is the veth's. It has no GSO while an XDP program is attached, so the sender segments each burst, and whichever sender comes first copies *everyone's* frames into the shard's memory.
Aggressors raise a premium client core's utilization from 39 to 57%, and on UDP only from 35 to 38%, so that is the likely cause of 1,760 µs in the other run. NAPI threads take over the copying
and gained 150 µs, but cost four more CPUs and a wake-up for each lone request. They are not in the benchmark. Even a perfect NIC would leave UDP's 830 µs, so 500 needs a client that bypasses the kernel.

## The peak

One run had shown 419,000 writes a second, against 610,000 before, and the batches of 64 KiB were the suspect. Two alternating runs with b1c60a04:

| kIOPS, or MB/s | 4 KiB reads | 70% reads | Writes | Sequential reads | Sequential writes |
|---|---|---|---|---|---|
| b1c60a04 | 1,049; 1,188 | 859; 1,045 | 639; 761 | 7,369; 8,041 | 4,045; 3,395 |
| Now | 872; 990 | 695; 734 | 494; 594 | 6,054; 6,326 | 2,640; 2,990 |
| Ratio | 0.83; 0.83 | 0.81; 0.70 | 0.77; 0.78 | 0.82; 0.79 | 0.65; 0.88 |
| [When the transport was tuned](bulk-transfers.md#result), against e247a679 | 0.87 | 0.78 | 0.83 | 0.91 | 0.85 |

The same binary varies by a fifth between runs, so 419,000 was most likely a slow host. The ratios are still 3 to 11% below the earlier ones, which two runs with another baseline cannot confirm.
The client's core is the limit. In its profile, Keel's own code takes 1.19 times the ciphers' time for reads and 0.98 for writes, against 1.15 and 0.95 when the transport was tuned. All its receiving is 1 to 2% of a write,
so the shards' batch size cannot cost it more than that. Nothing was changed, and [the cipher](staged-receive.md#the-cipher-and-the-peak-rates) still stands in the way.
