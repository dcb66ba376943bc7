# Zeroing an empty TiB

`qemu-img convert -n` of an empty 1 TiB image took 12 s. [The first diagnosis](store-cache-misses.md#what-stands-in-the-way) blamed the commits on every stripe. It was wrong:
`keel volume explain` showed exactly 3,000 IOPS, the standard tier's cap. QEMU sends 32,768 requests of 32 MiB, one at a time.

One or three runs each on a loaded machine, with 16 stripes on four nodes:

| Client | Requests | Seconds |
|---|---|---|
| `qemu-img` 7.2, qcow2 source | 32,768 | 12.4 |
| The same without a cap; also with `-W -m 16` | 32,768 | 9.0; 1.2 |
| `nbdcopy` 1.14, raw source | | 3.0 |
| libnbd, 2 GiB at a time | 512 | 0.37 |
| `qemu-img` 9.2 with extended headers, raw source | | **0.24** |
| The same, qcow2 source | | 11 to 14 |

## Options

| Option | Result |
|---|---|
| The holder remembers empty ranges, and answers at once | A fenced holder would acknowledge the zeroing of blocks that its successor has written. To rule that out takes a round trip to each stripe, as for reads. Not built |
| Such requests do not count against the cap | At most 9 s instead of 12, and each already costs 32 commits for one unit. Not built |
| Advertise a larger maximum block size | QEMU clamps it to 32 MiB |
| NBD's extended headers, with which QEMU 8.2 and later drop that bound | Built. It also serves guests and block jobs that use QEMU's NBD client |

The second wrong guess was that this would help every source. A qcow2 source stays at the rate of 32 MiB for each request, probably because QEMU reports a large image's holes one
cached slice of its table at a time. `--target-is-zero` takes 0.03 s, and `keel volume import` creates its volume, so it needs no zeroing.

## Space

The cluster's `used_bytes` stayed at 16 KiB through three such conversions, `trim(100 MiB at 1,025 MiB)`, and 3,000 random trims of 512 bytes to 100 MiB. `qemu-img compare` of
versions 7.2 and 9.2 found a sparse image identical after its conversion with extended headers.

## `fstrim`

`fstrim` of a new ext4 on 1 TiB once added 120 MiB. It now adds **at most 0.9 MiB** to the cluster's `used_bytes`, but **stores in files still grow**.
These runs had four nodes on files and 16 stripes, on a busy machine with a load of about 75 on 32 CPUs. The file system was on a loop device over `nbdfuse`, made with
`-E assume_storage_prezeroed=1`. Each `fstrim` sent 8,184 discards for 1,007 GiB in 16 to 23 s, and the figures were read 8 s later.

| Step | `used_bytes`, MiB | The four files, MiB |
|---|---|---|
| `mkfs.ext4` without discards, two runs | 52.4; 52.7 | 192; 180 |
| The first `fstrim` | 53.1; 52.7 | 396; 396 |
| The second; the fifth, in the second run | 53.6, 53.6; 54.2 | 400, 400; 400 |
| `mkfs.ext4` with discards; the first and the second `fstrim` | 52.8; 53.7; 54.6 | 312; 368; 368 |
| No file system, 8,184 trims of 126 MiB from `qemu-io`, three runs of which one on `ram`: before; the peak; afterwards | 0.02; 124 to 129; 0.02 | 112; 336 afterwards |

Until its checkpoint, a trim reserves the map pages that it might need. That is the peak, and the file grows ahead of it and does not shrink. As many 4 KiB overwrites of one block grew the files by 16 MiB.
The space is free for later writes, and block devices do not grow.

A fourth run with `qemu-io` had at least 19 failovers on the busy disk, and 18 MiB in use 6 s after its end. The runs with ext4 had failovers too. A trim that arrives in a resync keeps its pages,
which probably explains both remainders; the runs that returned to 16 KiB had no failover.
