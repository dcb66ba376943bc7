# Fault testing on real processes

**Problem.** The simulator replaces sockets, devices, etcd, HTTP, the agent and the NBD server. The
cluster tests inject one fault each. Neither shows what a real client sees when faults overlap.

## The checker

An hour gives millions of requests, and thousands of writes whose outcome is unknown.

- A search over linearizations is exponential in the requests that overlap, and a stall makes 32 of
  them overlap on the hot sectors. It serves only as the oracle of the checker's own test, on 5,000
  random histories of six operations.
- Each write has unique contents, so the zone condition of Gibbons and Korach decides linearizability
  without a search. Each version keeps three line numbers, and is dropped once no pending read may
  return it. The checker follows the file as it grows.
- Zeros are not unique. If several trims could explain a read, the checker only rules out the other
  values, so it can miss a violation there, but cannot invent one.
- The usual model lets a write with an unknown outcome take effect at any later time. For a disk that
  is corruption: the client has since had another write acknowledged. Here it must take effect before
  its error and before the next attach, or never.

One thread records all connections of a volume, so the order of lines replaces clocks.

## Partitions on one machine

Every process uses 127.0.0.1, so ports identify only the server. Each process therefore runs with a
group id of its own, which nftables copies to the connection's mark. Packets are dropped on input, in
a network namespace that the run creates. The harness starts the processes itself, because
`keel dev start` waits for a readiness that some faults prevent.

## Runs

All ran on 8 shared CPUs of a machine whose load average was 60 to 130, with blocking polling, 3
controllers and partitions. Each volume was offered 300 requests a second, or 3,000 with seed 5.

| Seed | Commit | Cluster | Minutes | Faults | Acknowledged writes | Reads | Unknown outcomes | Fenced writes | Longest request |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 059d3d6 | `file`, 5 nodes | 54 | 1,150 | 1,582,672 | 1,509,054 | 6,393 | 324,495 | 8.1 s |
| 2 | 059d3d6 | `ram`, 5 nodes of 2 shards | 54 | 1,514 | 1,472,857 | 1,419,651 | 7,365 | 316,663 | 9.8 s |
| 3 | 059d3d6 | `ram`, 4 nodes | 54 | 1,544 | 1,478,529 | 1,424,370 | 6,443 | 332,596 | 9.1 s |
| 4 | 1e1ffa6 | `ram`, 5 nodes | 24 | 691 | 687,083 | 665,208 | 3,289 | 147,281 | 9.8 s |
| 5 | 5ee63d3 | `ram`, 4 nodes | 12 | 320 | 505,319 | 505,757 | 3,059 | 53,290 | 8.7 s |

No history had a violation and no process crashed. The first three runs had 167 wipes, 128 rollbacks,
1,134 partitions and 401 forced attaches. Faults that stop all I/O last up to about 9 s. The median wait
for a healthy cluster was under 1 s, and the longest was 8.4 s on `ram` and 72 s on the shared disk.

**None of these five reached its end**, so none did the final reads. The machine ran out of memory and
stalled for 260 s, which exceeded every timeout; the table counts what came before. The recorders were
at fault: libnbd 1.14 never frees an `nbd.Buffer`. They leaked 4 KB a request, which is roughly 70 of
the 125 GB. With a `bytearray` they do not grow.

The runs after that fix shared an 8-CPU machine with each other and with the simulator. Each reached its
end, read everything back without each node in turn, and had no violation:

| Seed | Commit | Cluster | Minutes | Faults | Acknowledged writes | Reads | Unknown outcomes | Fenced writes | Longest request |
|---|---|---|---|---|---|---|---|---|---|
| 11 | 43bc477 | `file`, 5 nodes | 61 | 2,004 | 1,763,483 | 1,713,644 | 7,714 | 345,113 | 9.1 s |
| 12 | 43bc477 | `ram`, 5 nodes of 2 shards | 61 | 1,780 | 1,860,666 | 1,792,421 | 5,623 | 348,807 | 10.8 s |
| 21 | 51b80c2 | `file`, 5 nodes | 50 | 1,505 | 1,540,340 | 1,489,426 | 4,619 | 284,122 | 8.2 s |
| 22 | 51b80c2 | `ram`, 5 nodes of 2 shards, 1,000 requests a second | 50 | 1,542 | 3,612,740 | 3,403,771 | 8,655 | 393,480 | 9.2 s |

