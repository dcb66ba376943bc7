# Where the time goes

The main job at commit b1c60a04, on AMD EPYC guests, on 2027-01-10. Figures marked † are from a model that tested on a busy machine, and were not repeated.

## The main job on 32 cores
Four single-core nodes, `ram` media with the `nvme` profile. Three alternating runs on a quiet machine.

| | 37dcc9b | b1c60a04 | Limit |
|---|---|---|---|
| `bench/main-job`: worst p99 in µs; the budget is 1,000 | 758, 791, 799 | 905, 979, **1,073** | about 130 for one read |
| `bench/fan-in --case limit`: kIOPS a core in budget | 25, 40, 40 | 30, 30, 35 | 77 on kernel UDP; 227 on AF_XDP |
| The same, offering 80,000 a core: worst p99 ÷ budget | 5 to 7 | 317 to 1,053 | |
| IOPS that a core sells by default (one run) | | 18,675 | |
| Lone requests a shard, at depth 2: with 3 shards; with 12 (one run) | | 53,000; 37,000 | |
| One volume, vhost-user-blk, six agent cores: reads; writes (one run) | | 259,000; 284,000 | |

**The limit.** At 70% reads a request is 1.3 exchanges with a block and 0.7 epoch checks. A bare core needs 6.75 and 5.9 µs for those on kernel UDP (12.9 µs a request), and 2.74 and 1.2 µs on AF_XDP (4.4 µs). Keel's rate in budget corresponds to about 28 µs; above it, queues form and requests share packets.

**Where it goes,** at 30,000 IOPS a core from 300 clients. The median read takes 134 µs and the median write 92. Of the mean, 85 µs are media, 74 the network and sockets, and 1 the two schedulers' queues.
A shard's core, idle polls included, spends 40% in `sendmsg` (17 points of that deliver to the client on loopback), 8% in `recvmmsg`, 18% elsewhere in the kernel, 25% in Keel and 8% in copies and checksums. So the cores are busy, not waiting.
In Keel itself, a lone request runs 16,000 instructions in the client and 14,000 to 20,000 in the shards, and touches about 280 cache lines on each side. † A warm replica needs 1.5 to 2.7 µs, so the rest is cache misses. †

Database-like workloads of 100,000 to 200,000 IOPS from 300 to 650 clients, which another model sized for four good cores and which need a raised `capacity_iops`, keep their budgets at half their rate. At the full rate they miss by 6 to 2,500 times.

## The main job at full size
[A later run](fleet-one-transport.md) has the table of the present transport.

400 machines with 4 vCPUs, each with one node and five clients; three control machines; 20 racks; 30,063 volumes. `bench/fleet-scenario faults --node-iops 3750 7500 11000 15000 --seconds 12`, one run.
No more than 500 machines were available. Shards were not pinned, `capacity_iops_min` was 200,000, and each volume had 2 MiB of data. The network is a tunnel that uses the guests' CPUs, with a round trip of at least 3 ms.
**The limit** is a probe that sent the same reads and writes as bare UDP on the same machines, just afterwards. Its rates include replies up to 1 s after each 5 s step, so under overload they are up to 20% too high.

| Offered, million IOPS | 1.5 | 3.0 | 4.4 | 6.0 |
|---|---|---|---|---|
| Completed by Keel | 1.42 | 2.51 | 3.32 | **3.91** |
| By bare packets; with epoch checks | 1.50 | 2.98 | 4.21 | 5.10; 3.05 |
| Keel's p50; p99, ms | 15; 4,278 | 55; 6,879 | 124; 9,865 | 1,535; 13,086 |
| Bare p50 of the median machine | 5 | 14 | 42 | 223 |
| A volume's p99: 50%; 90%; last | 152; 338; 11,207 | 251; 608; 11,341 | 265; 793; 14,965 | 329; 2,500; 22,414 |
| A machine's bare p99: 50%; 90%; last | 207; 297; 1,093 | 1,102; 1,892; 4,284 | 2,391; 3,014; 4,940 | 3,475; 4,132; 5,714 |
| Mean ms of the 300 busiest volumes: client queue; network; failover; shard queue; media | 4.0; 19; 0.8; 0.02; 0.2 | 4.0; 18; 0.1; 0.02; 0.2 | 4.8; 23; 0.4; 0.06; 0.2 | 5.2; 27; 0.2; 0.09; 0.2 |
| % of one CPU: shard; clients; tunnel; stolen; idle | 26; 34; 54; 79; 148 | 28; 41; 62; 75; 132 | 32; 46; 67; 66; 127 | 33; 48; 71; 62; 121 |
| Datagrams a request; TCP is not counted | 3.9 | 3.1 | 2.8 | 2.5 |

