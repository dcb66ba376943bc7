# A map page was evicted before it was written

Found by a model that ran more seeds of the store's model test.

## How it showed

Seed 396 of `StoreModelTest.MatchesReferenceExceptForOmittedTrims` listed a leaf of a snapshot as lost, although nothing had corrupted it.

## Cause

A checkpoint created a page for a deleted layer, passed it to that layer's fork, and replaced it there. The merge evicts a replaced page
at once, so that it displaces no other. But this one was still in the write queue, and readers could reach it until the merge set the
fork's new root. They read its address from the device, and found a wrong checksum.

## Fix

An unwritten page stays in the cache until the checkpoint evicts all replaced pages, after their readers have ended.

## Tests

`StoreModelTest.ReplacedPageIsReadableBeforeItIsWritten` runs that seed.
