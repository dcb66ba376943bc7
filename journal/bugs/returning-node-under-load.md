# Under load, a returning node stays degraded and live nodes count as down

Found by the models that ran [the fleet](../fleet-run.md) and [the controller at scale](../controller-scale.md). The returning
node is fixed. The live nodes are **open**.

## The returning node

On simulated time, 30 clients use about 8.5 MB/s of one FIFO link, and one of three nodes is down for 10 s. The p99 is
within its budget of 5 ms until the node returns.

| Link, MB/s | Read p99 in the 10 s after the return, before | Now | Until all 90 stripes are clean, before | Now |
|---|---|---|---|---|
| 20 | 0.7 s | 3.2 ms | Under 10 s | 2 s |
| 14 | 4.2 s | See below | 10 to 15 s | 4 s |

A count of the link's bytes by message type showed three causes.

| Cause | Fix |
|---|---|
| The recovery budget counts a shard's IOPS and ignores the link, so 8 MiB entered the queue | `PullPacer` has a [`StartupWindow`](imports-fill-link-at-start.md) that starts at two blocks, and cuts each pull to half of it |
| After 4 ms of silence, each ping came with a probe of 4 KiB, which the shard echoed. In the first second, probes were 10.8 MB of the link's 14 | That probe has no padding [at first](throttled-node-stalls-requests.md). Only the echo of a padded one allows datagrams |
| All clients sent their padded probe as soon as they had reconnected | It follows up to 1 s later |

| Attempt that failed | Why |
|---|---|
| The volumes' test of congestion: four pings in a row above four idle round trips | The node's connections open behind its clients' handshakes, and took 5 to 86 ms for the idle round trip. A new connection's long round trip now counts as a queue for 0.5 s, and on a short path one ping that is 0.6 ms late shrinks the window |
| One ping with each pull | Its reply overtakes the blocks, and found an empty link. Up to six more follow |
| Choosing a pull's size when it is queued | Hundreds of queued pulls kept their size after the window had shrunk |
| Yielding to each late ping on any path | With 1 to 100 ms of jitter, the window stayed at two blocks and the stripes degraded |
| A pause after each late ping; a later switch from datagrams to the stream | No measurable gain |

A sync that fitted a nearly full store in chunks failed in smaller pieces, because the space is checked before each write.
The check now allows for the rest of a chunk.

**Cost.** Recovery yields to a queue, so it is slower on a saturated link. With a round trip of 110 ms, a rejoin takes 3 to
8 s instead of under 3.

**Tests.** `SaturatedLinkTest.NodeRejoinsWithinTenSecondsOverASlowLink` and `ReadsKeepTheirBudgetWhileANodeRejoinsOverASlowLink`.

## A link at 60% can overload itself

This is **open**. On the link of 14 MB/s, a queue of a few milliseconds makes hundreds of connections late at once, with or
without a fault. Hedges then add about 3 MB/s, and the unacknowledged datagrams that each switch to the stream repeats add
2.6. Such an overload had a p99 of 5 s. With the smaller probes it is 1.1 to 2.8 s, and varies widely. Switching to the
stream after 16 ms instead of 4 did not prevent it; fewer hedges were not tried.
`SaturatedLinkTest.ReadsKeepTheirBudgetWhenALinkBecomesSlow` is the expected failure.

## Live nodes that count as down

This has **no test**. It needs a controller whose threads wait for CPUs or for its cache's lock, and the simulator runs
only the controller's logic. Withholding heartbeats there would fail by construction. `bench/control-plane --case fleet`
prints the count; it was above zero in one of five storms, and zero in the latest runs.
