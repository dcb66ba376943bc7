# A short path for a lone request

**Problem.** With a client for each volume, nearly every request arrives alone, and finds none of its state in the cache. A
storage core on AF_XDP has about 9 µs for a request, of which packets take 4.4. [The first round](lone-requests.md) had left a
flat profile, and changes of 2% that the main job's noise hid.

## The benchmark

`bench/request-path` runs 300 client engines and three shards in one thread, in simulated time, on a network in memory. So it
times only Keel's own code, the cipher, the checksums and the copies into packets. It checks every block that it reads. The
shards' figure is their sum: a read and its epoch check, or two writes. Under callgrind it counts instructions, and the cache
lines that a request touches. There, the cipher and the checksum use 8,500 instructions of older extensions, and 0.45 µs in a real run.

On a busy machine, runs in sequence differed by 40%. Variants that ran *at the same time on one CPU* agreed to about 2%, because
a median ignores the preemptions, and all share the same neighbors. The gains below were measured that way.

One client needed about a third of the time of 300, for the same instructions. So misses cost twice as much as all the work. A
CPU overlaps misses only within its window of some 400 instructions, and a request had one in nearly every window. That made the
first goal to *start* all of them early, and only the second to have fewer instructions.

## What each change gains by itself

Each row is against the row before, with 300 clients, for a read and a write.

| Change | Side | Instructions | Time |
|---|---|---|---|
| Dispatch on arrival, without the heaps; an empty scheduler costs a poll one test | Shards | −1,590; −2,070 | −2%; −1%, in sequence |
| Answer an epoch check in the router, without a request object, credit or the member's status | Shards | −440; 0 | Not apart |
| A cache in the connection with the addresses of session, member, volume and store; no atomic reference count in a read | Shards | −100; 0 | −21%; −13%, with the two above |
| Issue a lone request without the job and the heaps | Client | −890; −850 | −3%; −2% |
| At submission, prefetch the volume's hot members, the holder, the pools, the cipher's key schedules and a histogram bucket. Holders in one array, an intrusive free list, and no overlap index for a lone piece | Client | −30; −30 | −22%; −20% |
| Prefetch links and connections in stages; reads in flight inside the holder; the epoch check leaves the witness's connection alone | Client | Not apart | −18%; −11% |
| One search for each job; no call for an idle timer or an empty job set; a volume moves in the batching list only every 100 ms | Both | −360; −290 and −280; −270 | −2%; −1% and −3%; −3% |
| Prefetch the shard's connection, and the client's two tables for the reply | Both | Not counted | −3%; −3% and −6%; −6% |

The two changes that were expected to matter most, the heaps and the epoch check, removed an eighth of the shards' instructions
and little of their time. Prefetching gained most, with no fewer lines.

`DispatchOnArrivalTest` runs random loads with and without the short path, and expects the same order, phases and usage. It has
only two flows. With six it failed, and the likely cause is that a flow which passes through a heap reorders others with equal tags.

## Where the time goes

A quiet 32-vCPU guest, three alternating runs, with only these changes between the two builds. The limit is what no design
avoids: the client's cipher and checksum, and the shards' checksums, which take 350 and 82 ns for a block.

| Median µs | Before | After | After ÷ before, medians | Limit |
|---|---|---|---|---|
| Client, 300 clients: read | 4.8, 5.7, 6.1 | 3.1, 3.6, 4.5 | 0.63 | 0.45 |
| Write | 5.3, 6.1, 6.6 | 3.8, 4.3, 5.3 | 0.70 | 0.45 |
| Read through vhost-user-blk | 6.8, 6.9, 7.5 | 4.2, 4.2, 6.3 | 0.61 | 0.45 |
| Client, one client: read | 2.83 to 2.90 | 2.60 to 2.63 | 0.92 | 0.45 |
| Shards, 300 clients: read and epoch check | 4.7, 5.2, 5.3 | 3.2, 3.5, 4.1 | 0.68 | 0.1 |
| Two writes | 5.8, 6.2, 6.4 | 4.5, 4.7, 5.5 | 0.76 | 0.2 |
| Mean at 70% reads | 5.2, 5.9, 6.4 | 3.8, 4.1, 5.3 | 0.70 | 0.1 |
| Shards, one client: read; write | 2.62; 3.84 | 2.09; 3.42 | 0.80; 0.89 | 0.1; 0.2 |
| A shard's idle poll, ns | 78 to 92 | 55 to 61 | 0.7 | |

