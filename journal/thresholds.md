# Thresholds and special cases

The pages of `docs/design` explain each mechanism. This entry lists the constants and special cases that they leave out, as of
commit 022fbcc. Where it disagrees with the code, the code has changed.

## Scheduler

Ten times a second, each node reports the usage of its active volumes to one controller: the first, in
the order of URLs, that answers. That controller adds them up in memory, without etcd.

| Restriction | When a lease's usage is 650 ms ahead of | Effect |
|---|---|---|
| Confined | 1.03 × either cap | Each shard serves a fixed share, 80% of the caps in all, until the volume is attached again. The controller logs a warning |
| Demoted | 1.5 × the reservation, in the shifted phase | It goes last in that phase for a minute |

While a volume is ahead of its whole reservation, its base share follows the shifted phase.

A flow below its weighted share keeps 640 µs of cost for each unit of weight, up to 4, as credit, so
that its bursts pass ahead of backlogged flows.

### Service counters

The holder counts completed blocks (`delta`), those of the reserved phases (`rho`) and application
requests, and sends the totals with every request. Only `dmclock` uses `rho`.
A replicated write counts once. A shard charges
its own dispatches at once, and the part of a counter's increase that they do not explain on
arrival.

Counters affect only the tags of their own volume, and never its base tag. They postpone the shifted
tag by at most 64 requests (5 to 40 ms), and the weight tag by 1,024 requests.

### Device queue

| Outstanding cost | Dispatched phases |
|---|---|
| Below the device's saturation cost + 40 µs | All |
| Up to 40 µs and one 64 KiB request more | Base and shifted |
| Above | None |

Beside conforming requests, the bound for all phases is the saturation cost + 10 µs. Conforming requests
start below the first bound, and always have room for half the saturation cost; beyond that they wait for their turn.

### Waits of a conforming request

| Shared resource | What a conforming request waits for, beside those of its own and tighter tiers |
|---|---|
| Agent or client core | One step: a 32 KiB slice of an export, 20 µs of encryption, or a packet. Flushes and handshakes count as an export's work |
| Connection | Nothing: after 128 bulk blocks, a neighbor's channel moves to a second connection |
| Network | About 100 µs and three idle round trips, or one request of each backlogged volume. Pings measure the queue, and each holder shrinks a window until it is that short |
| Shard core | One step: a packet, 16 dispatches, a checkpoint slice, or accepts |
| Scheduler | Nothing, unless base shares have been overdue for 20 ms |
| Device | About its idle latency; see the device queue |
| Map cache, log, store growth | Nothing: volumes have cache quotas, and writers above their reservation slow down first (store) |
| Page faults | Nothing, until a pinned thread's pools outgrow the 96 MiB that it faults in at the start |

## Replication

