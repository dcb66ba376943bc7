# The main job with the maps of a TiB

The main job had only run with 5 GiB, whose maps fit the cache, so none of its reads waited for a map page. Users' disks hold
4 to 16 TiB. The store's benchmark covers that size for one store, but without replication, scheduling or checked reads.

## Options

| Option | Result |
|---|---|
| Write the data | Two copies of 1 TiB do not fit one machine's memory |
| Replace each store by a generated, aged one in a sparse file, while the nodes are stopped | Not built. `ram` media fill the holes of a file, so that no request has a page fault, and a switch against that would be in the product. The generator would have to forge sequences that agree with the replicas' protocol state, and the verifier needs 32 bytes for each block |
| Media that keep metadata and discard data | Not built. Reads could not be checked, and the node would have a mode that loses data |
| Write one extent into each leaf, through the real write path | Chosen. A leaf has the same size whether it has 1 or 256 entries, also in the compact cache. The product gains only a counter, on the path of a miss |

An extent has the group's largest small request, so the mix of sizes is unchanged, and no read is answered with zeros. Requests of 1 MiB do not fit
an extent, and stay in the dense working set.

## What the small device changes

The store derives two bounds from its device's size, which here is that of the tmpfs.

- **The cache** would stay at 256 MiB. `bench/main-job` sets `map_cache` to the 880 bytes a leaf that a large device gets by default.
- **The backlogs** hold at most one update for each 96 blocks of the device, far fewer than three for each leaf. By
  `estimate_map_costs`, a scattered write then rewrites up to one leaf instead of a sixth, as on a disk that is 94% full.
  So the write figures below do not show what the journal of format 3 gains.

Declaring a large device would not help. With one to four blocks in a leaf, backlogs of three updates a leaf would hold most of the data that the run
addresses, and a read of such a block needs no leaf. Both effects are derived from the code, and were not measured separately.

Free space is not fragmented, an extent's blocks are adjacent on the device until they are overwritten, and the scrubber reads 1/64 to 1/256 of the data.
A Zipf distribution over the extents is also more concentrated on few leaves than one over all blocks.

## A wrong first guess

The first version gave every volume the same size. With 255 almost idle volumes, the busy ones then had 1.7 GiB each, and their
leaves stayed in the cache. Each group now gets the same share. Map misses for each read, on a busy machine:

| Division | Alone, 70% reads | Alone, 30% | Contended, 70% | Contended, 30% |
|---|---|---|---|---|
| 512 GiB, equally among the volumes | 0.26 | 0.19 | 0.10 | 0.06 |
| 768 GiB, equally among the groups | 0.44 | 0.37 | 0.54 | 0.42 |

The cache held 30% and 26% of the leaves. The second run took 110 s, and its stores 40 GiB for 10.6 GiB of data.

The misses are sampled from the nodes' metrics within each phase. A difference over the whole run would include the final
read-back, which misses whatever the phases did.

## The main job at 1 TiB

`bench/main-job --data-gib 1024` on a quiet 32-vCPU EPYC guest, pinned, native API, `ram` media with the profile `nvme`. Each of the four shards has the
map of 512 GiB and a cache of 440 MiB; the volumes hold 13.8 GiB. The runs are in their order. No block was wrong.

| | 1 TiB | 5.2 GiB | 1 TiB |
|---|---|---|---|
| Prefill | 46 s | 3 s | 11 s |
| Worst p99 / budget, alone: 70%; 30% reads | 0.91; 1.06 | 0.90; 1.02 | 0.78; 0.84 |
| The same, contended | 1.35; 1.45 | 0.89; 0.87 | 0.90; 1.06 |
| Requests a second, contended | 232,000; 177,000 | 483,000; 415,000 | 355,000; 287,000 |
| Requests a second for each storage core, at 30% reads | 44,000 | 104,000 | 72,000 |
| Map misses for each read, alone | 0.45; 0.40 | Not sampled | 0.46; 0.43 |
| The same, contended | 0.26; 0.14 | Not sampled | 0.18; 0.09 |

Both large runs miss the premium budget beside the aggressors, and have 43% and 69% of the small run's throughput. The first touched the machine's
memory for the first time, and its vCPUs waited 8.6 s for the host, against 0.2 s in the others. Two runs that differ this much are no headline figure.

**The contended phases miss far less than a full disk would.** The runaway volumes send most reads, uniformly over 256 GiB, but have only 131,000
blocks on each shard. The faster they write, the lower the ratio: 0.42 at 39,000 requests a second, 0.14 at 177,000 and 0.09 at 287,000. The likely cause, not
confirmed, is that most of these blocks then have their newest update in a delta or a backlog, so that their reads need no leaf. Larger extents
for these volumes would test that.

## The tests

The cluster test fails if the read-back omits the extents, and if the extents are adjacent, because reads then do not miss. The
generator's unit test fails for the second change too, and finds a flipped bit in an extent.
