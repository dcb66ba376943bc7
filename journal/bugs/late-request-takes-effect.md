# An abandoned attempt took effect after its command had returned

Script: `late_request_takes_effect`. Found by a model that tested the operator's tools.

**How it showed.** One controller was paused during a command, so the CLI got its result from another. When the first continued, it executed the abandoned attempt. A
rollback or a deletion that had been refused discarded later writes, a release fenced the host's next attachment, and a node's state changed back.

**Cause.** A request had no deadline that a controller could check: one that waits in a socket's buffer looks new. A refusal records no `request_id`.

**Fix.** The client sends each change with `Expect: 100-continue` and its timeout in `Keel-Timeout-Ms`, and sends the body only after the status 100. A controller that pauses
before that status never gets a whole request. Otherwise it has read its own clock before the client's timeout started, so its deadline passes before the client gives up. It
checks the deadline before the route, and with each plan that writes. A pause between the plan and its commit meets the condition on the record's revision. No clocks are
compared, no state is kept, and a request is refused only when its client is within one round trip of its timeout. Requests without the header are served as before.

Rejected:
- A deadline by the wall clock refuses every request of a client whose clock is behind.
- A condition on the revision that the client last read fails whenever a report changes the record, and a restore changes revisions.
- `attach_epoch_max` for the rollback, the deletion and the release needs a condition for each route, and the release has many volumes.
- A deadline from the connection's previous response saves the round trip, but a proxy that pools connections or a slow handshake would make it expire early.

**Cost.** One more round trip for each change other than a report or a detach. The audit line of a `DELETE` from `keel` has the body `{}`.

**What remains.** If a proxy closes the connection early, the client repeats the request at once, and the first attempt can still run until its 3 s have passed. Waiting for that would
delay every failover from a crashed controller. A controller that pauses between a plan and its commit also still commits if no written record has changed, although
the repetition may have been refused because of another record, such as a maintenance after another node's failure.

**Failed attempt at the pause before the commit.** The commits that write the admission record, such as a maintenance, also required the planned revision of the key `head`, which
every transaction writes. That passed the test, but then any heartbeat or report makes such a commit fail. With three controllers and only three nodes that sent heartbeats
without a pause, ten changes of a node's state took 1.2 to 1.9 s instead of 0.2 to 0.3 s (three runs each, on a loaded machine). None failed, but a large cluster commits all the time, so
a slow plan might never commit, and the other routes were still open. It was undone. A further check of the deadline only moves the window. Not built: a refusal of a repetition
could write a fence key on which every commit with a deadline depends. That needs a new record, conditions without a write in the batches, and a limit on tenants that would void others' commits.

**Tests.** `RequestDeadlineTest` and `test_late_request_changes_nothing`. `RequestDeadlineTest.AttemptWhoseConnectionIsClosedHasExpiredBeforeTheResult` is expected to fail.
So is `LateCommitTest.AbandonedAttemptFailsAfterItsRepetitionWasRefused`, in which a proxy before etcd holds a maintenance's transaction until another controller has refused the same request.
