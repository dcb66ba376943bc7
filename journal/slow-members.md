# When a slow member leaves the pair

**Problem.** In a fault run on four `file` nodes whose disks shared one busy host, 6 of 23 stripes were
degraded 60 s after the last fault. Every device exceeded 50 ms now and then. Each such request evicted
its member, the rejoin delay doubled to 8 s, and the next slow request cancelled the rejoin. The threshold
was absolute, and assumed that slowness singles out one member.

It was also too high. A device at 10 ms a request breaks every tier's budget and never reached it.

| Option | Result |
|---|---|
| A higher threshold | Not built. A hung device must be left within 100 ms |
| Report latencies, and compare them at the holder | Not built. The witness has no load, so it always looks better |
| Leave a slow member only for a pair that has not been slow for 10 s (chosen) | The first slow member is left as before. Once a second one is slow, the first rejoins and both stay |

That rule alone would keep a hung device in the pair whenever another had stalled once, so a request of
500 ms is reported separately, and always evicts. With that, slow media and a throttled CPU became one
state. `fault-testing.md` had rejected that merge for the lack of such a flag.

On virtual time, with each of three devices stalling for 80 ms in turn, the stripe is clean from the
sixth second on. A device that then hangs is left after 0.5 s instead of 0.05 s.

A false alarm now costs little, so the threshold could fall. The shard samples one request every 10 ms,
and is slow once 30 more samples were late than timely. Late is over 2 ms and 10 times the calibrated
latency. Scoring time instead of requests was rejected on paper: outside the pair the device is idle,
so the score would say nothing. The first version never fired on a shard that blocks, because it slept
through each request; it now wakes when the sampled request becomes late.

At first, any late sample kept a slow device slow for 1.5 s more, so that each heartbeat's commit would
keep out a device whose writes alone are slow. In 3 of 80,000 seeds a replica then never rejoined: an
ordinary device has a late request that often. Now the score must return to zero. A device with fast reads
and late writes therefore returns after each rejoin delay, for about 0.3 s.

That was not enough for a device that never idles. In 1 of 18,000 seeds the scrubber kept one busy, and 63% of
10,432 samples were late although at most a tenth of its requests were: the oldest outstanding request is
more likely a long one. Sampling one arbitrary request was rejected on paper, because it would miss a device
whose writes alone are slow. A slow device now samples only requests that start after the sample is due.

Reading the code for this showed a stall that no test had reached. A replica with slow media never
rejoined, and nothing replaces a node that is up, so its witness eventually filled and writes waited for
ever. A full witness now counts as slow. Allowing only the rejoin was not enough: the holder proposed the
clean view and left it in the same millisecond.
