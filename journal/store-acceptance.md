# Accepting a store at start

**Problem.** A disk that returns with an older image has forgotten promises and writes, and the other
members cannot tell. The controller records a generation for each store and refuses a lower one. The
question is which value a starting node reports.

| Option | Result |
|---|---|
| Raise the generation, then report it | Each restart while the controller is down adds one, so a rolled-back store overtakes the record. An image that is one behind passes at once. |
| Report the value found, and serve once it is accepted | No overtaking. But until the next heartbeat is recorded, the image from before the start still matches the record, although the store has acknowledged writes. |
| Report the value found; once accepted, raise it durably and report again; then serve (chosen) | Every image from before the start is refused before the first write. It costs one commit and one more heartbeat. |

These were compared by reasoning, not by measurement. `RolledBackStoreIsFormattedHoweverOftenTheNodeRestarts`
tests the first row's failure.

A rollback to an image taken after the last recorded heartbeat is not detected here. The lease
holder's check of confirmed writes and promises covers that interval.

## Two copies of one store

The chosen row above was wrong for two processes. A stopped node's directory was copied, and both
copies were started at once with different addresses. Each reported generation *g*, raised it to
*g* + 1 and was accepted, because only a lower value was refused. Both served, and 9 of 20 volumes
later read overwritten data. A counter that each copy raises by itself cannot distinguish copies.

| Option | Result |
|---|---|
| Refuse a second process while the first is up | It depends on timing, and so it cannot be the safety rule. The loser of a race has *g* + 1 on its disk too, and is accepted when the winner dies before its next heartbeat. |
| Record a random incarnation number in the store and in etcd | The two writes are not atomic, so the controller must accept the old and the new value. A delayed heartbeat of a dead process then makes it refuse the only copy. It also changes the store format. |
| Issue one generation at each start, and let the store count on from it | A displaced process that cannot reach the controller keeps counting, overtakes its successor, and displaces it on its return. |
| Issue every generation (chosen) | A process that reports a store for the first time gets a number above all that were issued, and serves once a number of its own is recorded. The store format is unchanged. |

This is the two-phase exchange of Paxos, with the node's record as the only acceptor.
`NoScheduleLetsBothCopiesOfAStoreServe` runs all 4,096 schedules of six heartbeats and restarts of two
copies. The first row stays as a second rule, for availability: a copy at another address is not
recorded while the original is up, and a refused copy is not recorded at all. Before, its empty
heartbeat retired the original's store, and the copy was then formatted as the node.

Generations cannot expose an image that was taken since the last heartbeat, such as that of a cloned
virtual machine. The holder can, because it remembers what each member confirmed, but it forgot that at
a detach. Its last report now carries each member's accepted view and last sequence, about 90 bytes for
each stripe in etcd, and the next holder starts from them. Sending them with every report would also
cover a holder's crash, but would turn each periodic report into a write to etcd. So one case remains:
a stale image of the last heartbeat interval, a crashed holder, and the other member of the pair down.

## A vanished store

A node that started without its data disk found no file, created a store under the mount point, was
rebuilt and reported healthy. After a rolling reboot, all members lived in those files. When the disks
returned they hid them, and every stripe was unavailable. Only the controller knows that a blank path
had a store, so a blank shard now writes nothing, not even a calibration, until the controller answers.

| Question | Options | Choice |
|---|---|---|
| Which blank shard is new? | Compare paths; compare shard indexes; count stores | Count. Paths and indexes change with the configuration, and a mistyped path must not pass as a new disk. |
| Where does the operator's command act? | A permission in etcd; a local format | Local. A permission could outlive its purpose and format the next missing mount, and it needs a controller. The node opens whatever store appears, so a mount that returns and a format take the same path. |

## A failed disk

A write error ended the process, and one disk that could not be opened prevented the start, so one dead
disk of twelve took all twelve out. Each shard now calibrates and opens its disk on its own thread, and
goes offline alone. It retries with a delay of up to a minute. Staying out until a restart was
rejected: a transient error on many nodes at once would then need an operator, where the service
manager's restart used to end it.

## Other decisions

**The port.** The first heartbeat must name the endpoint, but a listener that does not accept would
leave clients waiting for a timeout. The shard binds its port without listening, so connections are
refused at once and the kernel gives the port to no outgoing connection.

**Formatting.** The first version formatted a refused or damaged store at once. One common cause,
such as a write cache that loses the last commit in a power loss or a release whose recovery rejects
valid metadata, would have made every node erase its copy within a second of starting.

| Option | Result |
|---|---|
| Rename the file and start a new one | Impossible on a block device. A store takes all free space by default, so the new one may have no room for its rebuild. |
| Stop until an operator empties the device | Safe, but each single failure needs a person. |
| Format once the store has no members left | With three nodes, its members have nowhere to go until it is formatted. |
| Format once each of its stripes has two other intact members (chosen) | A single failure heals about two heartbeats later, and a common cause erases nothing. |

"Intact" cannot mean "up": a node counts as up for `node_timeout` after its last heartbeat, so the
first node to return from a short power loss would see intact partners. Their heartbeats must be
recorded after the one that reported the quarantine.

**Foreign data.** The store treats any device without its magic numbers
as blank, so the daemon first refuses a path that holds other data: a typing error must not destroy a
file system. The price is a manual step if the whole first 1 MiB of a real store turns to garbage.
