# Sharing packets at the fleet's rate

## The question for many machines
Where packets limit a network, how long should a request wait for others of its connection? One machine has no such network.
A host uses 24 stores, so 32 machines with one node and five clients each have the fleet's rate on every connection.

## The problem
At the fleet's peak a connection has one message in 4 ms, and a request waited at most 0.4 ms for others. So a request took 3 to
4 datagrams, and on 400 machines bare packets had shown that their count, not their size, limits the tunnels.

## The experiment
32 machines with 4 vCPUs, a round trip of 3 ms, and 2,400 volumes. One build changed its variant with the clock, so that the
variants alternated in phases of 4 s on the same machines. *Queue* is the round trip above its base. *Steering* lets a read or an
epoch check prefer a member for which a packet is waiting. The last two columns have two phases each. No block was wrong.

| Further delay | Datagrams a request at 3,750 IOPS a node | At 11,000 | At 15,000 | There: p50; the median volume's p99, ms |
|---|---|---|---|---|
| None | 4.11 | 3.41 | 3.09, 3.00 | 24.5, 24.8; 106, 99 |
| Queue ÷ 4 | 3.95 | 2.96 | 2.54, 2.36 | 21.4, 21.9; 68, 75 |
| Queue ÷ 4, and steering | 3.95 | 2.83 | 2.45, 2.29 | 19.5, 21.1; 63, 66 |
| Queue ÷ 2, and steering | 3.90 | 2.62 | 2.12, 2.03 | 19.5, 21.9; 61, 69 |
| **The whole queue, and steering** | 3.72 | 2.33 | 1.80, 1.73 | 19.5, 21.1; 79, 68 |
| Queue ÷ 2 + 2 ms, and steering | 3.55 | 2.24 | 1.70, 1.73 | 21.1, 21.9; 75, 76 |

I expected waiting to cost latency, but the shorter queues more than repaid it. A fixed 2 ms cost about 1 ms at the low rate.
Steering saves 3 to 4% by itself. The code leaves out a queue of half the base round trip, which the window for bulk messages
causes on purpose.

The first version waited if the *previous* request had been recent. With Poisson arrivals that predicts nothing, and a simulated
connection with 30 requests a second on a jittery path lost 2 ms of p99 for no packet saved. The mean interval now decides.

Not built: the witnesses of a host's volumes on few stores, so that their checks share packets at any rate. It would save at most
1.4 of 4 datagrams at the low rate, where the network has room, and make one witness's loss affect most volumes of a host.

## The larger finding: the busiest volumes throttled themselves
Every variant completed only 91 to 96% of 15,000 IOPS a node, with no machine's CPU full. Nearly all of the rest belonged to a
dozen premium volumes, which got 600 to 3,000 of their 8,000 reserved IOPS and fell up to 9 s behind.

I first suspected the order of overlapping requests on the hottest block, but writes to it are pipelined. The cause was
`BacklogLimit`. It took the network's queue of 15 to 50 ms for the volume's own, and refused requests until 32 remained in flight.
That is 128 ms of a standard reservation, and 4 ms of a premium one. The queue was the traffic of 150 other connections, so the
refusals did not shorten it. `CongestedNetworkTest` reproduces this: a volume got 650 of the 6,400 IOPS that it offered.

| Option | Verdict |
|---|---|
| Always allow the reservation × the present round trip | By Little's law that never refuses on a link that is too slow, so its queue has no bound |
| Probe whether a longer backlog raises the rate | Not built. The jitter is larger than the effect, and it is a further controller |
| **Allow the reservation × 32 base round trips, up to 128 ms, on paths of 1 ms or more** | No refusal in that test. Local networks are unchanged. On a long link that is too slow, every tier now has the queue that the standard one had |
| Also raise the channels' credit by as much | No gain in that test |

The backlog must be the incomplete blocks. Counted from the oldest request, it left 22 refusals, because a read behind a write
behind a read of one block takes three round trips.
