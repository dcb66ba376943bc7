# A sync skipped the blocks of a page that its target could not read

Script: `resync_skips_blocks_after_read_error`. Found by a model that tested the store.

**Symptom.** The disk of a resyncing replica failed reads for 0.2 s. The volume became clean, and up to 111 of 768 reads
returned old data without an error.

**Cause.** A sync pulls only the blocks for which the target has no equal or higher sequence. The target's listing
showed an unreadable map page as one lost extent with the page's highest sequence, which one forwarded write raises above
everything at the source. The sync left the range to the repair. The page was readable again by then, so the repair found
nothing, and the old blocks counted as current.

**Fix.** The target's listing omits what is below a page that does not load, so the sync copies those blocks. A merge
never lowers a sequence, so the copy is harmless if the page returns.

**Rejected.** Treating every lost extent of the target as missing would pull again the blocks that an earlier sync has
given up. Each sync could then fail at those, and never reach the next.

**Elsewhere.** A clone's import skips a source page that does not load, and may share a subtree that it has not read.
Both are safe now, because the same comparison follows the import.

**Cost.** Blocks below such a page may be copied twice.

**Test.** `ReadErrorTest.SyncCopiesTheBlocksOfAPageThatItsTargetCannotRead`. Its first version passed without the fix,
because the scrubber met the page first and had it repaired. The scrubber now stays on another volume.
