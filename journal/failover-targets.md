# Meeting the failover targets

`bench/failover` runs 6 single-core nodes at 70% of their measured peak and fails one at a time. All
figures are from an otherwise idle 32-vCPU EPYC guest.

## A killed node's sockets closed 7 ms late

In the first runs, 95.9% and 98.5% of the requests in flight at a kill finished within 10 ms, and the
last one after 10.9 and 10.8 ms. The killed process took 7.7 and 7.6 ms to exit. Linux frees the
address space before it closes the files, so no client saw a reset until then. Huge pages had already
cut this from 60 ms (`huge-pages.md`), but the rest still grows with the node's memory.

| Option | Result |
|---|---|
| A ping timeout below 10 ms | Not built. A busy host deschedules a healthy polling thread for 4 to 8 ms |
| Huge pages for the heap too | Not built. It divides the delay, but a node with a large map cache has it again |
| A child process that shares the address space and exits after the node (chosen) | The node's exit frees no memory, whatever its size |

Three alternating runs of each, in ms from the signal:

| | Last request in flight completes | Process has exited |
|---|---|---|
| Before | 9.8 / 9.9 / 9.2 | 8.1 / 7.3 / 7.2 |
| With `keel-teardown` | 1.2 / 1.5 / 1.6 | 0.7 / 31.2 / 0.7 |

The one slow exit did not delay the clients; its cause was not found. The child calls `__clone`,
because ThreadSanitizer intercepts `clone`.

## Stalls of seconds came from saturated survivors

The same six runs had longest requests of 10 to 2,354 ms, mostly long after the failover. The first
guesses were wrong: a trace of each shard every 100 ms showed no wait for the device to grow, no full
log, and no loop iteration above 0.6 ms. The stalled volumes were always those of one to three
survivors that made only 570 to 750 iterations in 100 ms and served about 90,000 to 110,000 requests
a second, while other nodes served up to 135,000. They completed about 15 requests in each
iteration. The device queue's bound limits that number, and an iteration has up to two system calls
for each of the 8 client connections.

Batching the system calls of backlogged connections (`batching.md`) raised the peak from 504,000 to
610,000 IOPS to 791,000 to 921,000, and with it the 70% load. It did not shorten the stalls: the
longest request of a run was 1,552, 1,205 and 1,178 ms. With one of 6 nodes down, the survivors
average 84% of their peak, and random placement gives some of them more than that.

## Steering reads by the shard's backlog did not meet the target

The volumes with no replica on the failed node mostly keep a p99 of 7 to 44 ms while others wait for
a second. The guess: fair queueing serves a volume below its share promptly, so its own unanswered
work never shows that a shard is saturated, and it keeps sending reads there that its other replica
could serve. `experiments/backlog-read-steering.patch` puts the shard's backlog into each reply, and
reads avoid a shard whose backlog exceeds twice the other's plus 64 blocks.

| Three runs each | Peak, 1,000 IOPS | Longest request of the run, ms | Median of the 18 phases' longest, ms |
|---|---|---|---|
| Without | 791 / 802 / 921 | 1,552 / 1,205 / 1,178 | 703 |
| With | 889 / 942 / 1,055 | 596 / 1,108 / 1,305 | 587 |

The runs did not alternate, and other changes lie between the two builds, so neither difference is
established. A higher peak also raises the offered load. The patch is not applied, because its effect
on the main job is unmeasured.

## Open

The 100 ms target is missed at this load. The failover itself is not the cause: in the first runs, at
353,000 to 455,000 IOPS, the best phases had 10 ms for a kill, 66 ms for a pause, 77 ms for a
partition and 8 ms for a rejoin. Not yet tried:

- A higher weight for a degraded stripe, which needs all its service from one replica.
- Placement that spreads each node's partners and witnesses evenly by load.
- Volumes of several stripes, which would spread a failed node's load by themselves.
- `OverlapTracker::remove` scans all blocked pieces, and a hot block needs one round trip for each
  change between reading and writing. Both may slow a backlogged volume further.