| Rule | Code in `src/data_plane/replication` or `src/data_plane/shard` |
|---|---|
| **Header.** Every message carries a `view_id`, `settled_through` and `delta_base`. The member rejects a view below its promise, raises its promise to a higher one, and settles its tail up to either sequence if it is there. | `member.cc` |
| **Write.** A member appends only in its accepted view, and only directly after its last sequence. The holder acknowledges in sequence order, when both members have stored the write. Only a view change withdraws a write that has a sequence. In a clean view, `delta_base` follows `settled_through`. | `write_path.cc` |
| **Read.** A replica answers from its blocks, if its `settled_through` has reached the request's. Overlapping operations run in submission order unless both are reads. A read directly behind a write of all its blocks takes that write's data once it is acknowledged, and a replica only checks its read lease. | `read_path.cc`, `client/overlap_tracker.cc` |
| **Read lease.** A read starts only if two members of any one stripe of the volume have answered a read, write or renewal sent within the last 2 s. The read carries the end of those 2 s on its replica's clock, and the replica refuses it after that. Once a new holder has promises for every stripe, it waits 2 s and 1/64 for clock drift before its first write, unless its predecessor finished its own wait and then released the lease, handed it over or exited. | `read_lease.cc`, `read_path.cc`, `client/volume.cc` |
| **View change.** The holder stages its unsettled writes at any two members, and each replaces its tail with them and records the view in one step. A member that is behind first syncs from the other. Nothing is resent within a view: any lost or refused request leads to a new one. | `view_change.cc` |
| **Sync.** The target lists the source's extents above its own `settled_through`, and pulls the blocks for which it has no equal or higher sequence. Then it advances to the `settled_through` that the source had when it began to list. | `sync_request.cc` |
| **Rejoin.** A stale replica syncs in the recovery class while the holder forwards each newly settled write to it. When a sync is short, the holder proposes the clean view, whose last sync runs in the volume's class. If that takes over 30 ms, the holder returns to the previous pair and doubles the allowance. | `recovery.cc` |
| **Takeover.** A new holder collects promises from two members, and waits up to 200 ms for a third that seems healthy. It takes the highest `settled_through` and `delta_base`, and adopts the tail of the highest accepted view. | `takeover.cc` |
| **Membership.** Only the member outside an accepted pair is replaced. A new replica first syncs to what the holder had settled when that view began. The controller applies the swap with a compare-and-swap; until the holder has a definite answer, a view with the old member is *joint*: it needs the new member too, and so is a majority of either membership. | `recovery.cc`, `stripe_group.cc` |
| **Lost disks.** A formatted store has a new identifier, so it never answers for an old member. A store whose generation is below the controller's record is formatted. A member that reconnects without a write or promise that it had confirmed is never used again. A detach records what each member has confirmed, so the next holder applies the same check. | `member_link.cc` |
| **Corruption.** A read that fails its checksum is repeated at the other replica. The member then pulls the block from each other member, and keeps a copy whose sequence is at least its own, or whose source has every write up to its own. The read fails only if the same failure of the block is still there after every member that still exists has been asked; one that is being replaced counts as gone after 10 minutes of silence. | `block_repair.cc`, `repair_request.cc`, `scrubber.cc` |
| **Lost blocks.** The blocks of a corrupt map page are repaired in the same way, as ranges, and take the page's highest sequence. The witness is asked first: where it has no write, the stale replica's copy is current. A sync copies blocks that nobody can repair as lost, so that the rest regains its redundancy. | `repair_request.cc`, `unwritten_ranges.h` |
| **Full stores.** A shard keeps room for the writes that its credit windows allow, and reports `full` before it needs that room. The holder then fails new writes with `no_space` before they have a sequence. They wait instead for a witness, unless the stale replica is up and full too, and while the shard reclaims replaced or deleted blocks. If a member refuses a sequenced write all the same, the next view leaves out the holder's own unsettled writes, which return to its queue. Staging a write that the tail already holds needs no space. Reads, trims and snapshots continue, and overtake the waiting writes that they do not overlap. | `member_table.cc`, `write_path.cc` |
| **Trims on a full store.** A trim may need map pages, so the holder sends one at a time, and they use a reserve. The member reports when that runs out, and trims then fail like writes. Trims below 4 MiB of a stripe fail earlier, once the member has made as many as there are blocks left, so that larger ones and other volumes can still free space. | `session.cc`, `write_path.cc` |

### Snapshots and clones

| Rule | Code |
|---|---|
| **Marker.** A snapshot is a write without blocks. A member that settles it keeps its blocks as a read-only layer. The holder queues the markers of all stripes at one instant, so a write in the snapshot implies all that completed before its submission, and no write pauses. | `client/volume.cc`, `snapshot_taker.cc` |
| **Pending snapshot.** A stripe that loses its marker loses every later write too. So the next holder writes the marker first, which completes the same snapshot. Members that have it ignore the repetition. | `store/layer_list.cc` |
| **Copying.** A sync makes one pass for each snapshot above the target's `settled_through`, from the oldest on, and then one for the live blocks. Neither a forwarded write nor a repair takes the live blocks past a snapshot that the member lacks. A witness drops its snapshots with its blocks. | `sync_request.cc`, `write_requests.cc` |
| **Deletion.** The controller tells each member which snapshots to keep, without the holder. | `member_table.cc` |
| **Clone.** Its `settled_through` and `delta_base` start at the snapshot's sequence, and its lease epochs above the parent's. A replica shares the snapshot of a parent replica in its store. Without one it is stale and syncs everything. A read-only clone waits for the parent replica instead. | `origin.cc` |
| **Relatives.** Two volumes of a family have the same writes up to the sequence at which the first left their common ancestor. Each pass of a sync first imports such versions from up to five relatives in its store, and then pulls what still differs. Syncs of relatives on one shard take turns. The sync of a view change neither imports nor waits. | `family_sync.cc`, `lineage.cc` |
| **Corruption.** The scrubber reads what each layer adds to the previous one. A repair checks the block in every layer of the member. | `repair_request.cc` |

