# The main job on 400 machines with one transport

[The second full run](#the-second-full-run) has the table of the final design: 5.98 of 6 million IOPS. The sections before it lead there.

## The question

On 400 machines, [b1c60a04](where-the-time-goes.md#the-main-job-at-full-size) completed 3.9 of 6 million IOPS, lost 19 parts, refused requests
within their reservations, and failed over without faults. [One transport](one-transport.md) has replaced that path since, and the slow machines
were reproduced and fixed on one machine. Does that hold with 2,000 clients, tunnels and stolen CPUs, and how near to bare packets does it come?

One machine cannot answer that: it has neither 400 network stacks nor a host that withholds CPUs from some of them. A client uses 24 stores, so
a rehearsal on 24 machines, each with a node and five clients, already has the fleet's fan-in at each node.

## Rehearsals

24 machines with 4 vCPUs, an injected round trip of 3 ms, and 15,000 IOPS a node. Each row is one run on other machines.

| Build | Completed; by bare packets | p99, ms | `busy` in 1,000 requests | UDP sends a request |
|---|---|---|---|---|
| Before [packet sharing](packet-sharing.md) | 92%; 100% | 11,073 | 53 | 3.0 |
| With it | 100%; 99% | 60 | 0.4 | 2.2 |
| 37967c72, with [helper cores](several-cores.md) in the client | 100% | 62 | 1.1 | 2.0 |

The injected delay was meant to resemble the large cluster. It hid the largest loss, as shown below.

## The first full run

37967c72 on 400 machines with 4 vCPUs, each with one node and five clients, and three control machines with 8; 20 racks; 30,063 volumes. It is
one run of [the guide's commands](../docs/guide/fleet-benchmark.md), with the scenario and settings of the previous one. Shards were not pinned,
and each volume had 2 MiB of data on `ram` media. The network is a tunnel that uses the guests' CPUs, and guests differ in speed by a factor of two.

**The limit** is the same reads and writes as bare UDP on the same machines, up to 100 s later, counted within the step. The old probe counted up
to 20% too much, and still completed less, so these machines were faster than the previous ones. Compare the ratios rather than the rates.
Figures in parentheses are those of b1c60a04.

| Offered, million IOPS | 1.5 | 3.0 | 4.4 | 6.0 |
|---|---|---|---|---|
| Completed by Keel | 1.50 (1.42) | 2.98 (2.51) | 4.32 (3.32) | **5.58** (3.91) |
| By bare packets | 1.50 (1.50) | 3.00 (2.98) | 4.39 (4.21) | 5.82 (5.10) |
| By bare packets with epoch checks | 1.50 | 2.99 | 4.17 | 4.37 (3.05) |
| Keel's p50, ms | 4.8 (15) | 14 (55) | 24 (124) | 41 (1,535) |
| Keel's p99 | 230 (4,278) | 1,619 (6,879) | 3,909 (9,865) | 5,335 (13,086) |
| The median machine's p50: Keel; bare; with checks | 4.2; 2.3; 4.4 | 13; 4.7; 16 | 22; 13; 46 | 38; 34; 613 |
| A volume's p99: 50%; 90%; last | 39; 126; 14,294 | 76; 234; 4,245 | 79; 329; 6,812 | 130; 384; 8,288 |
| That of b1c60a04, without its 19 worst machines | 152; 338; 11,207 | 251; 608; 11,341 | 265; 793; 14,965 | 329; 2,500; 22,414 |
| A machine's p99: 50%; 90%; last | 54; 128; 14,026 | 125; 518; 4,211 | 396; 3,708; 6,610 | 3,137; 5,805; 8,288 |
| Its bare p99 | 48; 63; 306 | 132; 347; 2,875 | 410; 961; 2,874 | 1,910; 3,339; 6,546 |
| Mean ms in the library: client queue; network; failover; shard queue; media | 1.4; 13; 0.08; 0.02; 0.24 | 3.1; 24; 0.15; 0.06; 0.25 | 6.5; 34; 0.42; 0.14; 0.22 | 11; 45; 0.25; 0.17; 0.21 |
| A machine's mean in the network: 50%; 90%; last | 9; 21; 185 | 19; 36; 113 | 30; 44; 140 | 41; 60; 141 |
| % of one CPU: node; clients; tunnel; stolen; idle | 26; 31; 49; 52; 171 | 27; 41; 56; 44; 153 | 30; 48; 61; 35; 151 | 34; 53; 67; 37; 135 |
| The kernel's workers and the guest's own agent, also under the probe | 87 | 90 | 82 | 79 |
| Datagrams a request; bare packets have 2.6, and 4.0 with checks | 3.8 (3.9) | 3.35 (3.1) | 2.9 (2.8) | 2.55 (2.5) |
| In 1,000 requests: `busy`; probes; hedges | 0.05; 63; 0.8 | 10; 141; 1.2 | 42; 119; 1.3 | 77; 97; 1.0 |
| Failovers; bypasses | 5,683; 6,532 | 2; 4,311 | 1; 3,487 | 2; 2,530 |

None of 235 million blocks was wrong, and no request failed. All volumes were created, attached and filled a minute after the daemons had started.
**Machines mostly waited for the network,** and the shards' queues were empty.

| Other phases at 1.5 million | p50; p99, ms | `busy` in 1,000 | Failovers; bypasses | Nodes that were left | |
|---|---|---|---|---|---|
| With aggressors | 6.0; 177 | 0 | 1,663; 4,855 | 3 | They reached 1.02 of their caps |
| A node is down for 4 s | 5.9; 158 | 0.6 | 1,202; 6,847 | That one | Clean 7 s after its start |
| The leader is killed | 5.3; 112 | 0.1 | 1; 4,194 | 0 | A new one within 3 s |
| A rack pauses for 8 s | 6.7; 202 | 0 | 26,109; 22,754 | Those 20 | 37,925 stripes degraded |
| After the faults | 5.1; 169 | 1.1 | 0; 6,401 | 0 | |
| After the peak | 4.8; 110 | 0.06 | 0; 4,936 | 0 | |

| Target | b1c60a04 | Now | |
|---|---|---|---|
| Of 6 million, at least the bare probe's | 0.77 of it | 0.96 | **Missed** |
| At 1.5 million, p50 ÷ the probe's: 1.3 | 2.9 | 1.8, 1.9, 1.8 in the three phases without aggressors or faults | **Missed** |
| The last machine's p99 ÷ the probe's: 2 | About 10, without 19 machines | 46, 20, 4.8 | **Missed** |
| No part gives up | 19 | 0, and none was late | Met |
| `busy` at 1.5 million below 1 in 1,000 | 77 to 167 | 0 to 0.6 in six phases, and **1.1** in one | Nearly met |
| Under 100 failovers in a phase, apart from nodes that really stalled | 1,100 to 28,700 | 0 to 2 in six phases. 5,683 and 1,663 in the first two, in which only 4 and 3 nodes were synced | Met, if starved nodes count as stalled |
| Clean 15 s after a rack's pause | Never | 18 s | **Missed** |

Three of the first phase's four nodes had lost 2.7 of their 4 vCPUs to the host, and the fourth 1.5. No thread of theirs stopped for over 0.5 s.

## Why the last ones were last

**At 1.5 million they were slower machines.** In five phases, a volume had a p99 above 1 s 308 times. In 290, its own machine had lost at least
1.5 vCPUs to the host. Of the other 18, 16 had a replica on a machine that had lost 2, which 21 to 41% of all volumes had.

| Stolen vCPUs, in the first phase | Machines | Their median p99, ms | Those above 1 s | Completed |
|---|---|---|---|---|
| Under 1 | 333 | 50 | 1 | 100% |
| 1 to 2 | 54 | 95 | 3 | 100% |
| Over 2 | 13 | 300 | 6 | 97.5% |

The last machine's requests spent 185 ms in the network. The generator keeps 100 ms of arrivals in flight, so it fell behind, and that backlog is
the rest of the 14 s. The probe has no such limit, and the theft changes from minute to minute: that machine's bare p99 was 157 ms, with 2.2 vCPUs stolen.

**At 6 million they were the premium volumes,** on ordinary machines. They offered 1.52 million IOPS, and account for 395,000 of the missing
405,000. 548 of 600 got `busy`, and no standard volume did. Many completed about 700 IOPS, which is `BacklogLimit`'s 32 requests in 45 ms.

Packet sharing had fixed just that, but only for a base round trip of at least 1 ms. The median premium volume's fastest read took 1.2 ms here,
media included. So probably a large share of the connections had neither that fix nor shared packets; their base round trips were not recorded.

**After the rack's pause,** 18 nodes had received their last sync within 7 s, and all within 8. The leader still counted 16,090 degraded
stripes then, and 628 after 12 s. A tail of 100 a second took another 6 s.

The first guesses were late holders and the backoff of their reports. The samples showed a 21st node instead, outside the rack. It had lost 2.2 of its
4 vCPUs to the host, had been left, and received syncs from 6 to 18 s after the rack's return. 100 a second is the floor of `PullAdmission`, which
applies to any round trip above 20 ms. That floor is now one sync for every 16 blocks of the recovery reservation, so 250 a second at the default
capacity. The same 12 s of syncs would then take 5. That is arithmetic, not a measurement. The status also trailed the rack's own syncs by about
4 s, in which the controllers recorded 4,400 stripes a second.

## The fix: both depend on the queue

`CongestedNetworkTest` with a base of 0.06 or 0.7 ms reproduces it: 900 of 6,400 IOPS, and 4 packets a request in place of 1.1.
The difficulty is a link that is too slow for the volume itself, which looks the same. There a test allows 100 ms, and the old limit took 63.

| What a conforming volume may keep in flight | Behind others' queue | Longest request on its own slow link, ms |
|---|---|---|
| Reservation × twice the queue, falling with the cube of a queue above 50 ms | No `busy` | 126 |
| The same, falling linearly to zero at 80 ms | No `busy` | 166: the queue is known too late, so it oscillates |
| What it has completed in the last 70 or 90 ms | No `busy` | 117 for both: a whole backlog's replies arrive together |
| 70 ms of its completion rate over 210 ms | 2% `busy` after a start from idle | 84 |
| **The same, without idle time in that rate** | No `busy` | Below 100 |

That rule is its own probe. A longer backlog raises the rate, and so the limit, unless the link is the volume's bottleneck. The cost is that
such a volume now waits 70 ms where it waited for 32 requests. The rule for 32 base round trips stays, without its threshold.
Replies in batches also ended the detection of a standing queue now and then, and a request then took 347 ms. That now needs a short mean time too.

| When a short path shares packets | Result |
|---|---|
| Above a round trip of 3 ms | A path that had become 20 ms longer waited 16 ms for nothing |
| And only by four times the round trip's variation | Plain jitter raised a p99 from under 21 to 24 ms |
| And only above 5 ms | A rejoin over a slow link gave readers 4.1 to 5.3 ms, by chance, for a budget of 5 |
| **And only by the mean of about 16 rounds** | 4.0 ms there, as before |

Old and new ran alternately on 24 machines without an injected delay, at 15,000 IOPS a node. Both comparisons predate the last row above and the
change to the detection. The gains of the two changes were not separated, but only sharing saves datagrams.

| | Completed | p99, ms | `busy` in 1,000 | Datagrams a request |
|---|---|---|---|---|
| 4 vCPUs, built to take every path for short: old | 96%, 95%, 96% | 3,540, 6,744, 4,245 | 24, 24, 19 | 3.3, 3.4, 3.4 |
| New; a third run's files were lost | 100%, 100% | 71, 59 | 0.5, 0.04 | 2.8, 2.8 |
| 3 vCPUs, with paths of mostly over 1 ms: old | 98%, 89%, 97% | 4,178, 5,469, 4,865 | 15, 9, 7 | 1.8, 1.8, 1.7 |
| New, with the short paths' rule on all paths | 98%, 96%, 97% | 5,738, 5,671, 8,657 | 8, 6, 3 | 1.9, 1.7, 1.8 |

The second pair had saturated machines, and gained nothing but fewer refusals; its p99 is worse. That rule also shared less at lower loads, so
long paths keep theirs.

## Epoch checks on a network with jitter

At 1.5 million IOPS, Keel's p50 equalled that of bare packets with checks. Without clocks, a read must hear from a majority after its submission,
or a takeover through the other members would go unnoticed. So only the choice of members and the sharing of checks remain.

The question for 32 machines, whose stolen CPUs and tunnels one machine lacks: how much of the factor of 1.8 do those two remove, what is the floor
without any check, and do the probes cost latency? For 400: does the result hold there, and does the fix above recover the missing IOPS?

**The cause was partly a bug.** A check avoided a member with a queue above 125 µs. On this network every member has one, so the check went to the
quorum: to the very replica that the read had avoided. Every read thus waited for the slower replica, like a write.

[One build](experiments/epoch-check-targets.patch) had all variants, on 32 machines without an injected delay. In a first run they alternated in phases of 3 s, and
one variant's p50 varied by 20% with the stolen time, which hid all but the largest effects. The results of 13 machines were also lost, because I collected them too early. In the second, the five clients of each machine ran five variants
*at the same time*, in rotation, which resolves 1%. Two of its machines had 2 vCPUs, like the fleet's starved ones. Each cell is the geometric mean of the
volumes' quantiles, weighted by requests, relative to the chosen variant in the same phases. No block was wrong.

| Variant | At 3,750 IOPS a node: p50; p99 | At 11,000 | Verdict |
|---|---|---|---|
| As before | 1.07; 1.10, and again 1.10; 1.12 | 1.03; 1.07 | |
| Only the check goes to the member with the shortest typical round trip | 1.01; 1.08 | | |
| **The read too** | 1; 1 | 1; 1 | Kept |
| The typical round trip is a geometric mean of 32 samples; of 128; **a mean of 32 that limits outliers** | p50 of 1; 1.01; 1.00 | | A stall cannot distort the last |
| Reads compare whole round trips, and not queues | 0.99; 0.99 | | It would overload a near replica beyond its booking |
| **A settled write confirms earlier reads, and a read behind a write shares the next confirmation** | 0.99; 0.99 | 0.98; 0.95 | Kept |
| And a check waits half a round trip for the volume's next read or write | 1.01; 0.99 | 1.03; 0.98 | It saved 3% of the datagrams, and 6% at 15,000. Not kept |
| **The timeout includes four typical queues** | 0.99; 1.00 | 1.00; 1.00 | Kept, for its fewer probes |
| Both other members get a check | About 1.2 in the first run | | 22% more datagrams |
| No checks, which is unsafe | 0.91; 0.98 | | The floor |

Those ratios omit what a variant saves the other clients. So whole clusters also alternated, seven times each, at 3,750 IOPS a node:

| Median of the phases | The median machine's p50, ms | p99 | The last machine's p99 | Probes in 1,000 requests |
|---|---|---|---|---|
| As before | 2.87 (2.77 to 3.00) | 86 | 259 | 104 |
| Reads and checks by the typical round trip | 2.41 (2.31 to 2.87) | 31 | 68 | 51 |
| And the longer timeout | 2.47 (2.28 to 2.61) | 28 | 65 | 17 |
| Or a sharing delay of up to 48 ms in place of 16 | 2.41 (2.34 to 2.80) | 34 | 96 | 74 |
| Bare packets; with checks, in one phase each | 1.59; 2.41 | | 15; 37 | |

The starved machines gain most, because their nodes no longer get the checks of all the reads that avoid them. At 11,000 IOPS they still completed
only half of their load, with no idle CPU time. The longer timeout first failed two tests of saturated local links, by 2 and 3%, so it applies neither
there nor beside bulk requests.

## Starved machines share more packets

The sharing delay followed the *lowest* sample of two rounds, which misses most of the queue of a machine that runs in bursts. A third run had 24 machines,
three of them with 2 vCPUs, and whole clusters alternated three times.

| Sharing delay | At 15,000 IOPS a node: the starved machines completed | Datagrams a request | The median machine's p50, ms | At 7,500: the last machine's p99, ms |
|---|---|---|---|---|
| As before | 83%, 73%, 61% | 1.89 | 16.3 | 692 |
| Up to 48 ms in place of 16 | 68%, 71%, 67% | 1.90 | 15.9 | 240 |
| And the time in the client's own socket counts | 71%, 78%, 74% | 1.87 | 16.2 | 152 |
| **The typical round trip above 5 ms, up to 48 ms** | 82%, 86%, 88% | 1.71 | 16.1 | 133 |
| Twice that, up to 64 ms | 87%, 83%, 83% | 1.58 | 16.1 | 177 |

After a stall of a second, its delayed replies had raised the typical round trip, and a test's p99 was 58 ms in place of 21. They now count once.
On local networks that rule moved `ReadsKeepTheirBudgetWhileANodeRejoinsOverASlowLink` to 5.01 ms, for a budget of 5, and they do not need it, so it is off there.
**That test passes by chance:** at eight link rates within 1% of its own, the p99 was 3.9 to 6.0 ms without the new choice of members, and 4.0 to 5.0 with it.
Over all 30 volumes it was 4.3 to 6.1 ms, so the cause is not its small sample.

The last rehearsal had those machines too, and alternated three times between the code before these two sections and all later changes.

| | At 3,750: the median machine's p50, ms | Stolen % of a CPU | p99, ms | At 15,000: completed | Datagrams a request | `busy` in 1,000 |
|---|---|---|---|---|---|---|
| Old | 2.0, 2.3, 3.2 | 26, 25, 55 | 65, 31, 154 | 98%, 95%, 94% | 3.2, 3.1, 2.9 | 2.4, 2.0, 6.5 |
| New | 2.2, 2.8, 2.9 | 35, 43, 49 | 28, 25, 35 | 99%, 98%, 100% | 2.8, 2.7, 2.6 | 2.9, 8.5, 3.5 |

The p50 followed the stolen time there, and showed no gain. Nor did `busy`.

## The second full run

3dfc4e2c, with the first run's scenario, load and number of machines, but on other guests. It is one run. **The limit** is again the same requests as bare UDP,
up to 100 s later. Those were slower this time, so the machines did not favor Keel. Figures in parentheses are those of the first run.

| Offered, million IOPS | 1.50 | 2.99 | 4.39 | 5.98 |
|---|---|---|---|---|
| Completed by Keel | 1.50 (1.50) | 2.99 (2.98) | 4.39 (4.32) | **5.98** (5.58) |
| By bare packets | 1.50 (1.50) | 2.99 (3.00) | 4.31 (4.39) | 5.03 (5.82) |
| By bare packets with epoch checks | 1.50 | 2.92 | 3.40 | 2.71 |
| Keel's p50, ms | 5.7 (4.8) | 14 (14) | 18 (24) | 22 (41) |
| Keel's p99 | 76 (230) | 116 (1,619) | 123 (3,909) | 371 (5,335) |
| The median machine's p50: Keel; bare; with checks | 5.1; 3.0; 5.7 | 13; 8.0; 32 | 18; 24; 378 | 22; 93; 2,338 |
| A volume's p99: 50%; 90%; last | 33; 83; 1,116 | 44; 106; 6,140 | 53; 111; 4,731 | 71; 152; 5,402 |
| A machine's p99: 50%; 90%; last | 41; 78; 944 | 57; 135; 6,073 | 63; 112; 4,530 | 87; 196; 5,268 |
| Its bare p99 | 58; 1,758; 5,708 | 346; 844; 3,015 | 1,935; 3,460; 5,913 | 4,083; 4,676; 6,972 |
| Mean ms in the library: client queue; network; failover; shard queue; media | 0.7; 9.5; 0; 0.04; 0.24 | 1.6; 16; 0.02; 0.19; 0.26 | 2.6; 20; 0.04; 0.33; 0.27 | 4.8; 24; 0.02; 0.60; 0.26 |
| A machine's mean in the network: 50%; 90%; last | 6.9; 16; 85 | 14; 21; 147 | 18; 26; 106 | 22; 31; 109 |
| Its connections' mean base round trip: 50%; 90%; last | 1.7; 2.7; 11 | 1.2; 1.4; 3.3 | 1.2; 1.4; 3.3 | 1.2; 1.4; 3.3 |
| Their typical round trip | 6.5; 12; 57 | 10; 14; 124 | 12; 17; 92 | 14; 19; 89 |
| Connections on a long path | 94% | 88% | 95% | 97% |
| % of one CPU: node; clients; tunnel; stolen; idle | 28; 34; 54; 52; 162 | 30; 45; 61; 37; 147 | 34; 53; 63; 32; 138 | 38; 59; 65; 31; 129 |
| The kernel's workers and the guest's own agent | 86 | 90 | 89 | 86 |
| Datagrams a request; bare packets have 2.6 | 3.6 (3.8) | 2.6 (3.35) | 1.8 (2.9) | 1.3 (2.55) |
| In 1,000 requests: `busy`; probes; hedges | 0; 14; 0.09 | 0.03; 5; 0.07 | 0.05; 9; 0.12 | 0.59; 9; 0.14 |
| Failovers; bypasses | 9; 768 | 0; 341 | 5; 1,029 | 1; 455 |

None of 235 million blocks was wrong, and no request failed. **Machines mostly waited for the network,** whose time includes the sharing delay.
Keel exceeds the bare packets at the peak because it sends half as many. This run cannot separate the gains of its changes; the rehearsals above do.

| Other phases at 1.5 million | p50; p99, ms | `busy` in 1,000 | Failovers; bypasses | Nodes that received a sync | |
|---|---|---|---|---|---|
| With aggressors | 5.8; 78 | 0 | 0; 194 | 0 | They reached 1.02 of their caps, and the worst pool's p99 rose by 27% |
| A node is down for 4 s | 5.5; 74 | 0 | 1,582; 1,288 | 1 | Clean 4 s after its start |
| The leader is killed | 5.5; 67 | 0 | 0; 333 | 0 | A new one within 3 s |
| A rack pauses for 8 s | 5.7; 72 | 2 requests | 31,965; 21,548 | 19 within the phase | 47,882 stripes degraded |
| After the faults | 5.1; 63 | 4 requests | 0; 436 | 0 | |
| After the peak | 4.9; 59 | 0 | 0; 888 | 0 | |

| Target | First run | Now | |
|---|---|---|---|
| Of 6 million, at least the bare probe's | 0.96 of it | 1.19, and 99.9% of the offer | Met |
| At 1.5 million, p50 ÷ the probe's: 1.3 | 1.8, 1.9, 1.8 | 1.71, 1.60, 1.55 | **Missed** |
| The last machine's p99 ÷ the probe's: 2 | 46, 20, 4.8 | 0.17, 0.50, 0.14 | Met, but see below |
| No part gives up | 0 | 0, and none was late | Met |
| `busy` at 1.5 million below 1 in 1,000 | Up to 1.1 | 6 requests in seven phases | Met |
| Under 100 failovers in a phase without a node's fault | Up to 5,683 | At most 9 | Met |
| Clean 15 s after a rack's pause | 18 s | 7 s | Met |

**Why the last ones were last.** One machine was last in all ten phases, and for bare packets at 1.5 million too. It had lost about 2.5 of its 4 vCPUs to the host. Its p99 was 0.8 to 2.8 s
in the three phases that the target counts, and its bare one 5.7 s. So a slower probe has met much of that target: against the first run's 0.3 s, the ratios
would be 2.7 to 9.3. The second-to-last machine had 0.15 to 0.27 s. In the seven phases at 1.5 million, a volume had a p99 above 1 s 48 times, always on a machine that had lost 1.5 vCPUs or more.

| Stolen vCPUs | Machines at 1.5 million | Their median p99, ms | Machines at 6 million | Their median p99 | Above 1 s | Completed |
|---|---|---|---|---|---|---|
| Under 1 | 334 | 38 | 372 | 83 | 0 | 100% |
| 1 to 2 | 54 | 68 | 24 | 184 | 3 | 99.5% |
| Over 2 | 12 | 140 | 4 | 1,038 | 2 | 91% |

Those four machines account for 5,500 of the missing 6,300 IOPS. At 1.5 million, no node received a sync in a phase without a node's fault.

## What stands in the way

1. **The p50 at low rates.** Bare packets with checks take 1.9 times as long as those without, and Keel now takes 0.82 to 0.90 of that. Its connections'
   typical round trip alone is 1.6 to 2.2 times the bare p50. Without any check, which is unsafe, a client's p50 fell by only 9% more, and that of a whole cluster by about 25% in the noisy first comparison.
   The rest is the media's 0.24 ms, and probably Keel's CPU time: 62% of a CPU against the probe's 26%.
   Reads of two packets need a takeover that fences every replica, and that blocks when a host and a replica vanish together.
2. **A client on a machine that has lost 60% of its CPUs** still falls seconds behind, as bare packets do there.
3. **The queue in the client,** 4.8 ms at the peak in place of 11. Overlapping requests, credit and the congestion window are still not told apart.
4. **`busy` at the peak,** 0.59 in 1,000, on 121 of 600 premium volumes and 15 others. Nine tenths of it were on ordinary machines. Its cause was not traced.
