# Under load, a returning node stays degraded and live nodes count as down

Found by the models that ran [the fleet](fleet-run.md) and [the controller at scale](controller-scale.md). **Open;** no fix
was attempted.

## The returning node

On simulated time, 30 clients use about 8.5 MB/s of one FIFO link, and one of three nodes is down for 10 s. The p99 is
within its budget of 5 ms until the node returns.

| Link, MB/s | Degraded stripes of 90, 10 s after the return | Read p99 in those 10 s |
|---|---|---|
| 1,000 | 0 | Within the budget |
| 24 | 0 | 0.1 to 0.2 s |
| 20 | 0 | 0.6 to 0.7 s |
| 14 | 45 to 59; none after 15 s | 4.2 s |

The missed writes would take about 2 s of the slowest link's spare rate. The recovery budget counts a shard's IOPS and
ignores the link, which explains the queue. Whether pings and repeated syncs add to it, as in the fleet, was not measured.
The stripes do become clean under the load, so this is a milder form of the fleet's symptom.

`SaturatedLinkTest.NodeRejoinsWithinTenSecondsOverASlowLink` and `ReadsKeepTheirBudgetWhileANodeRejoinsOverASlowLink` are
expected failures, and the fast link is their control.

The first attempts showed a p99 of seconds before any fault. A link that suddenly becomes slow starts an overload that
sustains itself for tens of seconds, although the load is only 60 to 70% of the new rate. The tests therefore warm up first.

## Live nodes that count as down

This has **no test**. It needs a controller whose threads wait for CPUs or for its cache's lock, and the simulator runs
only the controller's logic. Withholding heartbeats there would fail by construction. `bench/control-plane --case fleet`
prints the count; it was above zero in one of five storms, and zero in the latest runs.
