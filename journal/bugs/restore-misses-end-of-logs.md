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

## The other changes, and those that no node stored

**Symptom.** Drains, rates, assignments, attaches and detaches waited for no node. Any change was confirmed after 2 s without nodes. A
restore with older copies of the logs undid them unnoticed.

**Cause.** The restore took the absence of evidence of a later change for proof that there was none. More waiting only narrows that.

**Fix.** It now needs proof. A controller confirms a change only once its own effect log has it, so the originals of all controllers
together have every confirmed change. The effect log lists the controllers. After a restore, each reads its own files and records where
they end. `finish-restore` refuses, and names the controller, while one has not done so or knows of a later change. Its disk may be
gone, and then nothing can know: the operator must accept that.

| Option | Result |
|---|---|
| Let every change wait for two nodes, with a long poll that makes it fast | Adds a node's fsync and an etcd commit to each attach. Without two nodes it must either confirm anyway or fail, and a salvage or a revocation must work then |
| End the log with a line when the controller stops | A killed controller writes none, and the line of an earlier stop looks the same in an old copy |
| Log a line each second, and let nodes keep its revision | Narrows the window to a second, but does not close it. It costs an fsync a second on each controller |
| Count a checkpoint as a change in the controller's own log | Any restart after the copy would be refused, although nothing had changed |
| Delete the nodes' revision and the waits, as a source of truth that is now redundant | It is not. A control machine that starts from an image vouches for old logs, and so does one whose disk failed to write them |

Logs of earlier releases have no revisions, so a controller reports the time of its last request, and the restore must have read a file that
ends there. That also exposes a missing controller's log. Two requests cannot be replayed from such logs, and are now refused by name:

- A release's line has only the host. The replay follows the attach lines, and reports each volume that the host had, unless a later
  unassignment keeps the host out anyway.
- A rollback's line lacks the members that it chose. `finish-restore` reports it if no node has those of a stripe.

**Cost.** No request waits longer. During a restore, each controller reads its logs once: from its start to the end of `finish-restore` took
1.7 s with a short effect log, and 4.5 s with one of 100 MiB. After the loss of a control machine's disk, `finish-restore` always needs
`--allow-incomplete-logs`, even if nothing has changed since the copy.

**What remains.** Old logs in a controller's own directory, together with a change that no node has stored, are indistinguishable from a
cluster that never made it. And if the backup and the logs of an earlier release do not list the controllers, one that never starts is
not missed.

**Tests.** `test_logs_that_end_before_a_change_are_refused_after_all_nodes_have_restarted`,
`RestoreTest.LogThatEndsBeforeAChangeThatANodeKnowsIsReported`, `NodeKeepsTheLastEffectRevisionOfItsOwnCluster` and
`AuditReplayTest.OnlyAChangeRaisesTheConfirmedRevision` cover the nodes' revision. `test_restore_log_end.py`,
`RestoreTest.LogThatLacksAChangeOfTheLastHeartbeatIntervalIsReported`, `RequestLogsOfUnlisted*`, `RollbackFromARequestLog*` and
`AuditReplayTest.ReleaseRequest*` cover this section.
