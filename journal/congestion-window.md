# One delay-based window

## The problem
The TCP and UDP pair has six flow controls. [The rpc module](one-transport.md) has one window for bulk messages, and lets
prompt ones pass. It must fill a link, keep the queue within a neighbor's budget, and work at round trips from 50 µs to
20 ms, with no configured base delay. All figures are from `CongestionTest`, on simulated time.

## What was tried
| Step | Result |
|---|---|
| Shrink above the base + 250 µs; any lightly loaded connection renews its base each second | One connection is fine. Eight that start 20 ms apart on 1 Gbit/s delay a neighbor by 3.9 ms, and seven get a sixth of their share: each takes the others' queue for its base |
| A starved connection adopts its minimum as the base, and twice its excess as jitter, after 64 rounds | 19 ms. Starving and adopting alternate |
| The base rises only after 1 s at the minimum window. All connections of a host cut their windows to a quarter for three rounds, eight times a second | 6.7 ms. A window that had doubled past its demand was never full, so it was never adjusted or drained |
| Adjust and drain every busy window; grow by a round's mean, because its minimum misses a burst's queue; count only reversals as jitter | 1.19 ms |
| A drain may go below the minimum window | **0.96 ms**, and every connection has over 0.4 of its share |
| Only additive growth for eight rounds after a decrease; one decrease for one burst of losses | Behind a buffer of 100 µs, losses fall from 9% to between 2.5 and 4% |

| Link | Bulk rate ÷ the link's | A 4 KiB neighbor's p99 |
|---|---|---|
| 1 Gbit/s, one connection | 0.99 | 0.48 ms |
| 1 Gbit/s, 20 ms, after 1 s | 0.91 | |
| 200 Mbit/s, 3 s after the round trip has grown to 10 ms | 0.93 | |
| 10 Gbit/s, MTU 1,500, 0.3% loss | 0.95 | |
| 4 Gbit/s with a buffer of 100 µs | 0.95 | |

## Jitter: a trade-off that remains
On a link that holds packets for up to 4 ms at random, the window stays near its minimum. A target of 20 times the
measured jitter filled 0.9 of that link, and passed all the module's tests of the time. Under the real holder, with six
connections on one link, the queue then grew to 30 ms and more. That queue varies by a tenth, so any factor above 10 is a
positive feedback, and the samples of a queue that others keep look exactly like those of jitter.

A safe factor of 6 gave that link 0.14 of its rate, and none gives **0.085**. Isolation is a promise and bulk bandwidth
is not, so the estimate of jitter was removed. Prompt messages are not affected. Most real jitter is a descheduled core. The client leaves out the samples that span its own
missed deadlines, which a program that polls every 3 ms needs. For the shard's side, the packet port would have to report
when the kernel received a packet.

A connection whose handshake waited behind a queue of 5 ms keeps a queue of 3 ms for about 300 ms, until the drains have
corrected its base.

## Not built
- **Windows below one packet,** by pacing, as in Swift. Each busy connection keeps at least 8 KiB in flight, so 100 of
  them on 1 Gbit/s make a queue of 7 ms. It needs a timer on the shard.
- **Pacing of bursts.** Slow start at 20 ms loses about 1,500 packets once, behind a buffer of half the round trip.
