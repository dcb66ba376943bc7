# Reads waited for a store's growth

Script: `reserved_first_writes_stall_reads`. Found by a model that tested isolation.

**How it showed.** When first writes within their reservations needed space faster than a store's file grew, a neighbor that only read had a
p99 of 40 to 80 ms against a budget of 2 ms.

**Cause.** A refused write costs a view change, so the dispatcher waited while the store had no writable space. But it then started no task
of any kind, although reads, listings and handshakes need no space.

**Fix.** The scheduler keeps running. A write that it dispatches during the wait, or a request that must follow such writes, goes into a
`GrowthQueue`, and starts from there when the store has space and the device has room. A flow above its reservation is paused as if the
write had run, so that its backlog stays in the scheduler.

Two simpler designs were rejected. Blocking the flow in the scheduler would still stop the reads of every volume that also writes. One FIFO
queue would put a neighbor's single write behind the whole backlog of the heavy writers, so the flows take turns, as they did before.

**Cost.** None while a store has space. Writes, including those of a neighbor, still cannot be faster than the file grows.

**Tests.** `SlowGrowthTest.ReadsKeepTheirBudgetWhileWritesWaitForGrowth`: before the fix, reads took the whole 50 ms for which growth is stopped.
`AWriteDoesNotWaitForTheBacklogOfAnotherVolumeAfterGrowth` guards the turns.