- None of 222 million blocks was wrong, and no request failed. That covers the 381 clients' machines that finished; the load of the other 19 counts as not completed.
- **Machines mostly waited for the network,** and the shards' queues were empty. The clients held requests back: at 1.5 million, without aggressors or faults, there was one `busy` for every 6 to 13 requests, all within reservations.
- **The last ones were slower machines.** The 19 fell further behind than a phase's drain and gave up, nine of them in the first phase, at 1.5 million. Those nine had lost 1.0 to 2.3 of their 4 vCPUs to the host (the median machine 0.5), but bare packets got through on them with a p99 below 0.75 s.
- Phases without a node fault had 1,100 to 2,400 failovers at 1.5 million, and 28,733 in the first. 1,000 to 2,000 stripes were degraded most of the time, and nearly every status had some unavailable.
- A rack's pause of 8 s degraded 31,000 stripes, and 3,000 remained 11 s after it. A new leader took under 6 s. Creating all volumes took about 30 s, and attaching them 30 s.

The throttling also shows on one machine: behind a plain 20 ms round trip, volumes at a fifth of their reservations get 35,882 `busy` and a p99 of 851 ms. It does not reproduce the false failovers. Stopping the client process alone reproduces neither.

## What follows

| Finding | Kind | Remedy |
|---|---|---|
| On 32 cores, a request costs the storage cores 28 µs against a limit of 12.9 on kernel UDP and 4.4 on AF_XDP | Busy | Less to do: batched packets, AF_XDP, and a short path with compact state |
| At full size, the shards' queues were empty while clients throttled themselves and failed over | Waiting | Other coordination: one transport, whose window ignores latency that is no queue, and which judges a shard against its peers |
| The last machines had lost CPUs to their host | Tail | A slow machine must harm only its own volumes |
| No run had a map larger than its cache | Not measured | A benchmark of the store at TiB sizes, and a journal in place of a leaf write for each update |

## After
AF_XDP, the short path and store format 3 had landed, and runs missed the budget at 30,000 to 40,000 IOPS a core. So b1c60a04 and the new code ran alternately on one 32-vCPU guest, on kernel UDP, three times each.
The new code had a temporary trace of the reactor. The main job's phases were shortened to 4 s alone and 8 s contended. **The host stole 6 to 8% of the busy vCPUs' time in most runs of `limit`,** so the tails do not compare with those above.

