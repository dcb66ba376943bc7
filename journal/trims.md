# Trims cost space

A trim is a map entry with a sequence, because a stale replica must learn of it. So a trim of one block
needs a leaf page even where nothing was ever written, and after a snapshot it needs a copy of that page.
Three faults came from treating trims as free.

## A full store

A store refuses trims once their pages have used 1/128 of the device beyond the space for data. The
holder checked space only for data. So it sent the trim, took the refusal for a failure, changed the
view, and sent the trim again, without end.

| Option | Result |
|---|---|
| Fail every trim on a full store | A tenant could no longer free space. Not built |
| Fail a trim after its first refusal | One failover for each trim. Not built |
| The member reports that its reserve is used | No failover, but one volume's scattered trims leave nothing for a trim that would free gigabytes |
| The same, and small trims stop while up to half of the reserve is left | Chosen |

A member's small trims stop once their count since the store became full reaches the blocks that are
left. So a volume that has not trimmed yet can still do so after its neighbor was stopped.

A snapshot marker was refused like a trim. It is now always accepted: it needs no map page, and a marker
that fails on one stripe while later writes succeed would break the snapshot's single instant.

## The booking of snapshots

Admission booked five map pages for each block that a snapshot adds, up to one map. That was wrong
twice. Trims add pages but no blocks, and the store withholds a second block for every map page.
Eight snapshots of an empty 512 MiB volume, each after one trim in every MiB, took 32 MiB and booked
nothing.

Each snapshot now books a whole map, 0.8% of the volume's size. Counting each layer's own pages would
book less for a volume that hardly changes, but needs a new field in the store, the wire protocol and
etcd, and is unknown for existing snapshots. The old formula already reached its limit of one map when
0.08% of a volume changed between snapshots, which a database exceeds.

## Incremental backups

The dirty bitmap marked every trimmed block. After `fstrim`, the documented script therefore read all
free space as zeros, at the volume's bandwidth cap.

The script could write zero clusters for those ranges instead. But every copy of the script would need
that change, and the listing would still take one request for each 32 MiB of a stripe. The shard now
compares trims with the base snapshot, which is in the same store, and lists only the parts that had data.
