# A snapshot lacked a dead client's writes

Script: `snapshot_misses_dead_client_writes`. Admitted in the journal, and shown by a model that tested snapshots.

**How it showed.** A client was killed with 8 MiB of writes waiting for its cap. A later snapshot had 870 of its blocks, and the
volume ended with 2,048, although no client was left.

**Cause.** The snapshot's markers went directly to the stripes, and passed the writes in the pipeline.

**Fix.** The markers wait until the writes and trims that were accepted before the request have completed. Later writes do not
pause, and do not extend the wait. At the start of a lease the markers still go first, because a previous holder may have begun
that snapshot.

Cancelling a dead client's requests was rejected. A connection that waits for memory is not read, so its end is noticed only at
the next reply, and each front end would need its own cancellation.

**Cost.** A snapshot takes longer by the latency of the writes in flight: about a second for a volume with a backlog at its cap.
The wait ends after 10 s, so that the snapshot does not fail. Only a backlog beyond that still follows the snapshot, such as one
write of 32 MiB under a cap of 1 MiB/s.

**Tests.** `SnapshotOrderTest`.

## A bug of the fix

`snapshot_has_writes_beyond_its_size`, found by a model that tested this change. If the volume grew while the markers
waited, a write beyond the snapshot's size preceded them. The snapshot then lacked it but had later ones, and a grown
clone read it instead of zeros. A resize now ends the markers' wait; the snapshot is still crash-consistent. The first
attempt kept the old size until the markers were queued, but then a confirmed resize was invisible for up to 10 s.

## The limit of 10 s

With a longer backlog, or a resize during the wait, the snapshot still silently lacked writes. The markers now wait without a limit, and the
command fails when the controller gives the snapshot up after 30 s. A resize is visible at once, but writes beyond the earlier size get `busy`
until the markers are queued. `SnapshotOrderTest` shows all three. At the start of a lease the markers must still go first, so a snapshot that
a repair or a handover interrupts is only crash-consistent.