A member that is catching up receives forwarded writes only once it has the newest snapshot. After a
takeover of a volume that has ever had one, that means after its first sync.

### Late replicas

Nodes stall far more often than they fail, so a conforming request, one within its volume's reservation,
does not wait for a failover ([journal](late-replicas.md), `late_replica_test.cc`).

| The shard is | When | Then |
|---|---|---|
| Late | It owes such a reply, and is silent for longer than for 99 replies in 100, and at least 0.5 ms | It is pinged, and new reads go to the other replica. Conforming reads in flight are *hedged*: they go there too, and the first reply counts |
| Stalled | That ping is unanswered for 2 ms (a twentieth of the ping timeout) plus two round trips, and 60 µs for each client of the shard | A clean stripe with a waiting conforming write *bypasses* it, if its other members are not late |
| Slower | Its device takes over 3 times as long as the other replica's, plus 0.2 ms, for every read | Conforming reads go to the other replica, but for about one a second |

Any received byte ends lateness, and a stall of the client's own core is none. A core spends at most
2% of its conforming requests, plus a burst of 2,048, on extra requests.

A bypass is a view with the witness, in which the holder keeps a copy of each write that it settles.
When the replica answers, the holder proposes the clean view, and stages those copies at the replica ahead
of the unsettled writes. That needs no sync, and no controller hears of it. A bypass becomes a failover
if the replica fails or is slow, after 256 blocks, or after 1 s. Other writes than conforming ones wait
once 64 blocks are kept.

### Failure detection

A reset connection starts a failover at once. Otherwise, a connection that is owed a reply is checked
every 5 ms, and pinged if nothing has arrived since the last check. The shard answers pings ahead of
its scheduler, so a queued request is not a failure. The shard counts as failed after 40 ms more of
silence plus two round trips; time in which the client itself was stalled does not count.

A shard reports slow media if one device request takes 50 ms, or if for 0.3 s most take over 2 ms and
10 times the calibrated latency. It reports hung media if one takes 500 ms. It does so in every reply for
the next second, and meanwhile reads a block every 50 ms, so that a device stays out of the pair until
it is fast again. A shard is also slow if silences beyond 15 ms take more
than a quarter of the time, as when its CPU is throttled. That takes about a second to establish, and
one second without stalls to end.

| Pair member | The holder leaves it for |
|---|---|
| Silent | Any two members that answer |
| Hung media | Two members that answer and have no hung media |
| Slow | The same, if neither needs a sync or has been slow in the last 10 s. A full witness counts as slow |

A slow replica rejoins only a pair that has been slow in the last 10 s. So stripes stay clean on a
cluster in which every device stalls now and then.

The delay before a rejoin starts at 50 ms, and doubles up to 8 s while failovers recur within 10 s.
Reconnects back off to 1 s, with full jitter. A clean stripe without I/O for 30 s closes its channels.
A degraded stripe contacts its members every second, so it also fails over while it is idle.

None of this may add to an overload ([journal](congestion.md), `congestion_test.cc`):

| When | Then |
|---|---|
| Many shards answer after half the timeout: over a third of a core's connections, or an eighth in a fleet | The core doubles its timeout, up to 2 s, with the delay before a ping and the 15 ms. It halves them after each 3 s without that |
| A shard answers pings while a request waits | The pause between pings doubles, up to 4 ms for each of the shard's connections and at most 1 s. A new request ends the pause |
| A slow shard owes no reply | Each client probes it at that longest interval |
| A shard is asked for many syncs | Two at a time open their channel to the source, so they start at the pace of its link. The last sync of a view change does not wait |

### Limits

- A device that was already slow when it was calibrated stays in the pair up to 50 ms a request.
  One whose writes alone are slow, but below 50 ms, returns for about 0.3 s every 10 s.
- A failover waits if a controller has applied a swap and its replies do not reach the holder, because
  the old member of the joint view is then deleted.
- If a pair member fails while the group is degraded, I/O on that stripe waits until the stale
  replica has synced from the other pair member.
- A former holder can read old data only if its clock and its replica's both stand still during a
  takeover, and both are cut off from the other members. Do not run a client and a storage node in one
  virtual machine that may be paused.
- After a forced attach, no stripe takes writes until two members of every stripe have answered.
- With both replicas down, I/O waits. It never returns zeros or old data.
- A stripe that loses two members for good stays unavailable until an operator
  salvages it, which needs the third to be a replica.
