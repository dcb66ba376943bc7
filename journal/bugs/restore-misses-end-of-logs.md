# A restore did not notice that its logs ended early

Found by a model that reviewed the [effect log](audit-log-rotation-revives-token.md). It has no script.

**Symptom.** The control machines were lost, and the copies of their logs were minutes old. The restore succeeded, and
had undone the last revocations, resizes and rollbacks.

**Cause.** A file cannot show what followed its end. The earlier conclusion, that no fix is possible, confused recovering
such a change with noticing it.

**Fix.** Each heartbeat's reply has the revision of the last confirmed effect. The node keeps it in its
`state_directory`, and repeats it. `finish-restore` refuses if a node has a higher one than the backup and the logs.

| Option | Result |
|---|---|
| Compare a store's `reconciled_revision`, or a grant's revision | Every creation and repair raises them, so complete logs would be refused |
| Send the revision of the last line | A controller's checkpoint at its start would make the others' complete logs look short |
| Send a revision before it is durable | Killing a controller during a handover would make its own logs look short |
| Let the node keep the maximum | A node from another cluster would block restores for ever. The controller drops a revision that it has not reached |

**Cost.** About 25 bytes in each heartbeat, and at most one small file write for each heartbeat that follows a change.

## A recent disk image was accepted

**Symptom.** A node started during a restore from an image of the last minute of the logs, or from any image if the backup
lacked its store. If the holder and the other member of a pair were gone too, the volume had old data.

**Cause.** Only the controllers knew a store's generation, and they log it once a minute. The first conclusion was that
such an image equals the disk of a node that stopped at that moment. That is true of the image, but other machines can know
that the node went on.

**Fix.** Each heartbeat's reply has the recorded generations of the node's stores and of those of the next two nodes. The
node keeps them, and returns them while a controller sends none. A restore raises its records to them, and the ordinary
check refuses the image. They are values that the lost database had recorded, so nothing is refused that it would have
accepted.

The image may report first, and overtake those values with the generations that the restored database issues. The record
therefore keeps the generation of its first report, and the comparison uses that one. A restarted store does not serve
before the restore ends, by which time every node has reported.

| Option | Result |
|---|---|
| Compare the members | Already done. A witness knows nothing of a pair's writes, so it cannot expose the only surviving replica |
| Log the generations with each heartbeat | About 240 KB/s for 4,800 stores, by calculation, and a copy of the log is still minutes old |
| Keep only the node's own generations | The image of a virtual machine includes its `state_directory` |
| Issue no generations during a restore | Every store would count as hung |

**Cost.** About 50 bytes for each of those stores in each reply, and one small file write for each heartbeat, at most two a
second. The controller signs the list: the first version let a compromised node have other nodes' stores refused.
An image is still accepted if all three nodes are gone or rolled back, because nothing that survives then knows more.

**Tests.** `RestoreTest.DiskImage*`, `RestoreTest.RecordedGenerations*` and `test_restore_disk_image.py`.

## A change of the last heartbeat interval was not noticed

**Symptom.** The control machines were lost just after a rollback had returned. No node had its revision yet, so a restore
with older logs undid it, and `finish-restore` accepted that.

**Fix.** A rollback, a resize, a revocation, a release, an unassignment and a key rotation return only once the records of
nodes in two failure domains have the revision. Two are needed because a restore tolerates the loss of one. While fewer
have it, a heartbeat's reply asks the node to write its file and to send the same heartbeat again. The controller records
only the revision of that repetition. The records carry it to whichever controller has the request.

Nodes that are down are not awaited. After 2 s the request succeeds anyway, with a warning in the controller's log.

| Option | Result |
|---|---|
| Wait for the next ordinary heartbeat | Adds a whole interval to each request |
| An early heartbeat with a new number | Its stores would count as repeating their reports, or have a few milliseconds of demand |
| Let every node repeat | Doubles the heartbeats of 400 nodes for as long as volumes are attached. About 16 nodes an interval do |
| Answer `unavailable` after the timeout | With a long `heartbeat_interval` or stalled nodes, a committed revocation would never succeed |
| Wait in every request | Each attach and handover would take a part of an interval, although claims and members show those to a restore |

**Cost.** Those requests wait for the second node's next heartbeat: by calculation, half an interval on average with three
nodes, and an eighth with 400. Any change causes a few more heartbeats.

**Tests.** `test_stored_effects.py` and `StoredEffectsTest`.

## What remains, and why

- The other changes do not wait: drains, rates, assignments, attaches and detaches. Their loss costs no data, and gives
  nobody access. The expected failure is `RestoreTest.LogThatLacksAChangeOfTheLastHeartbeatIntervalIsReported`.
- A change that no node can store within 2 s is confirmed nevertheless, because a revocation must work without nodes. So
  is a retry at a controller that has started after the commit.
- Earlier releases logged requests, and no new code changes those files. A rollback's line lacks the members that it
  chose, and a release's line has only a host's name, without the volumes and epochs that it ended.

**Tests.** `test_logs_that_end_before_a_change_are_refused_after_all_nodes_have_restarted`,
`RestoreTest.LogThatEndsBeforeAChangeThatANodeKnowsIsReported`, `NodeKeepsTheLastEffectRevisionOfItsOwnCluster` and
`AuditReplayTest.OnlyAChangeRaisesTheConfirmedRevision`.
