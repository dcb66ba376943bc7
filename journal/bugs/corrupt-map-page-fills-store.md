# The repair of a corrupt map page can fill its store

Script: `corrupt_map_page_fills_store`, found by a model that tested the core. The copies for each snapshot were fixed first, and [the leak](../leak-search.md) later.

**Symptom.** One bit was flipped in the root page of a 120 MiB volume with five snapshots. The repair raised the store's usage from 120 to
485 of 487 MiB, and another volume's admitted writes failed with `ENOSPC`. Without snapshots, 120 MiB were leaked.

**Causes.** The blocks below a [lost page](../lost-map-pages.md) stay allocated, and each layer that shared them got its own copy. Admission books
neither. An interior page covers 128 MiB or more, and about one map page in 128 is one.

## Fix of the copies

A repair still writes one copy for each layer, with the lost page's sequence. A checkpoint that merges repairs now takes the member's layers from the newest to the oldest.
Where a block replaces a lost one, and the next newer layer has that block with the same sequence and checksum, it shares that and frees the copy. Share counts still
change only in checkpoints, so it needs no new log record or format. The script's store now uses 246 MiB after the repair, and the other volume can be written in full.

**Cost.** Such a checkpoint also reads the newer layer's leaves. The copies occupy space until it ends, as overwrites do. Clones are other members, and each still gets a copy.

**Tests.** `StoreMapRepairTest`, which fails without the sharing, without the new reference, and without the comparison of checksums. The simulator does not
find the missing reference in 3,000 seeds.

## Failed attempt at the leak

A mark and sweep was built and removed. After a discarded page, the checkpoint recounted the references of all layers and the garbage, and freed what none reached. It gave up
at any page that did not load, and tried again in the next checkpoint. It freed the whole leak of `MapRepairSpaceTest`, and passed the store's tests and 3,000 seeds.
Run in every checkpoint of the model test, it changed no count.

But trees are stable only within a checkpoint, and the log is not freed until that ends. With 33,027 map pages, the map of 32 GiB, the sweep took 1.2 s on the simulated SSD.
That extrapolates to 37 s and 1 GiB of counters per TiB, so a busy store would fill its log and stop the writes of all its volumes. One unrepairable page would repeat that in every checkpoint.
A sweep across checkpoints needs a barrier in each change of a tree, where a mistake frees live data of other volumes. It was not built.

| Other option | Why it was not built |
|---|---|
| The repair stops at the unbooked space | Blocks would keep one copy. A failed write loses nothing |
| Admission subtracts the leak | That keeps no promise to volumes that are already admitted |

**Test.** `MapRepairSpaceTest`. Before the search, repairing 8 MiB took 8 MiB more, with or without snapshots.
