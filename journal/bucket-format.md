# The format of backups in a bucket

## The problem

A backup must be incremental, any one must be deletable, and the time must follow the changed data, also for a database that changes
4 KiB blocks all over a large volume. S3 has only whole-object writes, each of which costs milliseconds and money.

## Options

These were compared by arithmetic only. The case is 8 MiB of scattered 4 KiB writes to a full volume of 1 TiB.

| Option | Upload | Why not |
|---|---|---|
| Fixed chunks of 4 MiB, named by their hash | 8 GiB | 1,000 times the changes. Hashes also show equal data across tenants |
| Fixed chunks of 64 KiB | 128 MiB | A full backup is 16 million objects, and each index has 16 million entries |
| A chain of layers, as with qcow2 overlays | 8 MiB in one object | A deletion frees nothing until a merge downloads and uploads two layers, and the chain needs a periodic full backup |
| Packs, and an index of every extent | 8 MiB and the index | The index grows to 16 bytes for each block, 4 GiB for each TiB. A restore needs ranged reads, and so smaller units of encryption |
| **Packs in segments, and an index of packs** | 8 MiB in about 1,600 objects, and 3 MiB | Chosen |

A segment is a short chain for one part of the volume. Because the daemon has the snapshot attached, it can end a chain by reading that part
again, which needs no download and no merge. The rule "write it anew at twice its data" bounds both space and uploads:
`CopyTest.UploadsFollowTheChangesAndSpaceStaysBounded` checks less than 2.1 times the data and 3 times the changes over 200 backups.

The costs: a restore writes up to twice the data; a deletion leaves overwritten blocks in packs that are still needed; and a segment that changes in
every backup is written anew after about 224 of them, however little has changed.

## Details that changed during the design

- Segments first had a fixed gigabyte of addresses. 8 MiB scattered over an empty volume of 4 TiB would then be 2,048 objects. They now follow the data, and that is one pack.
- A segment first reached up to the next one. Appending to a volume then grew the last segment to 1 GiB and uploaded it again, about 2.3 times the new data.
  Now the range behind a full segment gets segments of its own.
- One checkpoint for each backup would have let a paused attempt overwrite a later one's, and so release that one's base to a deletion. Each attempt has its own.
- A lock in etcd cannot protect a deletion from a second cluster that shares the bucket, and conditional writes are not available on every S3 server. So the
  order of listings does that. `CopyTest.DeletionsBesideACreationKeepItsPacks` runs each side before every request of the other.
- There is no compression. It would cost more CPU time than all the rest, and show something about the data in the objects' sizes. It was not measured.