- While writes wait for a full witness, a read or trim that overlaps one of them waits too, and so do
  the requests behind it. An NBD connection with 8 MiB of waiting writes is not read.
- On a full store, a trim whose ends are not 4 KiB-aligned fails with `no_space`, because those ends
  are writes. That needs overcommitted space or a full file system.
- Once trims have used the whole reserve of a full store, only a deletion or added space helps.
- If a new holder adopts a tail that fits on no two members, the stripe waits until space is freed.
- A stripe whose replica is being moved stays degraded until a controller answers its swap.
- A volume can have 4,194,303 leases. Each attach, repair and handover starts one.

## Store

**Commits.** A group is one log block and the data of its writes, written in parallel: one device
round trip. Adjacent blocks share a request. A group closes on a commit request, or when it has 32
data blocks or a full log block. While four groups are outstanding, further commit requests share
the next one. Until a group is durable, reads of its blocks come from memory. When the log is full,
commits wait. The log is a list of 256 KiB segments that grows with the device: 1/128 of its size,
from 16 to 250 MiB. If it is half full within a second of the last checkpoint, it grows ahead of the device, up
to its size on a device at the size limit.

**Checkpoints.** A checkpoint is the exact state at one log position. A member's state is copied
at its first mutation after that position, or when the checkpoint reaches it. The checkpoint merges
each frozen delta into its tree by copy-on-write, writes the changed member buckets and bitmap
pages, and switches the superblocks. Tails are part of it, so they do not pin the log. It starts:

- when half of the log is used, where dirty map leaves beyond half its size count as used blocks;
- after 8 block updates per log block or per page of the map cache, whichever is fewer (32,768 to
  512,000);
- when a member's delta has 1,024 trims, or a layer reads through 4 others;
- when free space is below about twice what the checkpoint could return;
- one second after a trim, a snapshot, a deletion or a witness's drop, or after the last commit of any member;
- while garbage remains.

It runs in slices of about 10 µs, with at most 4 writes of up to 32 KiB and 6 reads outstanding. As
the log fills beyond 9/16 or the deltas grow, the slice and the number of writes rise, up to sixfold.

**Trims and deletion.** A tree entry without an address stands for a whole trimmed range, so a trim
changes only the paths to its two ends. The subtrees in between, and the trees of deleted members,
become *garbage*: a stored list that checkpoints free piece by piece.

**Snapshots and clones.** A member has a *layer* for each snapshot and one for its live blocks. Each
layer is a complete map, so a read walks one tree however many snapshots exist. A snapshot turns the
live layer into a read-only one and *forks* a new live layer from it; a clone forks from a snapshot of
another member. Either is one log record. A fork reads through the deltas of its base until the next
checkpoint gives it a reference to the base's root.

Each block has a *share count*: the map entries and roots that point to it, less one. A checkpoint that
changes a shared page copies it and raises the counts of its children. Deleting a layer drops one
reference, and what has none left becomes garbage, so layers can be deleted in any order.

An *import* gives a replica that is syncing references to the blocks of other members, up to a sequence
for each. A checkpoint walks their trees together, shares each subtree that has no later version, and
merges the others. It reads at most about 4,096 pages, and fewer if the log is filling. An import has no
log record, so the sync waits for its checkpoint.

**Space.** A replaced block is reused after the next checkpoint, once the reads that started before
its end have completed. Data may not use a fixed reserve of 1/64 of the device plus 32 blocks, nor
the space to copy every map page. The store keeps the device larger than its used space, by 8 MiB
when empty and by 256 MiB to 1 GiB when large. It accepts a write only into space that the device
already has, so a failed growth leaves an ordinary full store.

**Recovery** reads the superblocks, the checkpoint's root, bitmap, share counts and buckets, and the log. It reads
no map page. Each log block names a position below which all groups were durable; only the groups
from the highest such position on have their data verified. The first incomplete group ends the
log. Recovery then raises `open_count`, which invalidates every block beyond that end.

### Isolation

| Work that one volume causes | Protection of the others |
|---|---|
| Map misses and fragmented reads | The extra device requests count against its weight |
| Map pages that its writes and trims dirty | Each counts against its weight as one write |
| Evictions from the map cache | Each volume with cached pages has an equal quota. Of 8 probed pages, the cache evicts one beyond a quota first. A page loses this protection after 262,144 insertions without a use |
| Checkpoint and garbage I/O | It counts in the device queue, where it displaces only requests beyond a reservation |
| Writes faster than checkpoints or growth | Writers beyond their reservation pause, for up to 2 ms per block |

