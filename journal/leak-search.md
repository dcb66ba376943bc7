# Freeing the blocks below a lost map page

A checkpoint that discards a corrupt map page cannot drop that page's references, so its blocks stayed allocated for good: up to 128 MiB for a lowest interior page, and a
whole stripe for a root. [That filled stores](bugs/corrupt-map-page-fills-store.md) without overcommit.

## Options

| Option | Result |
|---|---|
| Mark and sweep in one checkpoint | Built and removed earlier: 37 s for each TiB, during which the log fills |
| The same across checkpoints, with a barrier in each change of a tree | Rejected then, because one missed change frees another volume's data |
| Pin all roots with share counts, as a hidden snapshot | Needs no barrier. But every merge then copies 256 counts, overwritten data stays allocated, and the pins must survive a crash |
| Delay only the reuse of map pages | Chosen |

The wrong guess was that a search must follow the trees as they change. It need not. For each block, *stored count − reachable references* changes only when another page is
discarded. So the difference can be computed for any one moment, and applied later. That takes a copy of the counts, and the pages of that moment, which are immutable and
only must not be overwritten. The search reads no data block, so those are freed as usual.

Nothing of it is durable except one flag in the root chain. After a crash the retained pages are free, since no count names them, and the search starts again.
A store of format 1 or 2 gets the flag if one of its layers has ever lost a page.

## Details that needed care

| Case | Handling |
|---|---|
| A layer that the search misses loses its blocks. Deleted layers are in four places | Every `Layer` links itself into one list |
| A page does not load, so its blocks look leaked | The search ends and frees nothing. A timer would keep an idle store reading its map for ever, so it is repeated with a checkpoint that happens anyway |
| The trees drop a shared page during the search, and its leaked reference is then the last | The search knows no checksum for it. It frees the page, and a second search finds its children |
| Retained pages are not part of the space that is withheld for checkpoints | A full store abandons the search once they take 1/512 of the device |

## Evidence

`MapRepairSpaceTest` passes. `LeakCollectorTest` runs searches across checkpoints, snapshots, trims and crashes, and fails for each of four mutations in `store_journals.toml`.
The time of a search on a large store was not measured. It reads what the deletion of all volumes would, at the same pace.
