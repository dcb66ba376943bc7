# NBD requests waited for memory without limit

Scripts: `stalled_exports_block_large_requests` and `memory_waiter_is_never_woken`. Found by models that tested the agent's memory limits.

**How it showed.** Nine paused clients with one unread reply of 32 MiB each stopped a tenth volume's read of 2 MiB, and everything behind it.
In the second script, a read still waited 30 s after the memory had become free.

**Causes.** A request needed its whole payload at once, and unread replies can hold the shared memory for ever. The budget woke only an
export that had borrowed nothing, and assumed that any other would soon release memory of its own. A third cause was found by reading: the
first export in the budget's queue kept all others from borrowing, even when its own request could never fit.

**Fix.** A refused export asks again every 50 ms. After 250 ms it leaves the queue, and for 10 s it splits the requests that get no memory
into pieces of 64 KiB, of which a connection may always have one. The connection starts nothing else meanwhile, which keeps the order.
vhost-user-blk cannot split, so it has a budget of its own.

| Rejected, without building it | Why |
|---|---|
| Disconnect clients that leave replies unread | A paused guest would get I/O errors because of its neighbor's demand |
| Always allow one request of any size | 32 MiB for each volume is no bound on a core |
| Drop an unread reply, and read it again later | It could return the data of a later write |
| Split for ever after one timeout | Busy exports leave room only for one that queues, so the volume would stay slow |

**Cost.** A split request runs at a depth of one piece, and each piece counts against the IOPS cap. Its volume waits 250 ms again every 10 s.
If a later piece of a read fails, only structured replies without `DF` can report it; otherwise the connection ends, as the NBD specification
demands. A core that serves both protocols can hold 256 MiB more.

This left a vhost-user-blk write above 1 MiB waiting while other such volumes held 256 MiB of writes to unavailable stripes.
[A later fix](large-vhost-write-waits-for-stalled-volumes.md) splits it too.

**Tests.** `MemoryShortageTest`, `LibnbdTest.RoundTripsWithoutSharedMemory` and `RequestTest.WritesDoNotWaitForTheMemoryOfNbdClients`.
