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
