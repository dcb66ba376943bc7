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
