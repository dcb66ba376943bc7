# One transport

## The problem
One frame order spans TCP and UDP, under six flow controls, five round-trip estimates, seven health states and 58 tuned
durations. Datagrams rely on IP fragments, nothing authenticates a packet, and a fleet with slow machines had thousands
of failovers without a fault. `src/data_plane/rpc` replaced it.
[docs/design/rpc.md](../docs/design/rpc.md) describes it. [The window](congestion-window.md) and
[the MAC](packet-authentication.md) have their own entries. It has seven tuned durations, and derives the others.

## Decisions

**The shard keeps its replies.** The plan was that of eRPC: keep nothing, and execute a repeated request again. Two cases
rule that out. The fragments of two executions of a read cannot be mixed, so a 64 KiB reply in 47 packets would be read
again whole: 13% of them at 0.3% loss, and 76% at 3%. And `stage`, `forward`, `sync` and `open` are not idempotent. So a
reply shares its `Buffer` until a later packet acknowledges it, and a request runs at most once. That settles three
rules without code in the holder or the shard:
- Caps count a repeated request once, because the handler sees it once.
- An answer confirms only the reads that preceded its request's first transmission, because the request's bytes are fixed
  when it is queued.
- A repeated write is answered only once it is durable, because its one reply is.

The price is that a read's buffer is no longer the most recently used one. That was not measured by itself; with 300
clients, a read costs the shard up to 0.3 µs more than a write.

**Packets are acknowledged, not requests.** Both ends then run the same code, and the client only adds a timer. A
fragment is repeated only on evidence, so a stalled link causes no repeats. A lost last packet of a reply costs a timeout
and two round trips, one more than with blind repeats. At an MTU of 1,500 and 0.3% loss, the simulated p99 of lone
requests stays below 350 µs, and the p99.9 below 1 ms.

**Order is a predecessor, not a stream.** A message may name one earlier message. The transport has no state for a
channel, a lost write delays only its own member, and reads overtake writes. A prompt write takes its bulk predecessors
past the window.

**A reservation is an urgency.** A flow whose rate the caller limits has its rate times the round trip in flight by
itself, so prompt messages skip the window, and nothing needs to estimate that product.

**The timeout is a quantile.** It rises by a quarter after a false alarm and falls by 1/256 otherwise, so probes are 2% of
the waits on any network and at any load. That replaces the shard's ping budget.

**Failure is judged by each group.** One detector for a whole core would be simpler, but shards on the client's own host
or rack would answer while its uplink stalls. At first every answered round counted. A stall that began between the
quorum's answers and the suspect's then counted twice, so now a round counts only if the quorum answered in time.

## Cost
`keel_rpc_probe`, on loopback. A lone exchange is the only one in flight, on a random one of 300 connections. The table
has the CPU time in µs outside the port's system calls, less that of the bare exchange, which also fills a block. Each
cell is the range of three runs. Machine A is a Zen 5 whose other 31 cores were compiling, with both ends on one core.
Machine B is a quiet and slower EPYC with a core for each end; its figures fit ipsec-mb's AVX2 code.

| | A: shard | A: client | B: shard | B: client |
|---|---|---|---|---|
| Epoch check | 0.5 to 0.6 | 0.6 | 0.5 to 0.6 | 0.5 to 0.7 |
| Read | 0.8 to 0.9 | 0.8 to 0.9 | 1.4 to 2.0 | 1.1 to 1.7 |
| Write | 0.6 to 0.8 | 0.6 to 0.9 | 1.2 to 1.5 | 1.4 to 1.9 |
| Read, MTU 1,500 | 0.7 to 1.0 | 0.9 to 1.3 | 1.5 to 2.8 | 1.5 to 2.2 |
| Read, 3,000 connections | 1.2 to 1.8 | 1.0 to 1.6 | 2.0 to 2.3 | 1.7 to 1.9 |
| The whole bare read, for comparison | 6.9 | 6.5 | 9.4 to 10.6 | 7.0 to 9.0 |

The aim was well under 1 µs, and only checks meet it clearly. A block's tag takes 0.2 µs with AVX-512 and 0.8 without.
Most of the rest is the 27 cache lines of a connection, 16 of which are its key. Prefetching the kept reply and the
handler took a check from 1.0 to 0.65 µs on the shard.

Bulk transfers on machine B, in GB/s, with one core for each end. Loopback gives TCP an MTU of 65,536, as TSO would.

| | Today's TCP | Bare UDP | rpc | rpc, MTU 1,500 |
|---|---|---|---|---|
| 64 KiB reads | 2.87 to 2.97 | 2.45 to 2.59 | 1.48 to 1.80 | 1.52 to 1.62 |
| 64 KiB writes | 3.28 to 3.45 | 2.75 to 2.84 | 1.86 to 1.99 | 1.57 to 1.64 |
| 4 KiB reads, depth 128 | 2.37 to 2.83 | | 1.45 to 1.99 | 1.34 to 1.35 |
| 4 KiB writes, depth 128 | 2.94 to 3.21 | | 1.46 to 1.78 | 1.39 to 1.53 |

So the transport alone reaches **0.55 to 0.6 of TCP**, and machine A agrees. Bare UDP with GSO is already at 0.85,
because a sender copies into the port's buffer and a send has at most 64 KiB. The tags and the receiver's reassembly take
the rest. The same packets over TCP would keep the tags and add a copy. A bulk stream of its own would need tags too.

That loss reaches the user. With the prototype below, four single-core nodes on `ram` media and `bench/scenarios/peak.toml`
in phases of 2 s, three alternating runs on a quiet machine gave:

