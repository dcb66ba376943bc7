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

A first attempt at steering reads by the shards' backlog changed nothing (596, 1,108 and 1,305 ms),
which said that imbalance was not the main cause.

## The stalls of a second were hot blocks

With Zipf 0.8 over 4,096 blocks, a volume of 20,000 IOPS sends 900 requests a second to one block. Each
change between reading and writing it took a round trip, 380 a second. On a saturated shard a round
trip takes 10 ms, so that block's requests piled up until they filled the volume's window: 512 requests
at 900 a second are 570 ms. The closed loop that measures the peak hides this, because it stops offering
requests when its depth is used up.

A read directly behind a write of all its blocks now takes that write's data when it is acknowledged,
and later writes do not wait for it. No chain is then longer than a read and a write.

- It still needs the read lease. The write may have been stored long before its reply arrives, and
  another holder may have written since.
- If the write fails for lack of space, the read must return the old data, though later writes are
  already queued. It becomes a barrier in the holder. Taking the later writes back into the client's
  queue was designed first, but they include read-modify-writes that have done their read.

Two more changes followed. Single runs of the phases up to the kill, all on one machine; the p99 is the
median over the volumes with no replica on the killed node:

| Reads take a write's data | Choice of replica | Weight credit | Longest, ms | p50, µs | Unaffected p99, ms |
|---|---|---|---|---|---|
| No | Own unanswered work | None | 1,006 | 930 | 7.8 |
| No | That + the shard's backlog | None | 652 | 1,401 | 35.9 |
| Yes | Own unanswered work | None | 123, 166 | 1,319, 1,614 | 13.4, 10.6 |
| Yes | Backlog, if over twice the other's | None | 81 | 1,319 | 19.3 |
| Yes | Own work + backlog | None | 108, 112 | 692, 2,114 | 13.8, 12.1 |
| Yes | Own unanswered work | 160 µs; 640 µs | 89; 263 | 510; 465 | 7.0; 18.7 |
| Yes | 8 × own work + backlog | 160 µs | 109 | 449 | 4.0 |
| Yes | Own work + backlog | 160 µs | 31 | 522 | 7.0 |
| Yes | Own work + backlog (chosen) | 640 µs | 41 | 473 | 5.1 |

**Steering.** Fair queueing serves a volume below its share promptly, so its own unanswered work never
shows that a shard is saturated. With the backlog added, the five survivors' backlogs stay within 10%
of each other; without it they ranged from 12 to 1,010 blocks. The backlog leaves out flows that wait
for their own limit, so that a confined volume or a resync does not divert reads from an idle shard.

**Weight credit.** Under start-time fair queueing, a volume at 84% of its share is an M/D/1 queue at
84%, however small its share of the shard. A bounded credit lets its bursts pass. It grows with the
weight only up to 4, or a volume of weight 1,000 would hold its equals to their reservations for 640 ms.

## What remains

The 100 ms target was then missed in most phases: 46 to 234 ms in two runs, and 354 to
1,121 ms in a third. Well-behaved volumes with no replica on the node stay within 21% of their p99.

The survivors are close to saturation. Their load is 85% of the peak on paper, and about 90% in requests
at the shards, because the closed loop has more reads that take a write's data. One shard's peak varied
between 110,000 and 180,000 requests a second within a run. When the rate stayed where the peak was
measured, the longest request was 7 ms for a kill and 10 ms for its rejoin. When it fell, all five
backlogs rose together, and fair queueing put the delay on the few volumes with the highest load for
their weight.

Twelve nodes leave more room, but need 29 of 32 vCPUs. One such run had 4 ms for the kill and 37 ms for
the rejoin; two others had stalls of 125 and 177 ms before any fault, so they show nothing.

Untried: a smaller credit window. With 2,200 blocks queued, the shards served about 100,000 requests a
second, which suggests that a long queue costs throughput.

After the batching of `batching.md`, 5 of 12 phases met the target and the worst took 278 ms. The next
guess was that the witnesses made the stores grow, which delays writes. A trace of each survivor every
100 ms ruled that out: the write delay was zero throughout. A survivor served between 112,000 and 186,000
requests a second with a backlog, against a load of about 163,000, and its backlog rose exactly while its
iterations were slow. Ten nodes were no better than six: their slowest run had requests of 54 ms before
any fault.
