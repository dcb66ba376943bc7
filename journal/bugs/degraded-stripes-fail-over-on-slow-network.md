# Degraded stripes fail over when the whole network becomes slow

A model that read the manual found that it reported both no failover on a slow network and thousands.

**Both were true.** A clean stripe bypasses a silent replica, which is no failover. In simulated runs with round trips of up
to 0.24 s and links slower than the load, 90 clean stripes had 0 to 4. A degraded stripe cannot bypass, and failed
over as soon as one member was silent, although the others were stalled behind the same queue and became silent a
moment later. [The fleet](../fleet-run.md) had thousands of degraded stripes, so that is its probable cause; it was not run again.

**Fix.** A member that is only silent is not left for a pair with a stalled member. The view change would wait for that
one anyway. [Smaller probes](returning-node-under-load.md) also shorten the queue.

A node has just returned, 60 stripes are degraded, and the network changes:

| To | Failovers before | Now |
|---|---|---|
| A round trip of 100 to 120 ms | 73 | 9 |
| 2 to 200 ms | 68 | 2 |
| A link at 70% load | 141 | 13 |

**What remains.** A member that owes no reply counts as good, so a stripe can still move to it. Asking it first would add a
round trip to each real failover, and was not tried.

The link at 70% load also [overloads itself](returning-node-under-load.md#a-link-at-60-can-overload-itself), and its
stripes are still degraded after 8 s.

**Cost.** If a second member stalls or resumes just then, a real failover waits until it answers, and up to 25 ms more.

**Test.** `SaturatedLinkTest.FewDegradedStripesFailOverWhenAllShardsSuddenlyAnswerLate`.
