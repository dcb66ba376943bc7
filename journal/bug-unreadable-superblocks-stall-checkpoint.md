# Two unreadable superblocks stalled a checkpoint for ever

Found by the simulator (seed 6420641).

**Symptom.** Both superblocks of a running store became bad sectors, as did a map page. The shard reported hung media for ever, and its replica never rejoined.

**Cause.** A read error counts towards a bad sector only while a superblock is readable, so every error counted as temporary. Successful reads of other blocks kept
the store from failing. A checkpoint would have rewritten the superblocks, but the running one waited for the map page.

**Fix.** A checkpoint that waits for a page rewrites both superblocks from memory once their probes have failed for 5 s of that wait. The page then becomes readable,
or a bad sector 30 s later, as usual. The write comes from the checkpoint's own task, before that changes the superblock in memory. So it overlaps no other write of a
superblock, and it names the previous checkpoint, whose blocks and log are intact.

**Rejected.** A rewrite at the first failed probe: a write error fails the store, so an outage shorter than 5 s could fail it. Failing the store: it could not be opened again.

**Cost.** One comparison for each completed device request.

**Still open.** If no other read succeeds for 5 s, the three bad sectors look like a dead device. The store fails before the rewrite, and cannot be opened again.
`UnreadableSuperblocksTest.StoreWithoutOtherReadsRewritesThem` is an expected failure.

**Tests.** The other two `UnreadableSuperblocksTest` cases, and the mutation `unreadable_superblocks_are_not_rewritten`.