That pause is zero until a backlog reaches its onset, and rises steeply toward its limit, so
such writers settle at the rate of the background work. Reserved writes use what lies beyond.

| Backlog | Onset | Limit | Pauses |
|---|---|---|---|
| Used log | 11/16 | 14/16 | All such writers |
| Updates since the last checkpoint started | What starts a checkpoint | Twice that | All such writers |
| Missing headroom of the device | 1/4 | 3/4 | All such writers |
| A member's trims | 2,048 | 4,096 | That member's volume |

While a file grows, every synced write also commits the file system's journal, which no scheduling
avoids. For the lowest tail latency, use a block device or a file that is already filled with zeros.

## Control plane

| The node presents | Result |
|---|---|
| A generation below the recorded one | The store is refused, and the node quarantines it. The heartbeat is not recorded |
| A store that this process reports for the first time | It gets a generation above all that were issued before, and serves once that one is recorded |
| A shard without a store | The node may format it only if it has as many stores as it ever had. The members of a vanished or failed store are replaced at once |
| A quarantined store | Its members are replaced at once. The node may format it when each stripe on the node's former stores has two members whose nodes have sent a heartbeat since, and never if the node has no former store |
| A new store instead of a known one | The members of the old store are replaced at once. It may still return |
| A store that another database has reconciled, or that belongs to another node | `conflict`; its data is untouched |
| The name of a node that is recorded at other endpoints | `conflict` until that node is down, and for as long as the process has no accepted store |
| Another failure domain, while it has members | `conflict` |

A *family* is a volume and all that descend from it. Each store with replicas of a family holds one copy
of their common blocks, so placement keeps each stripe of a family on few stores:

| Decision | Rule |
|---|---|
| A new clone's witness | On a store with a witness of the family, if one is at most half booked |
| A replacement or a move | To a store where the family has a member of that role, if one admits it. A replacement waits while that store is at `rebuilds_per_store` |
| Filling an underused store | Only from a store that is more than half booked, and onto at most 1.5 times the stores that the family's bookings need |

## Agent

One core serves all connections of an attachment, and the attach books the volume's reservation on it: once through
vhost-user-blk, and twice through NBD. From 2,000 reserved IOPS, it chooses the core with the least bookings, and otherwise
the one with the fewest volumes. If no core has room, the attach fails before it takes the lease, and prints the numbers.

At its first attach, the agent measures the CPU time of a write, and logs the resulting `core_capacity_iops`, which is at
least 20,000. Set the key higher to attach more volumes than the cores can guarantee. A restart keeps every attachment, and
`keel volume update` can raise a reservation beyond a core's capacity; the core then takes no further reservation.

| Limit | Value |
|---|---|
| Volumes of an agent | 4,096 |
| Connections of a volume | 128; further ones are closed |
| Handshake | 30 s, and 16 KiB an option |
| Memory for requests and unread replies | 8 MiB a connection and 64 MiB a volume, plus the request that crosses the limit. A request counts at least 16 KiB, so a connection has at most 512. A connection without requests may always start one of up to 64 KiB. |
| Memory for the requests of all volumes | 1 MiB a volume, and 256 MiB that the volumes of a core share. An NBD write's ciphertext takes as much again, and a connection's buffers up to 0.5 MiB. A request above 1 MiB waits while stalled volumes or clients hold all the shared memory. |
| Work in one step of a core | 256 KiB of one volume in each direction, however many connections it has. Beside a volume within its reservation, 32 KiB |
| Delay of a reply, to share a send with others | 1 ms, and only on a busy core, for a volume above its reservation whose connection has 16 or more incomplete requests |

## Benchmarks

