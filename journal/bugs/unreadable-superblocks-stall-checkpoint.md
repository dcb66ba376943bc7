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

**Tests.** The first two `UnreadableSuperblocksTest` cases, and the mutation `unreadable_superblocks_are_not_rewritten`.

## Without other reads

**Symptom.** If no other read succeeded for 5 s, the three bad sectors looked like a dead device. The store failed before the rewrite, and could not be opened again.
An idle store did so too, without a checkpoint.

**Fix.** After those 5 s the store rewrites both superblocks and reads one back. Only if that fails does the store fail. The rewrite runs as the store's one background
task, or in a checkpoint that waits for a page, so it overlaps no other write of a superblock. If it cannot run or complete, the store fails 5 s later.

**Rejected without a trial.** A probe of a third block. If it succeeded while the superblocks stayed unreadable, every error would count as temporary, and the store would never fail.

**Cost.** A dead device gets up to two more writes and a read. If its writes hang, the store fails after 10 s instead of 5.

**Tests.** `UnreadableSuperblocksTest.StoreWithoutOtherReadsRewritesThem`, `ReadOutageTest`, and the mutation `read_outage_fails_the_store_without_a_rewrite`.
