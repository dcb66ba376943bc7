# A dead TCP client's writes replaced its successor's

Scripts: `delayed_tcp_write_replaces_successor`, `short_tcp_delay_skips_backlog_wait`, `silent_tcp_client_backlog_replaces_successor`,
`waiting_tcp_client_write_replaces_successor`, `tcp_connection_dropped_during_stall` and `tcp_read_ahead_exceeds_memory_limit`. Found by
models that tested NBD over TCP.

**How it showed.** A TCP client died, its successor wrote the same blocks, and the dead client's data replaced up to all of them. It took a
delay of 20 ms, a crashed host, or a third connection.

**Cause.** The relay guessed whether earlier clients were alive, from 500 ms of silence or 16 MiB of further data. Silence is also what a
dead host looks like. The guess had bugs of its own: its read-ahead took 25 MiB a connection, and during a stall it dropped new
connections after 30 s.

**Fix.** The read-ahead is deleted. The gateway marks its connections with a private option, and `WriterExclusion` lets one of them write.
The order of writes no longer depends on time.

| Rule | Closes the case of a successor that |
|---|---|
| A TCP connection's first write excludes earlier TCP connections | Opens a new TCP connection |
| It also excludes later ones that have finished their handshake | Had connected first, but not written |
| Every write on the Unix socket excludes all of them, since a hangup is visible there | Uses the Unix socket, however early it connected |
| A first write closes its connection if a TCP connection has changed what was read before it | Reads, such as a file system's journal, and then writes |

**Rejected.** Only the third was built:

| Option | Why not |
|---|---|
| Every TCP write excludes | The dead client's backlog would exclude each new successor, and a live writer could never be replaced |
| A read excludes, or holds back overlapping writes | `nbdinfo` or a backup would disconnect or stall a running guest |
| `EIO` for a write after a stale read | It [broke live migrations](migration-on-tcp-export-fails-writes.md) |
| Forget stale reads at the writer's `NBD_CMD_DISC` | The relay can see the end of the stream first, so the result would depend on timing |
| A longer timeout, keepalive or a probe | A proxy answers them |

**Cost.** Writable volumes have no multi-conn over TCP, and a TCP writer cannot share a volume with another writer. If a dead client's very
first write arrives between its successor's handshake and first write, the successor must reconnect. A connection remembers 1,024 read ranges
exactly and the rest as one, so after more reads a first write can close it needlessly.

## The remaining two cases, and a fix that was first undone

A successor that only reads can see the dead client's writes arrive, and one that reconnects by itself keeps its stale view. And if A has
written, B connects, and then B's first write arrives, the agent receives the same bytes whether A or B is the dead one. It serves B, as every
failover needs, so it cannot protect A.

The agent need not decide which one is dead. It can close the connection, since a live client reconnects, and only a handshake shows that a
client is alive. A patch replaced the fourth rule with two, and passed both expected failures:

| A TCP write closes its connection if | Closes the case of a successor that |
|---|---|
| Another connection, even a closed one, has read its range since its handshake. This is checked at the submission | Reads. Any delayed write that still runs precedes the successor's first read of its range, so no view is stale |
| A later TCP connection is open, after waiting 1 s for it to close | Wrote on an earlier connection: its write is acknowledged only on a new one, which excludes the dead client |

It was undone, because NBD does not tell a reader from a successor. A backup, or `nbdinfo` reading the first block, then disconnected a running
guest, whose writes fail without `reconnect-delay`. `tcp_connection_dropped_during_stall` failed for that reason. That takes no fault, whereas
the open cases take a death, a delay and a successor that was started without a forced detach.

| Rejected | Why |
|---|---|
| A later handshake excludes at once | Every `nbdinfo` would disconnect the guest, and earlier readers would stay unprotected |
| A reader excludes only connections that have not written yet | A backup would disconnect a guest that is booting, or that only reads so far. It also misses the usual dead client, which has written |
| A later connection's first write closes it while an earlier writer is active | To the agent, a dead client's backlog is such a writer. Each successor would be closed, and would meet the same rule after reconnecting |
| The earlier writer wins | A dead client's backlog would close its successor in most failovers |
| A TLS key update as a probe, which no proxy can answer | Not built: a client need answer only before its next data, and may be waiting for the reply |

## The key tells a reader from a successor

The patch is now in place. What NBD cannot say, the address does: each attachment has a second socket, and over TCP a second key, whose
connections cannot write and count in no rule.

| Option | Result |
|---|---|
| A second export name on the same socket | Rejected: a backup would still hold the right to write, and would count as a former client that blocks the next attach |
| A second socket and key | Chosen. The gateway only selects the socket, so it needs no new option, and a client cannot raise its own rights |

Read-only connections have their own limit of 128, because a leaking backup job could otherwise keep the writer from reconnecting. The service
manager does not keep the second socket, so a restart refuses new readers for a moment.

**Cost.** One more descriptor for each NBD attachment. An export without a writable TCP connection does no further work for a request. A
reader that stays on the writable URI disconnects a TCP writer, which is an upgrade step. A live migration on one TCP export pauses the
source's first write after the destination's connection for 1 s. A reader on the read-only URI can still see a dead writer's last writes arrive.

## Two cases that these rules missed

Found by a model that tested the change on a development cluster. 192 random orders of readers, writers and a dead client on one agent gave no wrong block.

**The successor is on the other host of a live migration.** The rules saw only the connections of one export. The dead client's write reached the export in standby,
fetched the lease, and replaced a write that the other host had acknowledged. Now a TCP connection closes at a write if the export has left standby since its handshake.

| Option | Result |
|---|---|
| Close the TCP writers when the export enters standby | Rejected: it misses a client that connects in standby, such as the destination of a cancelled migration |
| Close a TCP connection at any write in standby | Rejected: nothing would fetch the lease, so a live client would reconnect for ever |
| Let the write fetch the lease, and close its connection before the submission | Chosen. The next handshake follows the other host's last request |

It costs a TCP writer one reconnection each time the lease returns, and one virtual call for each write. The count is not recorded, so a restarted agent
misses a standby that ends before it gets its lease.

**An excluded connection had a deferred write.** While the volume was busy, the successor's read and then the dead client's write waited for submission. A later
connection excluded the next write, which removed the dead client from the candidates. So the read was not recorded for it, and the deferred write followed that read.
An excluded connection now stays a candidate until it is destroyed.

**Tests.** `WriterExclusionTest`, `test_nbd_tls.py` and `test_dead_tcp_client.py`. `test_tcp_stall.py` covers the last
two scripts.