| | Today | Over rpc | Ratio of the medians |
|---|---|---|---|
| 4 KiB reads, thousands a second | 856, 927, 732 | 532, 569, 515 | 0.62 |
| 70% reads | 671, 695, 533 | 432, 462, 460 | 0.69 |
| Writes | 542, 505, 511 | 324, 332, 322 | 0.63 |
| Sequential 1 MiB reads, GiB/s | 5.6, 6.1, 5.4 | 3.4, 3.6, 3.6 | 0.64 |
| Sequential 1 MiB writes | 2.6, 2.9, 2.3 | 1.8, 1.6, 1.9 | 0.68 |

The switch had to keep 0.9 of these. [A profile](bulk-transfers.md) later refuted most of the ideas of that time. They were, in the order of their promise:
- Give bulk channels a TCP stream, with one tag for each 64 KiB and blocks sent from their buffers and parsed in place.
  Only the tag is then added: about 3 µs to the 8 to 22 that a transfer costs, or 12 without AVX-512.
- Let the port send from the messages' buffers, and keep messages of one block in one packet, which saves both copies.
- Bring back the wait for a full batch on a busy core. The prototype only waits for a request's slack.

## The holder and the shard over it
A prototype put `Channel` and the shard on the module. The simulator passed 6,000 seeds with it at the first attempt, with reads that overtake writes. The scripted tests and
real processes then found what the design lacked. All of this is fixed in the module:

| Finding | Fix |
|---|---|
| A shard with hung media sends no reply, so no flag | A status in every packet, sent at once when a bit is set |
| A path that reorders all packets doubled their number | A gap is reported only after the delay of recent overtaking |
| An overbooked client core sent no bulk message at all | A step sends all prompt output, and its budget counts only bulk |
| A program that polls every 3 ms took that for a queue | Samples that span a missed deadline count as the base |
| On a link of 20 MB/s, padded probes and searches for the MTU made a p99 of 14 s | Probes have 48 bytes, the timeout follows the present round trip, and only large losses start a search |
| Connections took each other's queue for jitter | [No allowance for jitter](congestion-window.md#jitter-a-trade-off-that-remains) |
| Clients with one seed had one key | [No seeds](packet-authentication.md#the-exchange) |

With 16 real nodes behind a round trip of 20 ms, and behind stalls of up to 200 ms, there was no failover. At 20 ms, 64
volumes of 50 IOPS got no `busy`. Two volumes of 1,600 IOPS still did, and reached only 1,170, because `BacklogLimit` takes a
latency above 10 ms for a queue. With 60 ms there, they reached their rate, and `busy` fell from 18,700 to 5,600, on an
overloaded machine. So the transport alone does not make that case pass.

## The switch

With the prototype, 34 of the 545 tests of `data_plane_test` and `simulation_test` failed. Most were about windows, `busy` and
failure detection, which have their own entries. This section has the rest.

**The shard's proof.** The reply to `open` has the HMAC of `server_challenge` under the capability's signature, and a channel
sends nothing else before it has verified that. Refusals carry no proof: a shard that rejects the client's proof has no common
key to prove anything with, and a false refusal does no more than dropped packets.

**A reply repeats its request's urgency.** The prototype derived the urgency from the header on both sides. The client counts its
unanswered requests by urgency, so two releases with different rules would have ended each other's connections. Now the rule exists
only in the client.

**Capabilities are numbered fields.** The signature covered the raw struct, so any new field would have invalidated every lease
during a rolling upgrade. A version byte before a fixed layout needs one encoder for each level. CBOR, which the records use, would
have put a general parser before authentication on the shard's core. Fields of nine bytes that are omitted when zero need one list
for both directions, and the decoder checks canonicity by encoding again. A test flips every byte of the struct, which finds a
field without a number.

**A reset is now the ends' business.** The simulator's `reset` closed TCP connections, and after the switch it did nothing: 6,000
seeds passed without that fault. Only six scripted tests noticed, because a write that they meant
to lose arrived after the partition. No packet can end a connection without its key, so `Shard` and `Engine` have
`reset_connections`, which the simulated network calls. With it, those six passed unchanged.

**Idle cores still send.** [The agent's offload](send-offload.md#over-udp) knew only TCP, and had silently become dead code.

| Test of a deleted mechanism | Replacement |
|---|---|
| `IsolationTest`: three tests that counted connections | One connection, no reordering or failover beside bulk writes; a lost write of a lower tier does not delay a tighter one |
| `FullStoreTest`: a stale tail behind blocked replies | A window does not open without acknowledgments, so the other replica is paused instead |
| `PacketPortTest`, `SimulatedLinkTest`: IP fragments | None are sent. `test_transport.py` checks the kernel's counters |
| `tests/unit/transport`, `PingBudgetTest` | `rpc_test` |

The first search for the MTU can end at 1,500 on a path that reorders, because the answer to the smaller probe makes the larger one a
replay. The next sweep repairs that after a second, so it stayed.

## Size

The request path is `qos`, `rpc`, `transport`, `replication`, `shard` and `client`. Constants are the lines that define a
`constexpr` value, and durations those with `constexpr Duration`; the plan's count of the first row was 210.

| | Lines | Constants | Durations |
|---|---|---|---|
| b1c60a04 | 17,729 | 369 | 205 |
| Before the switch, with both transports | 22,193 | 428 | 215 |
| After it | 20,309 | 347 | 150 |

**Both targets are missed:** fewer lines than b1c60a04, and half of its durations. The new transport is larger than the old one, 4,500 lines against 2,800,
because it does what TCP did, and authenticates. Three copies, conversions and damage tables added to the other modules meanwhile.
The transport's durations fell from 46 to 17. Most of the others belong to the scheduler, the caps and the scrubber, which the
switch did not touch: `qos` alone has 57.
