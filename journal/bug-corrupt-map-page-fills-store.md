# The repair of a corrupt map page can fill its store

Script: `corrupt_map_page_fills_store`, found by a model that tested the core. **Open.** The options below were studied, and none was built.

**Symptom.** One bit was flipped in the root page of a 120 MiB volume with five snapshots. The repair raised the store's usage from 120 to
485 of 487 MiB, and another volume's admitted writes failed with `ENOSPC`. Without snapshots, 120 MiB were leaked.

**Causes.** The blocks below a [lost page](lost-map-pages.md) stay allocated, and each layer that shared them gets its own copy. Admission books
neither. An interior page covers 128 MiB or more, and about one map page in 128 is one.

| Option | Why it was not built |
|---|---|
| A mark and sweep | It must walk all trees beside the checkpoints that change them, and recompute the share counts. A mistake frees live data of other volumes |
| One copy for all layers | A delta owns its blocks, and share counts change only in checkpoints. It needs a new log record, and so a new store format |
| The repair stops at the unbooked space | Snapshots would keep one copy of their blocks. A failed write loses nothing |
| Admission subtracts the leak | That keeps no promise to volumes that are already admitted |

**Workaround.** The status calls the store nearly full. Draining its shard and formatting it frees the space.

**Test.** `MapRepairSpaceTest` is the expected failure. Repairing 8 MiB takes 8 MiB more, and 32 MiB with three snapshots.
