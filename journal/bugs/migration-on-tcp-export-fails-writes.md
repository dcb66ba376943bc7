# After a live migration on one TCP export, the guest's writes failed

Script: `migration_on_tcp_export_fails_writes`. Found by a model that tested the
[exclusion of TCP writers](delayed-tcp-write-replaces-successor.md), which had caused it.

**How it showed.** Two QEMUs shared one TCP export. The destination read sector 0 at its start, the source's guest wrote that block, and after
the migration every write failed.

**Cause.** A first write after a stale read got `EIO`, on purpose, so that a successor could not build on data that a dead client had changed.
The wrong guess was that QEMU reads such data again when it takes over. It never needs that sector again, and does not reconnect after an error.

**Fix.** The agent closes the connection instead. QEMU reconnects and repeats the write; a client that does not reconnect sees the failure.

**Cost.** A successor that reconnects by itself is no longer protected from its stale reads. The agent receives the same requests from a
migration's destination as from a successor that replays a journal, so it cannot refuse only the second. A TCP acknowledgement of the write's
reply would suggest that the writer was alive, but a proxy sends one too.

**Tests.** `test_qemu_takes_over_from_a_writer_that_changed_what_it_had_read` and
`WriterExclusionTest.FirstWriteAfterAStaleReadEndsTheConnectionWithoutAnErrorReply`.
