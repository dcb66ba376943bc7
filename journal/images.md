# Images, and clones that do not crowd their parent

## Problem

A clone had its parent's tenant, key, stripe count and stores. On 8 stores of 2 GiB, clones of a 128 MiB snapshot were refused after 12,
where 47 plain volumes fit, and 32 clones that booted together used 2 of 8 nodes. The targets were 200 usable volumes from a 2 GiB image
within 30 s, 0.9 as many clones as plain volumes, and 0.8 of their IOPS in a boot storm. No clone may get the key of another tenant's volume.

## Where a clone's unwritten blocks come from

Only the last option was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Read through: an ordinary empty volume, whose holder reads unwritten blocks from the image | Any placement and stripe count at once. But such a read takes two round trips, unless the holder keeps a map of written blocks through takeovers. The image's few stores still serve the whole storm, so it needs copies too. It also needs leases with many readers, merged block status, and a clone that depends on a second volume's health for ever |
| Start on the parent's stores, and move at once | No new mechanism, and one copy for each store. But 200 moves take seconds each, the parent's stores must book each clone until it has left, and neither the key nor the stripe count can change |
| Further replicas of the image's stripes on every store | Any pair of stores could take a clone. It needs members outside a quorum, with their own repair |
| Copy the snapshot into hidden volumes, and fork from those as before | Chosen. Re-encryption needs a copy anyway, and the same copy changes the stripe count and the stores. The hidden volume is ordinary, so repair, drains, scrubbing, restore and key rotation need no new code, and the data path needs only a second key |

The copy runs in the leading controller, which has the keys and already holds volumes for repair. In the command line it would have
needed a host's token, which a tenant, CSI and Cinder lack. Its price is that the data passes through a control machine.

Nothing distinguishes a published image from a cache but its name and lifetime. So an ordinary snapshot's clones spread too, without a
publication that users would have to know about. They pay for it: the fourth clone of a small snapshot waits for a copy. Without that
wait, a script creates all its clones before the first cache is ready. The sources double once each has as many clones as there are
sources, so 200 clones in a large cluster cause 15 copies in three rounds, and not 65.

The first version also doubled a single source, so on 8 stores a launch waited for two copies in a row. The first round now adds three caches. That took
200 volumes from 1 GiB of data from 25.5 to 13.7 s, in one pair of runs at a load average of 50.

## Where a copy's time goes

Publishing 1 GiB took 8.7 s on that machine, and 15 s of CPU time. The limit would be about 0.5 s, the time of one device at 2 GB/s.

| Part | CPU s |
|---|---|
| The two target nodes grow their `ram` media, nearly all of it the guest's first touch of memory | 6.8 |
| The four shards | 5.6 |
| The controller's thread, which decrypts and encrypts | 2.6 |

Growth is serial on each node, and takes 3.4 s. The rest of the time was not traced; the CPUs were oversubscribed twice. On block devices the
controller's one thread should be the bound, and dividing a copy among threads by stripe is the next step.

## Which key a block has

The plan was to compare a block's sequence with the image's last one. **That returns wrong data.** The
[repair of a lost map page](lost-map-pages.md) raises every block of the page to its highest sequence, so an image's block beside one that the clone has
written would be decrypted with the clone's key, without any error.

| Option | Verdict |
|---|---|
| The repair restores the exact sequences | Rejected before, because deltas and replay rely on the highest sequence winning |
| Clones use even sequences, and the repair raises an image's block to an odd one | A raised sequence could exceed `settled_through`, and shards would need the image's boundary |
| One image for each tenant, and one key for each volume | 200 tenants would need 200 copies |
| A bit in the map entry | All 16 bytes are in use |
| An image's block is stored with its CRC32C XOR a constant | Chosen. Every path already carries the checksum unchanged, and every verifier computes the CRC anyway |

A verifier now accepts two of 2^32 values. The constant has even parity and is no sum of two single-bit syndromes, so all errors of up to three
bits are still detected. A holder without an image rejects such a block, so other volumes keep 32 bits from end to end.
The log's checksum over a group's data needs the plain CRC, so a shard computes it again for an image's blocks.

A volume has at most two keys, because a clone for another tenant is always copied first. Every cache has its own key, which costs nothing.

## Admission

Counts from the controller's logic, for 8 stores of 2 GiB and volumes of 128 MiB, over five seeds. 47 or 48 plain volumes fit.

| Step | Clones of an image | Clones of a snapshot, whose volume takes the space of two |
|---|---|---|
| Caches that book only their data, with witnesses that book nothing | 42 to 43 | 39 |
| The witnesses of the first clones no longer stay with their parent's | The same | Not measured by itself |
| The last clone of a cache takes its space, and deletes it | 45 to 46 | 44 to 45 |

Witnesses that stayed together booked the failover space of five volumes on one store, which also made a cache there look more loaded than the
crowded parent. Where IOPS limit admission, 28 of 28 fit. The guess had been that fixed pairs of replicas would lose some, because a
failover shifts all reads to one partner, but the minimum headroom already covers that.

## The boot storm

Two runs of `bench/images --case storm` gave the clones of an image 0.99 and 0.87 of the plain volumes' 15,000 to 15,600 IOPS, and those of a snapshot 0.90 and 0.98.
The second run had the final placement, and a load average of up to 95.

## Import and export

`qemu-img convert` against the agent's export does all of it. Keel reads three fields of a qcow2 header itself, because some releases of QEMU open
a data file even for `qemu-img info`. It never lets QEMU guess the format: a VMDK descriptor is text that names any file.

## Caches and quotas

A tenant with a quota of one volume could clone an image with each stripe count in turn, and leave 31 caches for an hour. Charging caches to a tenant was rejected,
because later clones of any tenant use them. Evicting every unused cache for each new one was too: a cache is unused between its completion and the retry of the
clone that waits for it, so two clones could delete each other's for ever. An origin now keeps four, and the oldest is replaced.

## What remains

- A clone's `--host` only chooses the stores of a cache that it causes, so clones do not stay on their host's stores.
- An unfinished copy starts again after a change of the leader, and shows no percentage.
- A cache keeps a plain volume out until it is unused. Only clones can replace one.
- The simulator has no image builder, so only the scripted tests cover copies under faults.
