# One node with a throttled link stalls requests for over 10 s

Script: `throttled_node_stalls_requests`, found by a model that tested network faults. The regression is fixed. An older
part is **open**.

nftables dropped what exceeded 100 kB/s to and from one of four nodes. Requests then waited 11 to 16 s, and a volume
completed 33 requests a second. With the node cut off entirely, it completed 257.

## The regression

**Cause.** The probes of a silent connection had [lost their padding](bug-returning-node-under-load.md), so they passed a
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

## What remains

Only silence and a shard's own flags make a member unhealthy or slow. A slow connection does not, and its long round trips
even lengthen its timeouts to 2.5 s. So padded probes that happen to pass still cost 1 to 3 s. If only TCP is limited,
requests waited 13 s before the regression too, and 8 s with UDP blocked. An agent that restarted during the fault once
made a request wait 20 s; five such runs with the fix took at most 1 s.

The table's variants that withdraw the excuse did not help reliably, probably because of those timeouts. Rating a
connection as slow when its round trip far exceeds those of the other members was not tried. It would have to tell a
throttled link from a distant node and from a queue that a volume's own writes cause.

`ThrottledNodeTest.NodeIsLeftOutIfOnlyItsStreamsAreThrottled` is the expected failure.
