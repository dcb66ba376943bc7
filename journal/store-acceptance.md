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
