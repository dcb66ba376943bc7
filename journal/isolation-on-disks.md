# Isolation with real disks and a slow network

**Target.** With `file` media and one node to a disk, a victim's p99 is at most twice its p99 alone.
The first run missed it by a factor of 3 to 10, without saturating the disks.

**Setup.** `bench/scenarios/isolation-disk.toml` on five 4-vCPU EPYC guests: four nodes on ext4, and one
for etcd, the controller and both client threads. A user-space tunnel joins them. Its round trip is about
2 ms, and it carried 50 to 210 MiB/s of application data. Each cell is the worse ratio of reads and
writes, in three runs. Alone, the p99 is 7 to 18 ms.

| Aggressors | Reno (the product) | BBR |
|---|---|---|
| 8 at depth 256, 70% reads | 13.4, 20.5, 16.8 | 14.7, 21.1, 10.2 |
| 8 at depth 256, 30% reads | 20.8, 12.8, 16.2 | 11.7, 15.8, 10.1 |
| 2 writing 1 MiB at depth 16 | 11.3, 8.5, 12.3 | 7.3, 11.5, 3.7 |

**Where the time goes.** Means of single seconds, from `keel volume explain` on one victim, in ms:

| Part | Alone | Beside depth 256 |
|---|---|---|
| Shard queue | 0 to 0.03 | 0.03 to 0.7 |
| Media | 0.3 to 0.9 | 0.4 to 0.9 |
| Network | 2.0 to 4.3 | 4 to 35 |

The network is the bottleneck, and nothing in Keel orders its queue. Credit windows let the aggressors
keep 8 MiB in flight, which is 40 to 100 ms of this tunnel. A second TCP connection does not help, because
both share that queue.

**What failed.** BBR was expected to keep the queue short. Its runs followed the others instead of
alternating with them, and show no clear difference, so the sockets keep Reno.

## A window that keeps the backlog out of the network

**The signal** must tell a queue in the network from one in a busy core's sockets. Throttling for the
second would replace the scheduler's weights by the window's, and on shared CPUs it would never end.

| Candidate | Why not |
|---|---|
| A request's round trip, less the shard's times | It includes batching and both cores' sockets |
| TCP's own round-trip time | The receiver delays its acknowledgement until it reads or replies |
| The kernel's receive timestamps | A read returns only that of its last packet |
| Pings on a separate connection | A further connection for each pair of cores |
| **Pings in the data's connection** | Each end knows when it last saw the socket empty. That bounds the wait in it, whatever stalled the process |

Only the last was built. **The window** belongs to the volume and not to the connection, so that the
backlog stays in the holder's queue, and a volume within twice its reservation can be exempt.

These figures are from one 32-vCPU EPYC guest, with `ram` media and a loopback device limited to
2 Gbit/s, as `bench/slow-link` sets up, at 30% reads. Each cell has the victims' write p99 in µs and the
total in thousands of blocks a second. Alone, they are 124 and 3.

| | 8 at depth 256 | 2 writing 1 MiB |
|---|---|---|
| No window | 37,487; 35 | 31,326; 31 |
| First version: a queue of 200 µs, growth by 1/32 and 1/8 block, pauses | 782; 33 | 515; 20 |
| A queue of 100 µs instead | 436; 32 | 317; 15 |
| A quarter of the growth instead | 496; 33 | 410; 21 |
| 100 µs, growth by 1/64 and 1/32 block, the guards below | 375; 32 | 171; **6** |
| The same without pauses | 545; 33 | 1,303; 30 |
| **And tolerant of jitter, as below (chosen)** | 1,133; 33 | 1,294; 30 |

**False alarms.** Without any limit on the link, the first version found a quarter of the pings late, took
11% from 1 MiB writers, and in one run nearly stopped the main job's imports. A ping's reply also waits in
the shard's *output*, which the frame cannot report. Counting the sockets' time twice, and requiring four
pings in a row to be 500 µs late, left no late ping in the same loads.

**Pauses.** As in Google's Swift, a window below one request first became a pause between requests. But
two copies of 64 KiB occupy this link for 520 µs, so a large request alone looks like congestion, and the
importers fell to a tenth of the link. Now one request is always allowed, and the queue holds one for each
backlogged volume. `experiments/congestion-pauses.h` is the other version.

**A trap.** A bulk connection opens only after the queue has formed, and took the queue for the path's
round trip. The simulated link showed it. It now inherits that of the first connection.

## Back on separate machines

The version without pauses met the target on five new guests, by starving the aggressors. The tunnel's best
round trip is about 1 ms and its p99 is 5 ms, so single pings were late without any queue. The local link
has no jitter and could not show that. Each cell has the worse ratio of reads and writes and the total
MiB/s, in three runs. Only the first two rows alternated.

| | 8 at depth 256, 70% reads | 2 writing 1 MiB |
|---|---|---|
| No window | 32, 2.4, 27; 239, 169, 227 | 8.9, 9.8, 13; 128, 96, 118 |
| A target of 1.5 round trips, and one late ping suffices | 1.0, 1.0, 0.6; **39, 29, 29** | 1.1, 0.9, 0.9; **46, 43, 30** |
| 4 round trips, four late pings in a row, and faster growth on long paths | 1.9, 1.6, 5.9; 256, 250, 199 | 7.7, 1.3, 3.2; 110, 119, 116 |
| **The same, and a window lasts 20 s instead of 2 (chosen)** | 1.9, 3.5, 3.8; 152, 155, 189 | 2.4, 3.1, 9.1; 66, 66, 185 |

In alternating runs of 3 s, targets of 2, 4 and 8 round trips gave 145 to 190, 143 to 262 and 171 to
255 MiB/s, against 178 to 270 without a window. The last row was meant to remove the outliers, on the
theory that the window expired between two decreases. The machines had become much noisier by then, with a
p99 of 9 to 35 ms alone, so the change rests on the argument only. The outliers were not traced.

A whole run of `bench/slow-link` with the third row had them too: 65 and 0.8 ms beside depth 256, and 11 ms
beside the importers, against 0.5, 0.5 and 1.5 ms with the second row. One suspect is the rule that takes
2 s of congestion for a longer path: two importers are always above the target, which then grows fourfold.

**Not tried.** A DSCP mark on bulk connections, for networks that honor it.
