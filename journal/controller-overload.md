# The controller during a failure

Two symptoms had one cause. After a node's restart under 2,000 clients, `cluster status` was often not
healthy within 10 s, although all I/O was normal after 3 s. And when [400 machines](fleet-run.md) were
overloaded, live nodes counted as down and the leader changed every 5 to 15 s.

## The cache fell behind while the CPUs were idle

A status call every 0.7 s of `bench/overload --case storm` took 10 ms, and then suddenly 2.3 s, with two
of the four control CPUs idle. The top of the profile was futex wake-ups.

Each request waited for the cache on one condition variable, under the shared lock. So each revision
woke up to 512 threads, which all took that lock, and glibc's lock prefers readers. The thread that
applies the next revision waited for them. The further the cache was behind, the more threads waited.

The earlier guesses were etcd's disk and the HTTP server. The server only exposed it, by admitting more
requests at once.

| Change | Why |
|---|---|
| A batch waits for the cache, not each request in it | Only a few threads wait, and commits cannot outrun the watch |
| The lock prefers the writer | Overlapping readers cannot starve it |
| Heartbeats have batches of their own, and the leader's renewal has none | They waited for seconds behind lease reports |
| The election has its own thread | The renewal could still wait behind the commit of a repair |
| Reports that carry only activity are answered from the cache | With 2,000 busy clients, etcd fell from 97% of a core to 7% |

`bench/control-plane --case fleet` now includes a storm of reports: 150 holders change all stripes of
30,000 volumes four times, as fast as they can, beside 1,000 heartbeats a second. Single runs on an
8-vCPU EPYC guest:

| | Duration, s | Longest status, s | Leader changes | Nodes counted as down |
|---|---|---|---|---|
| Before | 42 | 2.4 | 2 | 977 |
| The first three changes | 57, 48 | 0.3, 0.3 | 2, 0 | 0, 0 |
| And [CBOR records](controller-scale.md) | 31, 28 | 0.2, 0.2 | 0, 0 | 0, 0 |

Waiting in the batch costs throughput, because a commit no longer overlaps the decoding of the previous
one: attaches fell from 2,026 to 1,381 a second until the records were smaller. No run has had a
leader change since the election has its thread, but three of four had none before.

## Handshakes after a leader's death

In a rehearsal with single-core controllers and 140 clients, killing a controller saturated the others
for 10 s. Each client probed the next one with a TLS handshake, gave it up after 30 ms, and started up
to six more. The probe is now an empty TCP connection.

## One machine

`bench/fleet` failed at 10,000 IOPS because its own status query timed out, also after the changes
above. The load began after all connections had closed as idle, and opening them saturated the CPUs.
The controller then got a few percent of them, as one process among hundreds. The benchmark now gives
the control plane its own CPUs, as a deployment does, and warms up for 40 s. The query then succeeded, and
showed [why the opening never ended](congestion.md#a-clients-own-backlog).
