# Isolation with real disks and a slow network

**Target.** With `file` media and one node to a disk, a victim's p99 is at most twice its p99 alone.
It is missed, by a factor of 3 to 10, and the run did not saturate the disks.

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

**Not tried.** A window for each bulk connection that shrinks when the network's part of the latency
rises, which every reply already reveals. And a DSCP mark on bulk connections, for networks that honor it.
