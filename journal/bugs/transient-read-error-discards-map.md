# A read error was taken for the loss of blocks

Scripts: `transient_read_error_discards_map`, `drain_deletes_temporarily_unreadable_copy`,
`unreadable_sector_loses_neighbors`, `unreadable_superblock_fails_store` and `unreadable_disk_counts_as_healthy`. Found by
a model that tested the store.

## Symptoms

- After 2 s of read errors on a disk that lost no byte, a checkpoint had discarded its map pages, and told nobody. When
  the other replica's disk failed later, 20 of 24 MiB were gone.
- A drain deleted the last intact copy of whole stripes, because its reads failed for 5 s.
- One bad sector lost up to 15 readable blocks next to it.
- One unreadable superblock kept a store offline.

## Cause

The store filled the whole buffer of a failed read with garbage, so that every error looked like a wrong checksum of up
to 16 blocks. A wrong checksum is final, and everything above acted on it within milliseconds.

## Fix

- `IoQueue` reads each block of a failed request alone, and then a superblock. If that fails too, the device is at
  fault: the shard reports hung media, and the store fails after 5 s. Its member then counts as absent, not as asked.
- `ReadErrors` calls a block a bad sector only after it has failed for 30 s. Until then, each failure gets a new
  `CorruptionId` with a mark. No holder takes such a failure for final, a repair that meets one does not count as having
  asked its source, and a sync skips the block and fails at the end of its pass. The holder's rules are unchanged.
- A checkpoint retries such a page. If it does discard one, the shard reports the member as corrupt.
- A swap waits for a round of repair if the remaining replica has corrupt blocks.
- Recovery opens the store from either superblock. It formats nothing if one of the first blocks was unreadable.
- The calibration of a block device failed at any bad sector, and kept the store offline too. It now fails only if most
  reads do.

The same search found that a snapshot never completed if the stripe's first block was lost on both replicas: the listing
that fetches its summary failed. That listing now reads no map page.

## Failed attempts

| Attempt | Result |
|---|---|
| Fail the store as soon as no superblock is readable | Safe, but 0.2 s of errors took the shard offline and started the rebuild of all its members |
| Rely on the superblocks alone | Not built. One leg of a striped device can fail while they stay readable |
| Let a checkpoint wait 30 s for each bad page | A dying disk would stall its log for minutes. It waited once, which [lost other pages](bad-sector-discards-other-pages.md) |
| Report a discarded root up to the end of its key range | That is beyond the last block, and the repair listed for ever. Simulator seed 475 found it; the long waits were the first, wrong, guess |

## Cost

A block that is unreadable on every member fails its read after 30 s, not at once, and delays its stripe's rebuild as
long. A checkpoint that meets a bad map page takes 30 s longer; if the log fills meanwhile, holders fail over. A part of
a device that fails for over 30 s while its superblocks are readable still counts as bad sectors.

## Tests

`read_error_test.cc` in `tests/unit/data_plane` and in `tests/simulation/tests`, three tests in `damage_test.cc`, and
`CalibrationToleratesBadSectorsButNotAFailedDevice`.

The simulator missed all this because it allowed read errors only on the one node that may lose data, where a loss was
legal. The fault `interrupt_device_reads` strikes any node, preferably while it is a sync's source or target. Without the
fix, 20 of the first 1,452 seeds failed.
