# Bulk transfers over the rpc module

## The problem
[The new transport](one-transport.md#cost) reached 0.62 to 0.69 of the TCP transport's peak and sequential rates, and had to
keep 0.9. The plan was a TCP stream for bulk messages. Nobody had profiled those runs.

Zen 3 below is a quiet 32-core guest without AVX-512, with four single-core nodes on `ram` media and four client cores.
Zen 5 is a guest whose other CPUs were compiling. Variants alternated within one cluster in phases of 120 ms, and each
figure is the median of six to ten. Phases of one variant differ by up to 15%, so gains below 5% are uncertain.

## The limit
`experiments/bulk_send_paths.cc`, CPU µs for 64 KiB on loopback, on Zen 5:

| | Sender | Receiver |
|---|---|---|
| TCP, 64 KiB a call | 11.9 to 12.7 | 7.9 to 8.5 |
| TCP, 256 KiB a call | 9.7 to 12.3 | 5.2 to 7.0 |
| **UDP with GSO, copied into one buffer** | 9.8 to 10.7 | 4.3 to 5.7 |
| Gathered from the messages' buffers | 9.6 to 10.1 | 4.3 |
| Connected; four sends a call; one packet of 64 KiB | 9.2 to 9.9 | 3.7 to 4.4 |
| MTU 1,500: copied; gathered | 10.6; 10.6 to 11.0 | 4.4 |
| Spliced from a ring | 8.1 to 9.5 | 3.8 to 5.6 |
| Two packets of 9,000 a send | 18 to 23 | 3.6 to 8.5 |

So **a stream would gain nothing**, and neither would gathering or larger packets. A send costs 5 µs and its 64 KiB another
5, so only full sends matter. Splicing was not built: it needs a connected socket, and a ring that outlives the receiver's read.

The limit of the ratio is then set by authentication, which TCP did not have. A sequential write took the old client
3.9 µs a block on Zen 3. Two passes of GMAC add about 1.6 µs, of OCB 0.7, and of AEGIS 0.35: ratios of 0.71, 0.85 and 0.92.

## Where the time goes
Percent of the client core, which limits sequential writes, on Zen 5:

| | Kernel | XTS and tags | Copies | Transport | Other work | Polling |
|---|---|---|---|---|---|---|
| TCP | 54 | 19 | 0 | 1 | 16 | 9 |
| rpc with GMAC and AVX-512 | 43 | 14 + 11 | 10 | 5 | 14 | 4 |
| rpc with OCB, and an unlimited window | 35 | 35 | 0 | 4 | 12 | 13 |

With 4 KiB requests, the kernel has 17 to 27% of a client where TCP had 29 to 43%, which pays for most of the tags.

## Each change by itself
Zen 3, thousands of blocks a second. Each row compares two variants of one run.

| | 4 KiB reads | 4 KiB writes | Sequential reads | Sequential writes |
|---|---|---|---|---|
| **[OCB](packet-authentication.md#ocb-replaces-gmac) in place of GMAC** | 711 → 787 | 385 → 423 | 1,278 → 1,449 | 474 → 570 |
| AEGIS's rounds in place of OCB: not built | 833 | 502 | 1,562 | 672 |
| No tag at all | 873 | 492 | 1,628 | 706 |
| **OCB reads large parts from their buffers** | 1,072 → 1,088 | 595 → 626 | 1,502 → 1,517 | 853 → 858 |
| **Full bursts go ahead of other bulk jobs** | 739 → 787 | 422 → 423 | 1,476 → 1,517 | 864 → 858 |
| **A large window lets a burst finish** | | | 1,525 → 1,517 | 845 → 858 |
| **One burst a turn, not two** | 786 → 787 | 432 → 423 | 1,461 → 1,449 | 561 → 570 |
| **Receive batches of 128 KiB, not 1 MiB** | 809 → 787 | 429 → 423 | 1,423 → 1,449 | 614 → 570 |
| A fixed window of 4 MiB: not kept | 1,088 → 1,061 | 626 → 597 | 1,517 → 1,542 | 858 → 894 |
| Packets that end with a message, `experiments/whole-message-packets.patch` | 808 → 787 | 415 → 423 | | |
| 30 messages count as a full burst, not 64 | 824 → 787 | 425 → 423 | | |
| A partial burst waits for 400 µs, not 0 | 817 → 787 | 426 → 423 | 1,438 → 1,449 | 602 → 570 |
| Input waits for 200 µs, as it did with TCP | 787 → 820 | 423 → 422 | 1,449 → 1,470 | 570 → 621 |

The guess that the old batching policy was missing was mostly wrong: the slack already batches. Only the cipher gains
clearly. Bursts stay because they bound a step, and put 7 to 15% more small requests into each send. Input does not wait, because
prompt packets share its socket. A fixed window shows what receive times from the kernel could gain at most: 4%.

## Result
`bench/scenarios/peak.toml` and `sequential.toml` in phases of 1.5 s, three alternating runs on Zen 3:

| Thousands of blocks a second | TCP, at e247a679 | rpc | Ratio of the medians |
|---|---|---|---|
| 4 KiB reads | 1,199, 1,145, 1,248 | 1,043, 996, 1,108 | **0.87** |
| 70% reads | 996, 979, 1,045 | 779, 761, 783 | **0.78** |
| Writes | 735, 627, 746 | 604, 608, 616 | **0.83** |
| Sequential reads | 1,640, 1,751, 1,881 | 1,532, 1,608, 1,599 | 0.91 |
| Sequential writes | 1,022, 988, 1,081 | 755, 873, 864 | **0.85** |

Four of five miss 0.9. What stands in the way is the cipher: AEGIS's rounds gained 6 to 19%, but no packaged library has
it. The mixed phase is worse than both pure ones, and was not profiled.

Other paths, in single runs on Zen 5 with three nodes, so only large factors count:

| Sequential, thousands of blocks a second | Reads | Writes |
|---|---|---|
| MTU 9,000 | 1,436 | 813 |
| MTU 1,500; after [rounding the header up](packet-authentication.md#ocb-replaces-gmac) | 977; 1,274 | 546; 642 |
| UDP blocked, ÷ UDP in the previous run | 0.96 | 0.93 |
| AF_XDP on veth: TCP; rpc; **bursts through the kernel** | 1,035; 608; 1,483 | 380; 418; 393 |
| The same at an MTU of 1,500 | 1,726; 243; 1,035 | 139; 160; 173 |

Writes to AF_XDP are slow with either transport, because veth splits every send before its XDP program.

## The main job
With 30% reads and phases of 1.5 s, the premium tier's p99 was 881 to 930 µs with TCP, and **1,155 to 1,319** with rpc, at
about the same total rate. Means of four phases:

| Variant | p99, µs |
|---|---|
| As built | 1,229 |
| A delay target of 100 µs, not 250 | 1,115 |
| Receive batches of 70 KiB; of 1 MiB | 1,163; 1,254 |
| No bulk output with an acknowledgment | 1,203 |
| Input always has the highest priority | 1,229 |

So bulk traffic explains only a part. A premium volume's bursts also took more packets, because a send followed every step of
the client: 1.0 blocks a send, against 1.25 with TCP. `experiments/deferred-burst-send.patch` sends after about three steps, which gives
1.3 at the same p50 on Zen 5. It was not kept: in `BurstTest`, deep queues then raise a burst's p99 by 23%, where 15% are allowed.
It lets less urgent jobs go first; a send with the burst's own priority, as TCP had, is the next thing to try.

## Sharing packets on a long path
One client core and four nodes behind a round trip of 3 ms, with 70% reads. Packets a request, in two phases each:

| Requests a second for each shard | No wait | **If the last request came within 4 delays** | Within 16 |
|---|---|---|---|
| 25 | 4.07, 4.18 | 4.01, 4.05 | 3.85, 4.08 |
| 250 | 3.71, 3.65 | 3.38, 3.56 | 3.38, 3.38 |
| 1,600 | 2.95, 2.95 | 1.85, 1.96 | 1.78, 1.86 |
| 4,800 | 2.09, 2.47 | 1.01, 1.11 | 1.05, 1.04 |

The delay is an eighth of the round trip. The machine was too busy to resolve its effect on latency; simulated requests take
at most 0.5 ms longer. The fleet's average connection has 30 requests a second, and gains nothing. Only fewer connections
for each host, or reads without a check, would lower its four packets.
