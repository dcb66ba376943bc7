# An attached snapshot could not fail over without a controller

Script: snapshot_reader_waits_for_controller. Found by a model that tested availability.

**Symptom.** A snapshot was taken while one replica was in maintenance, so its second copy was on the witness. The volume was
detached and the snapshot attached. The controller and the other replica were then killed, and a read waited for the whole
outage of 45 s.

**Cause.** A reader read from replicas only. Only the volume's holder can sync the witness's copy to the stale replica, and
for a detached volume that is the controller (`has_waiting_reader`).

**Fix.** The reader uses [combined reads](full-stale-replica-blocks-reads.md). Its own two members have no blocks, so each
shard answers from the parent's member in the same store (`ReadSource`), and refuses any block that is newer than the snapshot.
Nothing is stored, and the reader forks as before once the parent's replica has caught up.

**Rejected.**

- The reader starts the parent's sync. It names the source, so a read-only capability could write to the volume.
- The reader syncs into its own replica. That takes unbooked space, and afterwards the replica can no longer fork.
- The controller syncs the replica at the attach. That leaves a window as long as the sync.

**A failed first attempt.** The read still waited, because the last write before the maintenance was in the stale replica's
tail, and the witness had dropped it. The holder told an excluded replica only once a second what is settled. It now tells
one in maintenance with the view change.

A replica that restarts in maintenance after the detach has been told by no holder, and a reader may not settle its parent's
writes. The leader therefore takes the volume's lease once for a few seconds.

That missed a replica that was cut off from the holder until the detach, because the leader does not notice the end of a partition.
A holder therefore reports whether the excluded replica has answered a renewal with the present `delta_base`. If not, the leader takes
the lease in the same way, once that node is up and a snapshot is attached. Taking it at every attach of a snapshot would miss a
partition that outlasts the attach.

**Cost.** A combined read takes two requests, and each shard searches its members for the parent. A listing of changes then
includes trims of blocks that had no data.

**Tests.** `DetachedSnapshotTest` and `ReturnedReplicaTest`.