| Case | CPUs to pin | Measures |
|---|---|---|
| `limits` | 2 | Bare loopback TCP, CRC32C, AES-XTS and cold copies, and the roofline that they add up to |
| `peak` | 9 | 4 nodes and 4 volumes at depth 128: reads, 70% reads, writes. Also with Keel's fio engine, if that is built |
| `latency` | 7 | Depth 1, against the bare round trip between the same CPUs |
| `volume` | 7 | One volume at depth 256, also with the `nvme` profile |
| `scaling` | 25 | 3 nodes with 1, 2 and 4 cores each. Each storage core adds a volume and a client core |
| `nbd` | 9 | One export on 3 nodes: depth 1, four jobs at depth 64, and 1 MiB at depth 8 |
| `exports` | 12 | The four jobs on four exports and four agent cores |
| `sizes` | 9 | One job at depth 64, from 512 B to 64 KiB, native and NBD |
| `file` | 8 | `file` media in `TMPDIR` at depths 1 and 128, against fio on the same disk; device bytes for each data byte, without growth |
| `sequential` | 8 | 1 MiB requests to one volume of 2 GiB, fresh and after random overwrites |
| `map-cache` | 8 | 16 GiB at the start of three 2 TB volumes, with the cache at 1% of the map. With less than 48 GiB in `/dev/shm`, it writes less |
| `full-store` | 8 | Stores of 2 GiB that are 90% full and overwritten ten times, against unlimited ones overwritten once |
| `sparse` | 7 | Block status, `nbdcopy`, trim and deletion of a 2 TiB volume on `file` media, which holds 1 GiB and 50,000 scattered blocks |
| `recovery` | 7 | The resync and the rebuild of an idle node on `file` media, from its start to a healthy cluster |

## Tests

| Promise | Evidence |
|---|---|
| P1: one node alone acknowledges no write | Writes sent while all other nodes are dead |
| P1: an acknowledged write survives the crash, partition or loss of a node | Reads of everything after faults, and at the end without each node in turn |
| P2: a read returns the latest acknowledged write | Every read: each sector must be linearizable |
| P2: a write under a stale lease is neither acknowledged nor read | The previous holder keeps receiving requests after a forced attach |
| P2: a write takes effect before its error or its connection's end, or never | Every later read and snapshot. It must also precede the next attach |
| No read returns corrupt or misplaced data, or a torn 4 KiB block | Each sector holds its write's identifier and its own index |
| Only another client's attach or a full store fails a request | Every reply |
| A snapshot is its volume's state at one instant of its creation | Its first read |
| A snapshot never changes, and a clone only by its own writes | Reads at random, before each deletion, and at the end |
| Every stripe serves I/O while one node is away | A write and a read on each stripe |
| A damaged map page is repaired, and costs no store | The store's identifier, and the final reads |
| A full store with snapshots answers reads and trims | Thousands of trims that each need a map page |
| After faults, I/O resumes, commands succeed and the cluster heals unaided | Within 180 s after each episode. No process may exit by itself |

The check consists of fault runs, each with a cluster of its own. Two have random faults, on
`file` and on `ram` media. Each of the others repeats one *directed episode*:

| `--episode` | Faults |
|---|---|
| `kill_all_nodes_but_one` | Four of five nodes are dead for 3 s |
| `take_over_during_faults` | A forced attach of every volume, beside two random faults |
| `wipe_node_while_degraded` | A node loses its disk while another is down |
| `kill_clients_with_queued_writes` | Clients die and reconnect while a restarted agent waits for its leases |
| `serve_from_copied_store` | A copy of a node starts beside the original, and is discarded after a detach |
| `restart_nodes_without_disks` | A rolling restart with empty mount points, after which the disks return |
| `damage_map_pages` | A flipped bit in half of one store's map leaves |
| `trim_full_stores` | A neighbor fills the stores, takes snapshots and trims |
| `migrate_under_faults` | Both hosts of a live migration get requests, while a node dies and the controllers pause |
| `drain_node_without_holder` | The agents reach no controller for 35 s of a drain |

It drives only NBD on Unix sockets, drops no unsynced write and stops no clock. The
simulator covers power losses and the read lease.

- One node at a time has lost or damaged data. Another may follow once no stripe refers to that store.
- A rollback or bit rot affects only what was on the disk before a heartbeat that the controller has
  recorded. The loss of later writes cannot be told from a torn write. The guards against it are best
  effort, and only the scripted schedules cover them.
- In a run with bit rot, a silent node is not replaced: to give up its copies would be a second loss.
- A full store must recover through trims alone, unless a disk was also damaged or the writes in flight
  exceeded the shard's reserve. Then space is added when the faults stop.

