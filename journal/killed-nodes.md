# Telling a killed node from a stalled one

**Problem.** TCP had reset a killed node's connections at once. Over UDP it is as silent as a paused one, so every write that may
not bypass a stalled replica waited for the failure timeout of 40 ms: bulk writes, those of degraded stripes, and those of
three copies with two dead nodes. In `bench/failover`, 80 to 87% of the requests in flight at a kill ended within 10 ms, and 100% before.

| Option | Result |
|---|---|
| ICMP's "port unreachable" | Not built. Linux sends a host a burst of 6, and then one a second, except on loopback. So it would pass the benchmark, and reach few cores of a real host. `IP_RECVERR` also fails the next send of the shared socket, to whichever shard |
| A shorter failure timeout | Not built. Every stall of 10 ms would become a sync |
| `keel-teardown` sends a `close` with the node's keys | Not built. It would trust the memory of a process that has just crashed |
| A standing TCP connection beside each UDP one | Not built. It costs a descriptor for each connection, and doubles the work of a restart |
| **A TCP connection to a member that has stalled (chosen)** | On simulated time, a bulk write waits under 5 ms instead of 41 |

The kernel accepts that connection for a paused process, and refuses it without a rate limit for a dead one. The stream stays for
60 s, so repeated stalls cost one `accept`. It carries no probe, which would overtake the packets in the shard's socket and have them
repeated. Nothing authenticates a refusal, so it counts only after the time of two rounds and with a quorum that is not late, and ends no connection. A firewall that rejects
TCP thus makes every stall count as a failure.

**Busy members delayed every verdict.** With real nodes at 70% of their peak, that alone reached only 92%, and the longest request took 418 ms
after a kill and 182 after a pause. Bulk traffic teaches a connection no timeout for probes, so the healthy members often answered a round too late,
which voids it. They then also counted as late, and the end of that "outage" started the rounds anew. `BusyMembersTest` has this:

| ms until the verdict, ten times each | Killed | Paused |
|---|---|---|
| At first | 1.6 to 66 | 57 to 73 |
| Void rounds also lead to the TCP connection; only an outage of 10 ms restarts the rounds; a void round doubles the next | 1.6 to 2.8 | 44 to 63 |
| The same without that doubling, which delayed hedges, and with a last round that may be shorter than its predecessor (chosen) | 1.6 to 2.7 | 41 to 59 |

A trace on real nodes then showed void rounds of tens of milliseconds behind an overloaded quorum. So the TCP connection now opens three timeouts
after the member became late, once any other member has answered. It also showed that [a remedy for storms](bugs/probe-storm.md) had lengthened the rounds.

**A wrong test.** The first test passed without the change. A simulated host without power still sent the UDP packets of its
destructors, so every "crash" and power loss since the switch of the transport had told the clients in order. Such a host is now silent.

## On real nodes
`bench/failover` up to the pause's end, in phases of 2 and 3 s, on quiet machines. The final code has [its own runs](bugs/backlog-slows-failover.md#benchfailover).

| One run each | In flight at the kill, done in 10 ms | Longest: kill; pause | Within a reservation |
|---|---|---|---|
| With the TCP connection | 92% | 418; 182 ms | 2 ms |
| And the changes for busy members | 91% | 809; 403 ms, and the survivors were overloaded in the pause | 2 ms |

Both runs had the defect that lengthened a dead member's timeout, which a trace found afterwards on a loaded machine. That it explains these figures is a
guess. With four nodes and twelve volumes at half of their peak, all requests in flight at a kill ended within 4.4 ms, in two runs.

**Starved machines get no quick verdict.** If the client and all members run for only 2 ms in every 27, a simulated failover takes 0.3 to 2.4 s after a kill,
and 1 to 4.4 s after a pause, because the quorum is seldom timely. A real machine with a load of 120 had 3.9 s.
