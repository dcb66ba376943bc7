# A shard receives in stages

**Problem.** A lone request cost the shards 21 to 23 µs on UDP, and 8 to 11 µs on AF_XDP with a second CPU for sending.
[Seven attempts](saturated-shards.md#what-did-not-make-a-request-cheaper) had each gained less than their noise.

## Method

What limits the rate in budget is the time for a request *in a batch*, because the loop's fixed costs vanish as a queue forms.
So [a temporary switch](experiments/staged-receive-variants.patch) made an idle shard pause for 60 to 1,000 µs, which gives it the batches of
a saturated one. It chose a variant in all processes at once for each 10 ms, and the figure is a variant's trimmed mean of busy
time ÷ packets. A variant without any effect reads within 0.4%, on a Zen 5 guest whose other CPUs were compiling. Three shards had 300 clients.

Outside its idle loop, a shard's time for a request on UDP, in µs, from a sampled profile:

| Part | µs | Of which |
|---|---|---|
| Kernel | 12.3 | Sending is three quarters. Half of that is the *client's* receive path, which loopback runs on the sender |
| The store, with its checksums | 2.9 | 0.8 in the dependent cache misses of a read's map lookup |
| Transport, sessions and schedulers | 4.5 | No function above 0.32 |
| Copies, mostly those of the `ram` device | 1.3 | |
| libgcrypt | 1.0 | 1.5 to 1.8 on AF_XDP, where it is the first to touch a packet that another core wrote |
| Other | 1.0 | |

Two guesses were wrong. The cipher's setup and its 1.5 KiB of state are not the cost: without any prefetch of the key, a request takes only 1 to 2% longer.
And the schedulers' tuned durations cost nothing here: all of `qos` has 0.3 µs.

## What each change gains by itself

| Change | UDP | AF_XDP with NIC cores | Kept |
|---|---|---|---|
| Open all packets of a batch, and prefetch their handlers, kept replies and sessions, before the first runs | −2.7% | −7.0%, −7.2% | Yes |
| Only the handlers and the kept replies | −0.9% | −1.3% | |
| `recvmmsg` in each iteration in place of `ppoll` | −3.6% | | Yes |
| `epoll_wait` every 200 µs instead of 20, while those descriptors are idle | −0.7% beyond the row above | −2.9% | Yes |
| No UDP checksum in frames over IPv4 | | −2.8% | Yes |
| `prefetchw` of the next send slot's first four lines | | −2.5% | Yes |
| Copy each received frame before it is decrypted in place | | −0.9% | No: within twice the noise |
| A further stage that prefetches the member's layer | | +0.8% | No |
| Further stages that walk the maps of all reads one level at a time | | +0.1% | No |
| Prefetch a `ram` block at its submission: 12 lines; all 64 | | +0.6%; +1.5% | No |
| Non-temporal stores for `ram` writes | | +0.7% | No |
| Prefetch the key into L2 instead of L1 | | +0.8 to 1.9% | No |
| Vector loops in place of glibc's `rep movsb` for the three copies of a block | | +4% | No |

The earlier attempt at stages had found nothing, although it is the largest gain here. It ran at a load whose batches had few packets, which is the
likely reason. Stages apply only to consecutive packets of different connections, so a bulk transfer is still decrypted just
before it is copied. `recvmmsg` had been [rejected](af-xdp.md#what-each-change-gains) on a bare server. It also takes 6% off a shard's time for a packet at depth 128.

The checksum is redundant, because the packet's tag covers the payload. IPv6 forbids its omission.

The price of the longer interval is up to 200 µs for the first packet of a client on TCP, or of one on the shard's own host with AF_XDP, after a second in which there was none.

## The client

A client core takes 24 to 26 µs for a lone request on that Zen 5, with 15 clients on the core:

| Part | µs |
|---|---|
| `sendmmsg` of two packets, with their delivery to the shards | 10.4 |
| `recvmmsg`; `epoll_wait`; entering the kernel | 2.8; 2.1; 0.7 |
| Both ciphers | 1.4 |
| The load generator | 1.8 |
| Keel and libc | 6.3 |

Edge-triggered epoll, which saves the second poll of a socket, gained 1.8%, and needs a list of ready sockets beside the kernel's. Reading
one packet instead of up to 16, which saves the failing attempt, gained 0.5%. Prefetching in stages gained nothing, because a client's batch has one connection. None was kept.
**Half of the release's time needs a kernel bypass on the client,** because its system calls alone take 16 µs.

## The cipher and the peak rates

At depth 128 the client's core is the limit. It spends 10 to 12% in OCB, 10% in XTS, 25% in the kernel and 10% in the benchmark's own
checks. So even a free MAC would only take the worst ratio to the unauthenticated transport from 0.78 to 0.88, and [AEGIS](packet-authentication.md#ocb-replaces-gmac) would gain half of that.
Debian 12's libsodium 1.0.18 precedes AEGIS, and Keel does not implement ciphers. Nothing was changed.

## Result

`bench/fan-in --case limit` on quiet Zen 3 guests, one run before and one after, on different hosts. All three runs on UDP lost 46 to 437 s of CPU time
to the host, so its gain is known only from the table above.

| | AF_XDP, before | After | With NIC cores, before | After |
|---|---|---|---|---|
| kIOPS a core in budget; the next step's p99 ÷ budget | 50; 57 | 55; 1.11 | None from 60 on | 80; 1.17 |
| The shards' lowest µs for a lone request | 17.8 | 15.3 | 10.5 | 9.6 |

**What stands in the way.** 55,000 on UDP needs 16.5 µs, and the kernel takes 12 to 13.5 of them. 110,000 with NIC cores needs 8.2 µs, and bare packets
take 7.2 µs of the sending CPU. Both need fewer packets: 35% of them are epoch checks.