So a shard's visit takes 1.8 to 2.4 µs, and the median request fits 4.6 µs beside its packets, though not in the worst run. **The client
misses its target of one half.** Its extra time for cold state fell from 2.9 to 1.0 µs, but its warm 2.6 µs remain. Of the 13,200
instructions beside the cipher and the checksum, the TCP and UDP connections have 4,200, their timers and jobs 1,500, and no
function of the rest over 300. On the shards, the store has 2,800 of a read's 12,500 instructions, most of them in its checks of each poll.

The same runs had real clusters, with phases shortened to 2 or 3 s:

| | Before | After |
|---|---|---|
| `bench/fan-in --case backlog`, kIOPS at 70% reads | 246, 256, 282 | 240, 273, 284 |
| At 30% | 203, 208, 214 | 209, 234, 237 |
| `bench/main-job`, worst p99 in µs | 913, 913, 963 | 840, 905, 979 |
| Its kIOPS a core | 84, 95, 97 | 82, 108, 108 |
| `--case limit --network xdp`: p50 at 30,000 IOPS a core, µs | 153, 872, 995 | 134, 161, 210 |
| p50 at 50,000, µs | 2,212, 2,343, 3,555 | 709, 1,286, 1,499 |
| Worst p99 at 30,000, ms; the budget is 2 | 4.4, 4.8, 16 | 2.7, 2.9, 5.7 |
| kIOPS a core at an offer of 80,000 | 65, 68, 77 | 73, 74, 79 |
| Bare packets, kIOPS a core | 68, 73, 73 | 56, 68, 73 |

The batched peak did not fall, and the main job's p99 did not change beyond its noise. **No run of `limit` kept its budget**, with
or without these changes. That guest had no cores to stand in for a NIC, so bare packets alone took 14 µs a request. And three of the six runs had a stall
of 0.4 to 0.8 s in the steps of 40,000 and 50,000, for reads and writes alike, and only one of them at 60,000. Its cause was not found.

## Tried, or not built

| Idea | Result |
|---|---|
| Link-time optimization | With one client, 5 to 10% less time. With 300, the shards gained 2 to 3%, and the client *lost* 7 to 9%. GCC deletes the call of a function that only prefetches once it sees its body, which is the likely cause, and `prefetch_bytes` now prevents that. It stays off: a link takes 80 s, and CI links dozens of programs |
| A timer wheel, and lists for the jobs | Not built. All timers and jobs together are 1,500 instructions of the client, about 3% of its cold time, and a wheel's slots would be further cold lines. `data_plane/rpc` replaces most of these timers |
| Hot fields of the `Holder` and the connections in one or two lines | Not built. A line that is prefetched beside its neighbors costs a few nanoseconds, and each further *pointer* over 100. So whole objects are prefetched, and pointers were removed |
| A cipher without a stored key schedule | ISA-L's XTS expands the key on each call, but Debian 12 has no package of it. libgcrypt's handle has 3 KiB, which is prefetched |
| Fewer copies of a write | The client copies it into each connection's queue for repeats, and from there into the packet. The first copy belongs to the transport that is being replaced. The shard's one copy frees the packet before the commit |
| Fewer clock reads | The data plane reads none; the reactor reads one for each poller |

## Found on the way

- GCC 12 compiles `std::ranges::copy` from a span of const bytes to a byte loop: 21,000 instructions for a block. The benchmark's
  own network had one, and so, for some minutes, had the datagram port.
- The short path changed the order of a simulated test's random latencies, and `BacklogAtOneShardIsRefusedWhileMostRequestsAreFast`
  failed with 20.4 ms for 20. Over 32 start times, its longest latency had a mean of 18.5 ms before and 18.1 after, and 3 and 7 of them
  failed. `BacklogLimit` gave a completion the weight of one block, whatever its size. With its block count, the mean is 16.9 ms,
  and 2 of 32 fail. So that test still depends on its schedule.

## Partial writes to one block

Eight sectors of one block were a chain of eight reads and writes, and took 4.1 ms.
[An earlier attempt](bugs/bursts-miss-budget-beside-aggressors.md) let each take its block from the write ahead of it, and was
undone because a refused write's bytes could then take effect. Now, when a partial write has read its block, it also applies
the partial writes that wait directly behind it, and all of them succeed or fail as one write. The burst keeps its budget of 1 ms.

The first version also merged writes of the same bytes. That is linearizable, but 9 of 400 simulator seeds reported an
acknowledged write whose bytes were on no disk, and only a later write in a tail in their place. The checker stayed, and only
disjoint writes merge. Forty volumes that burst on one core still miss their budget: that is the core's capacity, not its order.
