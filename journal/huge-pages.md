# Huge pages for `ram` media

## The symptom

In the main job, killing a node stalled I/O for 55 to 80 ms, although a killed process resets its
connections and a reset starts a failover at once. The holders were failing over on the ping timeout
instead. Linux tears down a dying process's address space before it closes its files, and the node had
more than 2 GiB of tmpfs mapped in 4 KiB pages.

## Options

A test program grew a 2 GiB tmpfs file in 8 MiB steps on a guest whose `shmem_enabled` is `never`, so
`MADV_HUGEPAGE` does nothing. `MADV_COLLAPSE` ignores that setting. Two runs each, in milliseconds:

| | Grow | Unmap | Map again after a restart |
|---|---|---|---|
| Allocate and touch each 4 KiB page | 2,886 / 3,142 | 261 / 243 | 457 / 518 |
| The same, then `MADV_COLLAPSE` | 13,227 / 11,416 | 1.0 / 0.8 | 21 / 13 |
| Allocate one page of each 2 MiB, collapse, then allocate the rest (chosen) | 428 / 339 | 0.9 / 0.9 | 22 / 16 |

The obvious order, collapsing afterwards, is four times slower than no huge pages: it allocates
everything twice and copies it. Collapsing a nearly empty range only zeroes one huge page. The growth
figures of the last row flatter it, because it ran on memory that the row before had just freed; on
memory that the hypervisor has yet to back, every variant waits for the hypervisor.
