# Avoiding a replica that is late

**Problem.** With a node paused, well-behaved volumes waited for the failover, which takes 45 ms or more.
A shorter `ping_timeout` is no remedy: a failover moves every stripe of the connection, and each then
needs a sync between nodes and two reports to a controller. The remedy for a stall has to be so cheap
that a false alarm does not matter.

## Reads

| Option | Result |
|---|---|
| A timer for each read | Not built. Each read would find out by itself that the shard has stopped, and every one would pay the timeout |
| One timer for each connection (chosen) | Datagrams need it anyway. After one timeout all volumes of the core avoid the shard. It misses a single slow read on a connection that has other replies |

The timeout tracks a quantile, not a multiple of the mean, because that bounds the extra pings at 1%
whatever the distribution. A silence in which the ping is overdue too does not raise it. Otherwise a
connection would learn to tolerate a node that stops for 5 ms in every 100 ms. The round trip of that
ping had the same effect on the ping's allowance, so a second ping follows it at once.

A slow device is not silent, so reads compare the replicas' media times as well. The queue time is left
out: it follows the load, which all clients would then shift back and forth together.

## Writes

A write needs a second node, so the stripe must change its view. That takes one round trip. What made a
failover costly was the way back, and that it moved idle stripes too.

| Option | Result |
|---|---|
| Send every write to all three members, and wait for two | Not built. It needs no timeout, but half as many messages and device writes again |
| Return by a sync, as after a failover | Not built. A busy fleet has thousands of stalls a second, and their syncs were part of [its collapse](congestion.md) |
| Forward the missed writes, and let an accept advance the member | Rejected on paper. A forward cannot carry a snapshot marker, and the member cannot check that none was refused or lost in a restart |
| Stage the missed writes as the start of the new tail (chosen) | No new message and no new rule for members. The accept already counts the staged writes and checks what precedes them, and markers settle in order |

The only change to the protocol is that this accept carries `delta_base` as its `settled_through`. The
witness keeps its blocks until the clean view is accepted, as after any failover. So no promise depends
on the holder's copies, and it may drop them at any time.

- **Bulk writes wait once 64 blocks are kept.** They would reach the limit within milliseconds, and turn a
  stall that used to cost nothing into a sync.
- **The whole report is delayed, not some fields.** To a controller that is the same as a slow network. Only the
  last report of a detach cannot be late, so stopping the holder publishes it.
- **These view changes have the priority of the waiting write,** because all I/O of the stripe waits for them.

Five scripted schedules failed at first. They cut off a replica and expected the holder to stay in its
view for some milliseconds. Their volume now has no reservation. The simulator's checker also compared the
replicas during a bypass, because the delayed report said that they were clean.

20,000 seeds have about 32,000 hedges and 8,500 bypasses. Each bug in `late_replicas.toml` fails one of the
first 230.

## Measured

Four single-core nodes with `ram` media and the `nvme` profile, 4 premium volumes at 6,400 IOPS each, and 4
aggressors at depth 256. One node is paused for 2 s. The runs alternated on a machine that was compiling,
whose own stalls reached 4 ms in most runs.

| Longest stall of a premium volume | Each run, ms |
|---|---|
| 0.1.0 | 74.3, 53.5, 52.3 |
| Directly before this change | 56.1, 51.4 |
| With hedges and bypasses | 5.7, 23.7, 7.3, 8.1 |

The 23.7 ms came before the pause, while the generator itself was late. Before the pause the cluster served 317,000 to
353,000 IOPS with the change and 295,000 to 303,000 without, so the cost is below this machine's noise.

On simulated time, the first read after a pause takes under 1 ms and the first write under 4 ms, also
at the thirtieth stall in a row.

## Many clients

With 300 clients, a short pause of one shard made all of them bypass it at once. Their view changes overloaded the
other shards, and stalls reached 66 to 108 ms. A shard that resumes owes each client a reply, so the time before a
bypass now grows by 60 µs for each of its connections. Hedged reads do not wait for that. The price is that writes wait
about 18 ms longer for a silent shard with 300 clients.

That allowance has since been [replaced](shard-health.md), together with the detectors.
