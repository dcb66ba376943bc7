# One node with a throttled link stalls requests for over 10 s

Script: `throttled_node_stalls_requests`, found by a model that tested network faults. It had two causes: a regression,
and an older one.

nftables dropped what exceeded 100 kB/s to and from one of four nodes. Requests then waited 11 to 16 s, and a volume
completed 33 requests a second. With the node cut off entirely, it completed 257.

## The regression

**Cause.** The probes of a silent connection had [lost their padding](returning-node-under-load.md), so they passed a
link that dropped data. Each echo excused the stream's silence for up to 1 s, and each retransmitted segment began a new
silence. The member was never silent, and stayed in its pairs. Padding all probes again confirmed that.

**Fix.** A probe is padded once the frame that measures the round trip has been unacknowledged for half of the failure
timeout, which is 20 ms by default. A short queue therefore still gets empty probes, and one that delays many shards raises
that timeout.

| Variant | Runs | Longest request, s | Requests/s |
|---|---|---|---|
| No padding | 1 | 14 | 33 |
| All probes padded | 1 | 0.9 | 266 |
| **Padded after 20 ms** | 10 | 1.1 to 3.0 | 252 to 274 |
| No probes once a frame is unacknowledged for 0.5 or 1 s | 3 | 1.6 to 15 | 82 to 274 |
| Echoes are ignored after repeated excused stalls | 2 | 0.4 and 3.0 | 258 and 97 |
| That, and padded after 20 ms | 2 | 0.2 and 8.9 | 270 and 93 |
| No probes at all | 1 | 2.7 | 102 |

**Cost.** A stream that waits for a retransmission sends about 100 kB/s of probes, and gets as much back. On a path that
drops IP fragments, echoes excuse only about 0.1 s of a silence, so a lost segment can cause a bypass, as in the releases.

**Test.** `ThrottledNodeTest.EchoesOfSmallProbesDoNotKeepTheNodeInItsPairs`, on a simulated link that drops large datagrams
and delays each large segment by 200 ms. The longest request took 6.8 s without the fix, and now takes under 0.2 s.

## The older part

**Cause.** Only silence and a shard's own flags made a member unhealthy or slow. A slow connection did not, and its long round
trips even lengthened its timeouts to 2.5 s. That is probably why the table's variants that withdraw the excuse did not help.

**Fix.** A connection measures the age of its oldest unanswered ping, which no other byte resets. From 0.7 s on, the holder
rates the member as slow for 10 s, and so leaves it by the rules for a slow disk.

| Not a slow link | How it is told apart |
|---|---|
| A lost segment | Two retransmission timeouts take 0.6 s |
| A distant node | Its round trip is far below 0.7 s |
| A queue at the holder's link, or everywhere | The age must be 8 times the delay of each other member |
| An overloaded shard | Its silence allowance raises the limit by up to 2 s |
| A stall of the holder | The age counts ticks of a timer |
| A paused node | The age restarts while the shard is silent. The limit is at least twice `ping_timeout`; the first version cut a longer one short |

| Longest request in the script, s | Before | Now |
|---|---|---|
| TCP and UDP limited | 1.1 to 3.0 | 0.5 to 0.7, 3 runs |
| Only TCP limited | 13 | 0.7, 3 runs |
| TCP limited, UDP blocked | 8 | 0.1 to 1.2, 4 runs |

**Failed attempts.** Timing one ping at a time missed a growing queue: 1.3 s on simulated time. With UDP blocked, requests still
took up to 3.2 s, because a silence behind a long round trip causes a ping only after 1.5 s. Such a connection now sends one
100 ms after the last reply to one, while it has requests.

**Cost.** Those pings. A throttled node is tried again every 10 s, which can delay requests by 0.7 s each time. That is above
the 100 ms of a node that fails outright.

**Tests.** `ThrottledNodeTest.NodeIsLeftOutIfOnlyItsStreamsAreThrottled`, and `QueueThatDelaysAllMembersCausesNoFailover`.
