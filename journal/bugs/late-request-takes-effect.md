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

**What remained.** If a proxy closes the connection early, the client repeats the request at once, and the first attempt can still run until its 3 s have passed. Waiting for that would
delay every failover from a crashed controller. A controller that pauses between a plan and its commit also still commits if no written record has changed, although
the repetition may have been refused because of another record, such as a maintenance after another node's failure.

**Failed attempt at the pause before the commit.** The commits that write the admission record, such as a maintenance, also required the planned revision of the key `head`, which
every transaction writes. That passed the test, but then any heartbeat or report makes such a commit fail. With three controllers and only three nodes that sent heartbeats
without a pause, ten changes of a node's state took 1.2 to 1.9 s instead of 0.2 to 0.3 s (three runs each, on a loaded machine). None failed, but a large cluster commits all the time, so
a slow plan might never commit, and the other routes were still open. It was undone. A further check of the deadline only moves the window. Not built: a refusal of a repetition
could write a fence key on which every commit with a deadline depends. That needs a new record, conditions without a write in the batches, and a limit on tenants that would void others' commits.

## Second fix: tombstones

Only repetitions pay. Each attempt carries its command's random identifier and its number. A repetition first commits a tombstone, and plans only after that. Each commit
of an attempt has one more condition: its command's tombstone key still has the revision that the plan saw.

A held commit has no time bound, so a tombstone cannot expire, and yet their number must be bounded.

| Option | Result |
|---|---|
| One record for each tenant, with a list of tombstones | Rejected: every repetition would fail all of that tenant's commits in flight, and their batches. After a controller's crash that is the failed attempt above again |
| A key for each command, a count, and a fence key that an eviction raises | Rejected: two conditions for each commit, and a transaction that evicts |
| 1,024 keys for each tenant, selected by a hash of the identifier | Chosen. A new tombstone evicts the key's previous one, and the key's own revision is the fence |

An attempt that finds its own command in the key compares the numbers. If it finds another, it ends if the key's revision is above that of the controller's cache before the status
100: the client repeats only after that status, so an evicted tombstone of its own would be later too. Two concurrent commands on one key, with a chance of 1 in 1,024 for each pair,
cost a further repetition. The keys are never deleted, because a key that is absent again would satisfy an old condition.

A wrong guess was that every commit needs the condition. With it, a batch of 120 creations exceeds etcd's 128 comparisons. But a creation requires the admission record's revision, and
its repetition claims that record before it plans, so creations only check the tombstone in their plan.

An attempt that never sent its body, as after a refused connection, does not count. If no attempt gets an answer, the error says that the outcome is unknown.

**Cost.** The median of 300 updates of a volume's weight, alternating on one connection to a development cluster on a loaded machine, in three runs:

| Without the header | First attempt | Repetition |
|---|---|---|
| 15.2, 12.8, 12.6 ms | 13.5, 13.8, 12.0 ms | 20.0, 20.0, 19.6 ms |

A batch of attaches now holds 63 in place of 100, since conditions count towards etcd's limit. A tenant's tombstones take at most 1,024 keys of about 100 bytes.

**Tests.** `RequestDeadlineTest`, `AttemptsTest`, `test_late_request_changes_nothing`, and `LateCommitTest`, in which a proxy before etcd holds a transaction until another controller has
refused the same request. The expected failure `AttemptWhoseConnectionIsClosedHasExpiredBeforeTheResult` required the client to wait for the first attempt's timeout. It is replaced by
`AttemptWhoseConnectionIsClosedIsRepeatedUnderTheNextNumber` and `AttemptThatArrivesAfterTheRefusalOfItsRepetitionChangesNothing`, which keep the fault and check the promise itself.
