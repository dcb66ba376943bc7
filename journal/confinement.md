# Confining a client that does not pace, or that lies

The lease holder's gates enforce the caps. Without them, a shard knows only its own service and the
counters that the client chooses to send. A client that sent zeros got its whole cap and its whole
reservation from each shard: in the model, 4 times its cap on 4 shards.

No shard can detect this alone. "Nobody else serves me" is also what an honest volume says when all
its load is on one stripe, and that volume must get its whole cap there. So shards must compare
their counts, within a second, at 400 nodes, and without ever delaying an honest client.

## Who adds up the counts

Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Fixed shares for everyone | A skewed volume of 8 stripes gets a seventh of its cap |
| Compare the counters with the shard's own service | Catches zeros, but not a client that tells each shard exactly that shard's service |
| The client carries signed statements or shares between shards | Needs no new connection, but a dead shard cannot sign. An honest client with a dead replica looks like one that hides a replica |
| Heartbeats | Once a second each way, and through etcd |
| One of the volume's shards | Survives a controller outage. But it needs connections between all shards, its own failover, and endpoints in every capability, and the work lands on polling cores |
| **A controller, outside etcd** | Nobody is newly confined while no controller runs. Only the provider's hosts hold leases, so that takes a second fault |

Usage is reported as *time at the cap*, so the auditor needs no volume record, and a change of the
cap cannot race with a report. A shard reports a volume only after 50 ms of its share, so the volume
of reports follows the load: about 60 entries in each for 30,000 volumes at 5% of their caps.

`experiments/usage_audit_load.cc` plays 400 nodes on the controller's own 8-CPU machine:

| Entries in a report | Reports a second | Round trip p99, ms | Controller's CPU, cores |
|---|---|---|---|
| 60 | 3,934, 3,929, 3,938 | 6.4, 5.2, 3.5 | 1.9, 2.0, 1.9 |
| 300 | 2,988 | 115 | 3.5 |

From the two rows, an entry costs about 3 µs, and most of the rest is HTTP with a new connection for
each request. The second row saturates the machine. Late reports are dropped, so overload slows
detection and cannot cause a false one.

## Never an honest client

A confinement lasts until the lease ends. With a timeout, a client would exceed its cap again at each
release. That is acceptable only if the test is sound, so each way in which an honest client's usage
can bunch up has a bound.

| Cause | Bound |
|---|---|
| Requests in flight arrive together after a stall. The old limit, 256 blocks a stripe, is 20 s of a cap of 100 | The pipeline keeps at most 200 ms of the cap in flight. Without this bound and that of [cap-gates.md](cap-gates.md), `AClientAtItsCapIsNeverConfined…` fails |
| Usage below the reporting threshold | 200 ms over all shards |
| A paused node, controller or connection delivers old reports | A report states its start on the auditor's clock, from the last reply, and is dropped after 200 ms |
| A read is sent again in a new view | Only its first transmission carries the flags that are counted |
| A cap is lowered behind a deep queue | Shards count at arrival, and the client clears the flags of what it has not sent |
| One request is seconds of a tiny cap | Usage is measured against at least 100 IOPS and 6.25 MiB/s |

The sum, with the gate's burst, is 650 ms. The price is that a small excess takes long to prove:
1.2 times the cap takes 4 s.

## Limit tags no longer follow the counters

dmClock's limit tags held an unpaced but truthful client to its cap on average, with seconds of 1.10
to 1.31. Reading that code for this work showed that they also delay honest clients. A shard that
resumes first reads old requests from its sockets, and then one whose counters are seconds ahead; it
charged the jump and blocked the volume for up to 1 s. The auditor covers both kinds of client, so
limit tags now count local service only.

## Shares that add up to less than the cap

With shares of 0.9 of the cap, a confined client at depth 1,024 still had seconds of 1.026 and 1.030.
One replica can be a credit window ahead of the other, so completions do not follow the average of
the two. With 0.8 the same cases have 0.92.

## False `rho`

A client that paces to a high cap and hides its reserved service takes its whole reservation on every
shard, where admission keeps room for one. The auditor also sums shifted service. An honest sum has no
tight bound: every shard keeps 100 ms of credit, so periodic bursts can reach about twice the
reservation. The consequence is therefore harmless to an honest volume: for a minute it goes last
*within* the shifted phase. Such a client still takes spare capacity ahead of the weight phase: five
of them left weight-1,000 rivals 43,000 of 202,000 IOPS.

The test for this first passed *without* the auditor. All dispatches of one iteration shared one
time, the heap does not keep equal keys in order, and the victim happened to win the ties: 2.5 turns
for each of the others'. Turns now get distinct times, and the test asserts the failure too.