## Can it fail?

Five deliberate bugs, each with seed 1 on `ram` for at most 300 s:

| Bug | Result |
|---|---|
| Reads do not wait for overlapping requests | A wrong read within 2 s |
| A takeover adopts no tail | An acknowledged write read as zeros after 11 s |
| One member's reply acknowledges a write | A drain never finished; no wrong read |
| The controller ignores generations | The rolled-back store was not replaced; no wrong read |
| A new holder does not wait for the read lease | **Not found** in 170 faults |

The last needs an old holder that only reads. Here its writes get it fenced, or fill its queue, within
milliseconds. Killing a process also drops no unsynced write. Both are left to the simulator and to
[power losses on separate machines](power-loss.md).

## What the targeted tests found

**A full witness stopped reads.** Writes wait while the witness is full. They filled the volume's
window, and both client queues were FIFO, so a read of other blocks on another connection was still
waiting after 180 s. Failing the writes with `ENOSPC` would turn a node's outage into errors in the
guest. Letting reads always overtake would add an overlap scan to every saturated volume. Now the first
request that is not a write overtakes only while a witness is full, and only if it overlaps no queued
write.

**A device with slow reads flapped for ever.** With 200 ms for all requests there was one failover in
50 s, because each heartbeat's commit renews the report of slow media. With 200 ms for reads only there
were 13, one every 8 s in the end, each with a stall of 52 to 67 ms: outside the pair the device gets no
reads, so the report expired. A longer report would keep stripes degraded after every hiccup of a good
disk. Now a slow shard reads one block every 50 ms, and the same 50 s had one stall.

**A throttled node stayed in the pair.** Stopped for 35 of every 45 ms, it never missed the ping timeout.
The holder now scores the time in silences beyond 15 ms. Scoring slow pings instead was rejected on
paper: on a saturated client link, pings wait behind data on the pair's connections and not on the
witness's, so the pair would flap. Treating slow media as the same mild state was built first, and was
wrong: a hung device reports just that, and must be left even for a member that needs a sync.

**The scrubber could not be observed.** Its first pass started after an hour, with no setting.

Suspicions that were wrong: TCP's backoff does not delay recovery after a long partition. After 70 s of
five kinds of partition, I/O resumed within 1.3 s and the cluster was healthy within 2 s. A file system
that fills up under a growing store gives `ENOSPC`, and a trim recovers.

## What a second recorder and checker found

A recorder and checker that share no code with these drove the C API, libnbd, qemu-io and fio. At commit
1dc60bd, 16.7 million requests and about 640 faults had no wrong read, lost write or accepted stale
write, and the checker rejected 11 doctored histories. Nearly all its findings were in fully booked
clusters, which `run_faults.py` never creates:

| Finding | Fix |
|---|---|
| A witness took a neighbor's booked space | Admission books witnesses, and shards hold them to it |
| The largest admitted volume could not be filled | Admission books the members' reserves |
| A delayed create brought back a deleted volume | Late creates are recognized |
| Writes within a volume's size failed for a second during a drain | They wait while the shard reclaims blocks |
| A `ram` node killed during a failed growth did not start again | The store opens despite the hole |
| A lost replica was not rebuilt, with the stores half empty | It may use the space booked for witnesses. Only a unit test confirms this one |

The same check at commit 656708d, on a machine that was also running the cluster tests, again had no wrong
answer in 21 million requests. Three of its seven clusters failed a progress check. The holders' state was
not logged, so each cause was inferred from the controllers' logs and then reproduced on virtual time.

| Failure | Fix |
|---|---|
| `file` media on a busy host: 6 of 23 stripes were degraded 60 s after the last fault | `slow-members.md` |
| Two volumes stalled for 17 s with etcd paused and one node cut off | `joint-views.md` |
| One volume waited for 33 s, with the stale replica's store and the witness both full | The write fails with `no_space`, as it would in the clean view |

## Left as it is

- A holder that is silent for `holder_timeout` while its volume has repair work is fenced, and its
  clients get `EIO` until it attaches again or restarts. By the same rule, an agent that has lost only
  the controllers is fenced during a drain. A killed agent's clients see no error.