| | b1c60a04 | After | Limit |
|---|---|---|---|
| `limit`, p50 in µs at 30,000 a core | 498, 522, 774 | 362, 461, 465 | 85 of media |
| At 40,000 | 2,638, 2,736, 5,997 | 1,810, 1,810, 2,834 | |
| Worst p99 ÷ budget at 20,000 | 2.7, 4.2, 10 | 5.0, 5.8, 6.2 | |
| At 40,000 | 31, 34, 65 | 7.7, 13, 35 | |
| At 50,000 | 58, 61, 125 | 26, 31, 31 | |
| kIOPS a core at an offer of 80,000 | 56, 65, 65 | 49, 57, 65 | 77 for bare lone packets, as above |
| Growth of the four stores from the warm-up through 50,000, GiB | 1.6, 1.6, 2.5 | 1.6, 1.6, 1.6 | |
| The shards' page faults in the step of 50,000 | 3,574, 4,914, 8,571 | 990, 1,122, 1,886 | 0 |
| `main-job`, contended: worst p99 ÷ budget | 1.06, 5.4, 7.2 | 1.09, 1.17, 1.40 | |
| Its kIOPS a core | 75, 66, 61 | 86, 75, 90 | |
| vCPUs stolen meanwhile, in the worse phase | 0.2, 2.0, 1.8 | 0.1, 0.3, 0.6 | |
| The same three figures with [the checkpoint's reverted fix](bugs/saturated-core-starves-checkpoint.md) | | 1.14, 2.3, 8.0; 86, 77, 74; 0.3, 1.4, 1.3 | |

These runs show no regression. The main job's tail follows the stolen time, and not the commit.

The whole main job on the final code, three runs on a quieter guest, with no wrong block:

| | Worst p99, µs; the budget is 1,000 | kIOPS a core |
|---|---|---|
| Kernel UDP | 971, 1,155, 1,221 | 93, 72, 80 |
| AF_XDP on veth, without NIC cores | 1,892, 1,892, 2,056 | 84, 91, 88 |

Why AF_XDP has the longer tail was not traced. Its bulk traffic still takes TCP, now across a veth instead of loopback.

**What stands in the way.**
- **Lone requests saturate the core at half of its highest rate.** A shard's polls had work for 70 to 74% of the time at 20,000, 93 to 95% at 30,000, and 99 to 100% at 35,000. Higher rates need queues, in which requests share packets.
  One run had almost no stolen time. Its p50 was 165, 1,270, 1,974 and 4,145 µs at 30,000, 40,000, 50,000 and 60,000, and its worst p99 0.49, 2.1, 3.3 and 6.8 times the budget. So a request must cost less.
- **The host.** Iterations of over 400 µs, also idle ones, took 3 to 5% of a shard's time, and up to 36 ms each. The quiet run had no request above 55 ms. With stolen time, the same steps overflowed the UDP sockets, and requests took up to 2 s.
- **Wrong guesses.** No write waited for a store's growth in six traced runs, all on memory that had been touched before. Checkpoint steps take about 1% of a core. They were starved, but the log was full only once.
  The earlier stalls of 0.4 to 0.8 s were not traced. Stolen time on a saturated core gives stalls of that size; growth into untouched memory is not excluded.

## With one transport
The code before `data_plane/rpc` and after it, with [its changes for saturated shards](saturated-shards.md), ran alternately on a
32-vCPU Zen 3 guest, three times each. Both had [the trace](experiments/lone-request-variants.patch), and the host stole under 0.1%.
`bench/fan-in --case limit` had three steps for each column, in kIOPS a core.

| | UDP, before | After | AF_XDP, before | After | With NIC cores |
|---|---|---|---|---|---|
| Steps | 30, 35, 40 | 35, 40, 45 | 35, 40, 45 | 50, 55, 60 | 75, 85, 95 |
| Worst p99 ÷ budget at the first | 0.18, 0.22, 2.8 | 0.21, 0.22, 0.25 | 0.27, 1.3, 1.9 | 3.2, 8.9, 134 | 0.26, 1.3, 2.2 |
| At the second | 0.28, 1.1, 3.2 | 0.27, 0.52, 11 | 0.18, 0.84, 1.3 | 6.0, 6.8, 367 | 1.4, 2.4, 8.7 |
| At the third | 1.5, 2.1, 2.4 | 5.7, 26, 29 | 0.33, 0.35, 1.3 | 4.6, 438, 522 | 1.5, 1.9, 4.2 |
| A shard's µs for a request, second step | 25.0 to 26.1 | 22.0 to 23.1 | 18.1 to 19.5 | 16.5 to 18.5 | 8.5 to 10.2, and 9 to 10 on the NIC core |
| The same at 40,000 | 23.9 to 24.2 | 22.0 to 23.1 | | | |
| A client core's µs, second step | 29 to 32 | 26 to 29 | 28 to 32 | 30 to 41 | 30 to 34 |
| The limit: bare packets, kIOPS | 69 to 84 | 69 to 88 | 112 to 122 | 94 to 116 | 112 to 135 |
| Target | | 55 | | | 110 |

So UDP gained one or two steps. **A gain on AF_XDP without NIC cores is not shown,** since its steps were chosen too high. On an earlier
commit, one run kept 0.26 to 0.39 at 50,000 and 55,000, and with NIC cores 0.38 and 1.5 at 85,000. That code lacked OCB, bursts through the
kernel, and the two conditions on skipped probe answers; which of them, if not the host, made the difference was not measured.
Past its budget the new transport is worse than the old one: 10 to 60 ms instead of 3 to 6.

Cycle counters around each part, in a shard's µs for a request of two packets:

| | UDP at 42,000 | AF_XDP with NIC cores at 78,000, still with GMAC |
|---|---|---|
| Sending: the kernel, with the delivery to the client | 10.5 | 0.1 |
| Receiving: the kernel, or the ring and the headers | 3.0 | 0.5 |
| The loop, `ppoll`, the schedulers, completions and checkpoints | 2.7 | 2.1 |
| Verifying and sealing packets | 1.3 | 1.9 |
| The rest of rpc, with the copy into the packet | 0.7 | 2.2 |
| Sessions, settling, dispatch, the map and the reply | 1.8 | 2.2 |
| A write's checksum, copy and log record | 0.6 | 0.9 |
| A read's checksum, and the group commit | 0.5 | 0.7 |
| The `ram` device's copies | 0.6 | 0.7 |
| Sum | 21.8 | 11.1 |

A client core spends 10.4 of its 26 µs in sending and 4.2 in receiving, so halving its time needs a kernel bypass there too.

**What stands in the way.**
- **55,000 on UDP** needs 16.5 µs at 90% load, and the kernel takes 13.5. Keel's 8 are flat, and [seven attempts](saturated-shards.md#what-did-not-make-a-request-cheaper)
  gained at most 0.7. Fewer packets would help: epoch checks are 35% of them.
- **110,000 on AF_XDP** needs 8.2 µs on every core. The mean is near that with NIC cores, but the slowest core was 82 to 92% busy at 75,000 while
  the fastest was 56 to 69%. The NIC core itself is full at about 110,000, and the 20 client cores would be at about 160,000.
- **The main job's p99** was 1,352 µs on UDP and 1,384 on AF_XDP, at 91,000 and 96,000 IOPS a core, in one run each with phases of 5 s. The old transport had
  1,991 on AF_XDP. *Without* aggressors it is 1,000 to 1,040, while the shards are 12 to 16% busy. Three premium volumes on one client core
  submit about 30 requests of 2.6 blocks at once, and that core needs 17 to 28 µs for each. So 750 and 500 µs need a cheaper client, not a
  cheaper shard. The aggressors add 350 µs, more than before on UDP, probably because prompt packets now share a socket's queue with bulk ones.
- **12 shards reach 0.75 of the rate each of 3** (`--case scale`, one run: 51,700 and 68,600). The 16 client cores that are left were 97% busy, against 24%
  of 20. So the queues were shorter, 0.9 ms against 2.7, and requests shared fewer packets: 1.78 for each against 1.51. For a packet, a shard took 10.8 µs
  against 9.7, which is a ratio of 0.89. The case needs more than 32 CPUs to measure only the shards.
