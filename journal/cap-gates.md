# Three ways past the cap gates

The gates met the caps in the model. Measuring both ends on real clusters, with large requests and
changing holders, found three gaps. Each has a test in `tests/unit/data_plane/caps_test.cc`.

## Large requests paid twice

The submission gate passes 64 KiB pieces, and the completion gate whole requests. It released a large
request at once and then stayed closed for its time at the cap. So a small request that followed
waited for bytes that had already been paced, and alternating sizes at depth 1 would get half the cap.

| Option | Effect |
|---|---|
| Charge each piece at completion | Ten 1 MiB requests a second at 10 MiB/s become eleven in some window, with any jitter |
| An exact log of the last second | Holds for every size, but 6 MiB requests at 10 MiB/s get 60% of the cap, and a stall repeats every second |
| **A charge above the burst waits for its own time, and leaves no debt** | The wait overlaps that of the submission gate. Less code than before |

The first two were rejected by this arithmetic. With the third, such charges are also spaced 1% wider,
for the jitter of NBD: 1 MiB requests at 10 MiB/s get 0.99 of the cap, and at most 1.00 in a second.

No gate can give 98% *and* at most 105% in whole requests once a request is above 7% of the cap, unless
the size happens to divide it. Keel keeps the throughput, and a second can hold one request more.

## Each holder brought a new burst

A forced attach every 40 ms gave 1.47 times the cap on simulated time. The gates now start empty when
the previous holder is fenced, and the same test stays within 1.05. A detach and attach never gained
anything, because it takes longer than the burst lasts.

## The gate is not the wire

`keel bench` now counts the frames that a client sends. After a 300 ms stall they showed up to 1.096
times the cap, with completions at 1.037. Pieces that had passed the gate waited for credit, and left
together.

A third gate in each holder would pace them, but stripes would compete for it through timers for as
long as the volume stays at its cap. Instead the submission gate closes while 20 ms of the cap is
unsent. The cost: one stalled stripe stops the volume's other stripes sooner, after its credit window
and 60 more requests in the standard tier.

## Windows seen by a starved NBD client

A cluster test required at most 1.05 times the cap in each second of an NBD client's replies, and failed
on a loaded machine with 1.06 to 1.12. Allowing for the generator's recorded lateness was not enough.
With the cluster, the generator and 8 busy loops on 2 CPUs, commit 1dc60bd exceeded 1.05 in 14 of 18 runs
(up to 1.16), and f74dc80 in 17 of 18 (up to 1.23). The test now checks this bound only for the native API.

The guess was that replies wait in the socket of a descheduled reader. `experiments/nbd_reply_times` logs
each `send` of the agent and each `recv` of the client, with 8 KiB reads, a cap of 2,000 and 4 busy loops on
2 CPUs of a loaded machine. In 18 runs at 14b41bd:

| Busiest second ÷ cap | Range | Runs above 1.05 |
|---|---|---|
| Received by the client | 1.056 to 1.230 | 18 |
| Sent by the agent | 1.049 to 1.227 | 16 |
| Sent, in windows that start while the agent holds no reply | 0.75 to 1.134 | 8 |

So the guess was wrong: the socket holds about 25 such replies, and adds at most 0.014. The excess builds up
in the agent, between the gate and the socket, in two ways. `nbd_caps_test.cc` reproduces both on simulated time.

| Case | Simulated | Cause |
|---|---|---|
| The nodes stall for 300 ms | 1.034 | The gate's burst of 3.5% |
| The agent is descheduled without unsent replies | 1.020 | |
| The client does not read for 200 ms | 1.200 | Its socket is full, and the replies of that time leave together. The volume was served at its cap throughout |
| The agent is descheduled just after the gate has released a burst | 1.069 | The gate refills before the burst is sent |

The last case is a real miss of the promise. It needs a stall of the nodes or the agent, and then another of the
agent within about 1 ms. Several in a row would explain the measured 1.134, which was not reproduced. A gate at
the socket would close both cases.

## A stall earns no burst

The two bursts of a descheduled agent came from the gate refilling while its earlier replies were still unsent.
A second gate at the socket would need each reply's size and the caps in every front end. Instead the core's
scheduler counts the time for which it was descheduled, for more than 14 ms, with jobs waiting. The completion
gate leaves that time out. The simulated case went from 1.069 to at most 1.05. It was not measured again on a
starved machine.

## A gate at the NBD socket

The client that does not read was left at 1.200. Each export now has a gate that replies pass as they enter the output
buffer. Its burst of 4% is above the completion gate's 3.5%, so it holds nothing at other times. A socket that was full for
10 ms also takes the burst away, because its buffer's replies leave first. The simulated case is at most 1.05 for both caps.
A connection whose socket is full leaves the gate's queue, or it would stop the export's other connections.

Replies that the kernel has already accepted are beyond any gate: a client that leaves them unread sees them together.
