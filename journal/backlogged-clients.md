# Hundreds of backlogged clients

## The problem
With 249 backlogged clients, `bench/fan-in --case backlog` gave some volumes 0.66 of their reservation, and accepted requests that took
[1.7 s](bugs/backlog-slows-failover.md#the-overload). The simulator had shown neither, because its shards had no CPU cost.
`SaturatedShardTest` charges each packet and request, and reproduced both at once.

## Four causes
1. **A storm of probes.** A connection learned and backed off only the timeout of prompt requests while it had one unanswered. The timer of its bulk
   requests then fired at the minimum for as long as they waited in the shard: 1,379 probes in 500 ms for two requests. Receiving has priority, so the
   probes starved the requests that they asked for. The simulation had 6 to 15 probes a request, and a tenth to a quarter of the goodput.
2. **A volume below its reservation got the most expensive service.** Its requests are prompt, so each had packets of its own and no slack. A core
   serves fewer of those, which keeps all volumes below their reservations. The cluster thus has two stable states, and that explains why the peak varied twofold.
3. **The queue was in the socket.** An iteration read 16 packets and started up to 32 requests, so the scheduler saw no backlog. The socket is FIFO,
   and its delay shrank every window to 8 KiB.
4. **`busy` lapsed.** A volume waits for up to 40 ms between its turns. `BacklogLimit` took that for a stall, which excuses four times as long.
   Whenever a detection ended, the volume could again spend a second of saved reservation.

## What each change gains in simulation
74 volumes with reservations of 533 and 1,066 IOPS, three shards with three times the real costs, and a premium volume beside them. All rows have the fix of the probes.

| Change | Depth 8: kIOPS | Lowest ÷ reservation | Premium p99, ms | 2,000 IOPS each: longest request after 1 s, ms |
|---|---|---|---|---|
| None | 53 | 0.70 | 9 | 896 |
| The long path's sharing delay from a round trip of 1 ms | 55 | 0.78 | 10 | 979 |
| The wait in the scheduler as the slack of prompt messages | 67 | 1.08 | 3 | 915 |
| And a standing queue in the socket is read first | 68 | 1.10 | 2 | 755 |
| Both, and time in a scheduler is no stall | | | | 348 |
| Both, and only a time without any completion is a stall | | | | 152 |
| Both, and a standing queue ends the saved reservation | | | | 22; 598 without the socket's rule |
| **Both, the first rule for stalls, and the last row** | 68 | 1.10 | 2 | 19 |

- Reading the socket first *lost* 8% by itself, because epoch checks are then answered long before their reads, in packets of their own.
- The sharing delay was the best variant while all reservations were equal and all queues in the socket. It sees no queue in the scheduler.
- A quarter of the wait for replies, or half of it for requests, gained less: 63,000 for both.
- Saving only 100 ms of a reservation was as good as the chosen rule. But a program that was stopped for longer would get `busy` on idle shards.

## On real nodes
One quiet 32-vCPU guest, in phases of 2 s. [A patch](experiments/backlogged-clients.patch) switched the variant of all processes for each phase.

| Off, at twice the peak | p99, ms | Longest accepted request, ms |
|---|---|---|
| Nothing, in five phases | 12 to 14 | 24 to 29 |
| The slack | 14 | 26 |
| The end of the saved reservation | 16 | 53 |
| The rule for stalls | 110 | 207 |
| Reading the socket first | 265 | 436 |
| All four, and the fix of the probes | 194 | 390 |

The goodput was 0.81 to 1.01 of the closed loop's, and every volume had 1.03 of its reservation or more. The closed loop itself varied by 20% between phases.
With all nodes up at 70% reads, this host completed 260,000 to 332,000 IOPS with and without the changes, and kept the reservations. Such a cluster is in the good state,
where a request waits for 5 ms outside the scheduler, probably in the list of bulk replies.

| With a node down, at 30% reads | kIOPS, for 199 reserved | Lowest second ÷ reservation |
|---|---|---|
| Without the changes | 160, 186, 198, 238 | 0.60, 0.74, 0.85, 1.03 |
| With them | 189, 201, 205, 237 | 0.79, 0.85, 0.94, 1.01 |
| And the slack applies without a queue in the socket | 229, 230 | 0.99, 1.06 |
| Instead, twice the slack | 191, 211 | 0.84, 0.91 |
| Instead, reserved reads share epoch checks | 212, 212 | 0.89, 0.96 |

So the socket is a poor sign of saturation once the queue has left it. The third row was kept, but only for 64 active connections and a wait of 4 ms. A shard whose
device is the limit would otherwise delay requests that can still keep the standard tier's budget. **That form has run only in simulation.**

## What stands in the way
- **The floor with a node down.** The benchmark overrides the capacity, and sells twice the default. Its 199,200 IOPS are 113,000 requests a second for each
  remaining core, or 8.9 µs each, and a lone one takes 14 to 16. Only the good state meets that. The last two rows above may add to the third.
- **The onset.** When all clients start at twice the peak together, the first requests take 470 to 690 ms in simulation. Each volume may send 320 conforming
  blocks, and receiving and answering those lone packets needs more than the whole core. No reply carries a slack until then.

## Links that are limited by their packet rate (open)
`bench/overload --case twice-peak` did not change. At a load average of 85, it completed 26,000 of 27,000 IOPS with a p99 of 4.1 s, and 49,000 at twice the nominal peak.
A request spent 156 ms in the network and 33 in the client. The rest was in the generator, whose own p99 lateness was 167 ms, and which repeats after `busy`.

- **Its first phase already overloads the links.** The benchmark assumes 2.6 packets for a request, and leaves out epoch checks. A lone request has 4.0 to 4.3, so
  "70% of the peak" is 108 to 116% of a link. It completes only because a long queue makes requests share packets. The load was left as it is.
- **A storm also starts at a true 70%, without any lack of CPU time.** In a simulation with 60 clients and 200 µs for a packet, the first second had 2 probes for a request and a p99 of 118 ms.
  Two packets in a queue exceed the minimum timeout of 250 µs, which grows only from 64 active connections on. Connections then left for TCP, which that simulation did not limit.

The next attempt should let the minimum timeout follow the variation of the round trip, or limit a connection's probes to a share of its requests. Both delay the detection of failures.