| Target | Input | Further checks |
|---|---|---|
| `shard` | Requests of a lease holder with a valid capability, raw bytes, and falsified replies of pull sources, against three simulated nodes | A second volume never fails over, and has its blocks on both replicas after a restart |
| `client` | Requests, falsified replies of real shards, pauses, takeovers and replacement orders | A detach ends, and each request completes exactly once |
| `store` | Changes to the superblocks, log, checkpoint and map pages of a small store, usually with repaired checksums | The store reports damage, or can be read, written, checkpointed, reopened and emptied |
| `nbd` | Options, requests and raw bytes on three connections | The server neither spins nor keeps a closed connection |
| `vhost` | A guest's requests, changes to its rings at any time, the front end's messages, stalls and restarts | No byte outside the guest's memory changes, and no request outside the volume is submitted |
| `text` | Sizes, bandwidths, durations, CPU lists and endpoints | An accepted value survives formatting and parsing |

Names are those of `tests/cluster`, without `test_`.

| Promise | File | Test |
|---|---|---|
| An acknowledged write is on two nodes | `node_failure` | `writes_during_an_outage_survive_the_loss_of_either_copy` |
| | `fault_outage` | `one_node_alone_acknowledges_no_write` |
| It survives the crash of every process | `restart` | `*_sigkill_of_every_process` |
| A read returns the latest acknowledged write | `fault_history` | `history_under_random_faults_has_no_violation` |
| A stale lease cannot write | `takeover` | `forced_attach_fences_the_previous_holder` |
| A rolled-back disk never answers | `fault_repair` | `rolled_back_replica_never_answers_for_its_old_member` |
| Without both replicas, I/O waits | `fault_outage` | `io_waits_while_both_replicas_are_down`, `*_never_reads_as_zeros` |
| A wiped node is rebuilt at once, also for a detached volume | `repair` | `every_member_of_three_nodes_is_rebuilt_in_turn` |
| A silent replica or witness is replaced after the delay, and not before | `fault_repair` | `silent_member_*`, `rebuild_is_spread_over_several_nodes` |
| A stuck holder does not prevent repair, and resumes after it | `fault_repair` | `volume_of_a_paused_holder_*` |
| A drain keeps redundancy | `fault_repair` | `drained_node_*`, `drain_survives_the_loss_of_another_node` |
| A move keeps redundancy | `rebalance` | `new_node_receives_replicas_that_serve_alone` |
| Growth survives a resync | `volume_update` | `volume_grows_while_it_is_degraded` |
| A snapshot is crash-consistent across stripes | `snapshots` | `snapshots_under_a_writer_*`, `pending_snapshot_outlives_*` |
| Snapshots and clones survive rebuilds and drains | `snapshots` | `family_survives_*`, `*_get_their_second_copy` |
| They are thin, and deletion frees their space | `snapshots` | `copies_are_thin_*` |
| Admitted space can be written | `admission` | `fully_booked_space_is_writable_with_a_node_down` |
| A resync copies only what changed | `node_failure` | `returning_node_copies_only_the_changed_blocks` |
| Corruption is repaired or reported, and never returned | `fault_media` | `read_of_a_corrupt_block_*`, `scrub_*`, `block_that_is_corrupt_*`, `store_with_damaged_metadata_*` |
| A slow device or node leaves the pair | `fault_media` | `slow_device_leaves_the_pair_without_flapping`, `throttled_node_leaves_the_pair_and_returns` |
| A paused client evicts nobody | `fault_outage` | `paused_holder_evicts_no_member` |
| A full store or witness still serves reads and trims, and recovers | `fault_media` | `full_store_*`, `full_witness_*` |
| I/O and failover need no control plane, which resumes unaided | `fault_outage` | `two_failovers_need_none_of_three_controllers` |
| The control plane survives the loss of one controller and one etcd member | `fault_outage` | `control_plane_works_without_*` |
| A role reaches only its routes, and a tenant only its volumes | `access_control` | `each_role_*`, `volume_of_another_tenant_looks_absent`, `only_a_host_attaches` |
| Quotas and revocations hold at every controller | `access_control` | `quota_*`, `*revocation*` |
| A replayed, altered or superseded capability is refused | `data_protection` | `shards_refuse_invalid_capabilities` |
| Deleted data never reappears, and no secret leaks | `data_protection` | `new_volume_never_shows_*`, `stores_hold_no_plaintext`, `no_secret_*` |
| A TCP client reaches only its export | `nbd_tls` | `key_opens_only_its_own_export`, `detach_ends_connections_and_revokes_the_key` |
| A reconnecting client sees no error when the agent restarts | `agent` | `reconnecting_qemu_sees_no_error` |
| A restarted agent never takes back a volume | `agent` | `restart_does_not_take_back_a_volume_that_has_moved` |
