# The writes of a dead NBD client

A client sent 8 writes while the agent had no lease, and was killed. Its successor wrote the same blocks,
and 7 of them ended with the dead client's data. The server noticed a dead client only when a reply
failed. With the volume stalled there was no reply, and afterwards the two connections took turns.

## The Unix socket

The volume applies overlapping requests in the order of submission, so only requests that have not been
submitted are dangerous: those deferred by `busy`, buffered or unread.

| Option | Why not |
|---|---|
| Watch for `EPOLLHUP` while reading is suspended | A receive call can return a request that arrived after the last `epoll_wait`, and so after the death |
| Check the earlier connections at each accept | Misses a successor that was already connected |
| `poll()` before every submission | A system call for each request |
| **`poll()` before a submission, if another connection has received since the last check** | Exact, and free for an export with one connection |

## TCP

The relay to the Unix socket must end before the successor is served. But `FIN` waits behind the data in
the dead client's send buffer, the kernel keeps sending that data, and backpressure stops the relay from
reading it. Only a reply provokes a reset, and a stalled volume sends none.

| Option | Why not |
|---|---|
| One TCP connection for each export | `nbdinfo` would disconnect a running guest, and multi-conn would end |
| TCP keepalive | An orphaned socket acknowledges it |
| A TLS key update as a probe | TLS 1.2 has none, and clients limit their rate |
| Always read ahead | Memory for every backlogged connection, and a larger backlog still hides the end |
| **Read ahead when a new connection starts** | A dead client's backlog is bounded by its send buffer |

The new connection waits until each earlier one has ended, has sent 16 MiB more, or has had no backlog for
500 ms. An earlier connection without a recent backlog answers at once. The rejected options were not
built. `test_dead_client.py` covers a missing lease and a low cap on both transports.

**What remains.** The 500 ms are an assumption about the network. If a slow link delays a dead client's data for longer
while the volume is stalled, its writes can still follow its successor's.

That read-ahead lost data in four ways, and [exclusion has replaced it](bugs/delayed-tcp-write-replaces-successor.md).
