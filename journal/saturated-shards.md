# Why the tail exploded at half of the peak rate

**Problem.** With 300 clients, the p99 passed 2 ms at 30,000 to 40,000 IOPS a core, on kernel UDP and AF_XDP alike, although the
same cores completed 65,000 at any latency. The first version on `data_plane/rpc` was worse: 9 to 38 ms at 80 to 90% load.

All figures are from 32-vCPU Zen 3 guests and `bench/fan-in --case limit`, with [a trace](experiments/lone-request-variants.patch)
that records each reactor's busy time and packets every 2 ms. It switches variants in all processes at once, for a phase or at
random every 50 ms.

## What the trace showed

- **The peak is another workload.** At 65,000 a core, requests wait for 300 ms and share packets: one for each request instead of
  two. The rate of *lone* requests at which a core is full is 44,000 on UDP and about 60,000 on AF_XDP.
- **The load generator was not the limit.** Its cores were 20 to 60% busy, and its p99 lateness was 40 to 100 µs. `--case limit`
  now reports the latter.
- **A queue made more work.** Packets for each request rose from 2.0 to 2.3 just when the shards had no time. A queue of 250 µs
  is 25 packets, which chance gives at 80% load. Then *every* request to that shard times out. It sends probes to that shard and
  to all other members, repeats its epoch check and hedges its read, so the other shards get a queue too. The clients' timeouts
  follow within about 100 ms, because each connection has only 130 exchanges a second.
- **The cores differ.** With equal packets, the four shards were 65, 67, 59 and 80% busy. The slowest decided every p99, since every
  volume has a stripe on it. Its queue is in the socket, so the backlog by which reads were steered stayed zero.
- Checkpoint steps took 1 to 2% of a core, and were not the cause.

So the earlier conclusion that a request must cost less was only half right. With all timeouts at 5 ms, AF_XDP with a NIC core kept
a p99 of 0.5 to 0.7 ms at 87% load.

## What each change gains

The cells are the worst p99 ÷ the budget of 2 ms, in phases of 2 s. A collapse either starts in a phase or does not, so single
cells vary a hundredfold, and only the pattern counts. The first series had the transport's first timeouts.

| | UDP, 38,000 | AF_XDP with NIC cores, 60,000 | 72,000 |
|---|---|---|---|
| At first | 87 | 9.5 | 17 |
| No answer to a probe that a reply has crossed | 103 | 952, while the host stole CPU time | 5.9 |
| The other members are probed only after 2 ms | 57 | 0.27 | 5.2 |
| Both | 83 | 2.2 | 2.9 |
| Both, and steering by the round trip | 28 | 0.73 | 10 |
| Both, and no repeated checks | 51 | 2.3 | 2.2 |
| All four | 0.51 | 2.2 | 1.4 |

No change helps much by itself, because any one amplifier sustains the collapse. The probes of other members, the repeated checks
and the hedges were then [tied to the learned timeout](one-transport.md). The second series has that, and two phases for most cells:

| | UDP, 35,000 | 40,000 | AF_XDP, 50,000 | With NIC cores, 65,000 | 75,000 | 85,000 |
|---|---|---|---|---|---|---|
| That alone | 1.2 | 15 | | 3.6 | 877 | 2.6 |
| And steering | 0.60, 20 | 85, 15 | 2.4 | 3.5, 0.55 | 0.28, 0.54 | 1.0, 0.35 |
| **And no answer to crossed probes (chosen)** | 6.4, 0.80 | 12, 0.45 | 0.26 | 0.38, 0.31 | 1.1, 0.38 | 1.5, 0.38 |
| Steering, and timeouts of 5 ms: the bound | 0.35 | 1.6 | | 0.26 | after the 877: 692 | 0.38 |

**Steering.** A conforming read goes to the replica whose round trip is less above its base, and an epoch check skips a member
with a queue. That moves work instead of repeating it, and applies to 70% of the packets. Writes keep the samples fresh.

**Crossed probes.** The shard infers a packet's time in its queue from the lowest recent difference between arrival and timestamp. If
it has sent a reply in that time, an answer would tell the client nothing. The first version skipped every such probe, and two tests
found that a busy connection then never answers a `FailureDetector`. So only the probes of a timeout may be skipped. On a congested or
lossy link, skipping lengthened the tail, so it also needs a receive batch of 8 packets. The tables precede both conditions.

## What did not make a request cheaper

Changes of a shard's time for a request, in µs, from two phases of 8 s with random variants. Variants without any effect read up to ±0.1.

| Change | UDP, of 21 | AF_XDP with NIC cores, of 11 |
|---|---|---|
| Prefetch a batch's handlers, sessions, members and layers in stages | −0.13, +0.18 | +0.02, +0.10 |
| Prefetch the whole next packet | +0.05, −0.10 | +0.04, +0.01 |
| Prefetch the whole block of a `ram` read | −0.05, −0.04 | +0.09, +0.09 |
| Non-temporal stores for `ram` writes | −0.04, −0.21 | −0.15, −0.07 |
| No UDP checksum in replies over IPv4 | | −0.19, −0.14 |
| `pause` in idle iterations, for a sibling hyperthread | −0.07, −0.04 | +0.41, +0.41 |
| The clients' sockets outside epoll, so that delivery takes no lock of it | −0.68, −0.49 | On the NIC core |

I expected the first row to save 2 µs, since [misses had been the cost](short-path.md), and it gained 0.3 on a Zen 5. None was kept.
The last row moves work between two ends that share a host only in the benchmark. A timer wheel, fewer clock reads and fewer
`epoll_wait` calls were not built: a saturated core has 4 to 15 packets in an iteration, and all of the loop is 1.4 µs of a request.

Issuing four times as much of a conforming burst in one step saves a client core 2 to 5 µs a request in sends. The main job's p99 fell from 930
to 860 µs alone, and was 1,400 against 1,430 beside the aggressors. A tighter tier would wait for those steps, so it was dropped.

## Open

Twice on AF_XDP with NIC cores, the *clients* collapsed for some seconds: 84 to 109 µs for a request, and 14% of their time in
iterations above 400 µs, while the shards were 60 to 80% busy. A veth runs the shard's whole receive path on whichever sender's CPU
came first, and that is the likely cause. A further core for that path would show it.
