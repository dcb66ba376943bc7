# A restore did not notice that its logs ended early

Found by a model that reviewed the [effect log](bug-audit-log-rotation-revives-token.md). It has no script.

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

## What remains, and why

- A change in the last heartbeat interval before the loss has reached no node. If its log is lost too, nothing that
  survives depends on it. Only confirming each change after a node has stored it would close that, and a revocation
  would then need a running node.
- A store's generation rises with each heartbeat, and only the controllers know it. An image from after the last logged
  one is, bit for bit, the disk of a node that stopped at that moment, which must be accepted. Other members' progress
  exposes it wherever one of them is newer. Logging more often narrows the minute, but `latest.backup` already has 5 s.
  The expected failure is `RestoreTest.DiskImageFromAfterTheLastLoggedGenerationIsRefused`.
- Earlier releases logged requests, and no new code changes those files. A rollback's line lacks the members that it
  chose, and a release's line has only a host's name, without the volumes and epochs that it ended.

**Tests.** `test_logs_that_end_before_a_change_are_refused_after_all_nodes_have_restarted`,
`RestoreTest.LogThatEndsBeforeAChangeThatANodeKnowsIsReported`, `NodeKeepsTheLastEffectRevisionOfItsOwnCluster` and
`AuditReplayTest.OnlyAChangeRaisesTheConfirmedRevision`.
