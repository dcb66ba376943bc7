# Lost packets of lone requests

**Problem.** At an MTU of 1,500 and 0.3% loss, 300 clients missed their budget of 2 ms. A request has two exchanges, and nothing follows the last packet
of either direction, so 1.2% of the requests need a probe. Against [probe storms](bugs/probe-storm.md), a shard with 300 active connections sets the minimum timeout to 2 ms.

## Options

In simulation, 300 clients lose packets, and then one of three servers stalls for 3 ms. Each packet takes it 14 µs, which is half of its time.
That overstates a probe, whose answer a real shard often skips.

| A probe after a recent loss | p99.8 of an exchange, µs | Longest request after the stall, ms | p99 from 50 to 100 ms after it |
|---|---|---|---|
| None | 2,277 | Below 4 | Below 0.6 |
| After the round trip and 250 µs | | 17 | 20 |
| The same, for one request in eight | Below 1,000 | 7.0 | 3.1 |
| After half of the timeout | | 16 | 19 |
| **The same, for one request in eight (chosen)** | 1,216 | 5.2 | Below 0.6 |

I expected the limit of one in eight to make the first variant harmless. It does not bound the first wave, in which each connection sends one probe, and
that lifts the queue above the real timeout. The chosen one has a price too: at 15 µs a packet it storms, which without it takes 18. A network without losses never sends one.

## On real nodes

`bench/fan-in --case lossy`, fully booked at 74,100 IOPS, on a quiet 32-vCPU Zen 3 guest, one run each. No IP fragment was created.

| Worst p99 ÷ budget | 70% reads | 30% | Around a kill | Node down |
|---|---|---|---|---|
| Without early probes | **1.06** | **1.06** | **39** | **1.19** |
| With them | 0.54 | 0.54 | **4.5** | 0.62 |

Those kills precede [the fix of their own storm](booked-through-a-kill.md). A premium volume among 300 clients still misses its 1 ms at this loss rate, by the arithmetic above.
