# A disconnected client wrote into a later attachment

Script: `disconnected_client_writes_into_later_attachment`. Found by a model that tested the clients.

## How it showed

`keel volume detach --force` disconnected a QEMU client with `reconnect-delay`. Another host attached, wrote and detached. When
the first host attached again, the old client reconnected, and its waiting write replaced the other host's. A fenced client did
the same when its export was attached again.

## Cause

To a client, the end of an attachment looks like a restart of the agent, and the next attachment has the same socket.

## Fix

The agent cannot know whether the operator means the old client to continue, so it refuses the attach and names the process.
A forced detach records the connected processes in the state directory; a fenced export still has its own. The refusal ends
with the process, or with `--allow-reconnect`. A client that runs the attach itself is exempt. Snapshots are read-only, and
are not checked.

| Rejected | Reason |
|---|---|
| A new path for each attachment | The path never changes, and guests' definitions contain it |
| An export name for each attachment | vhost-user-blk has none, and the manual's NBD commands use the empty one |
| Keeping the old connections open, and failing their requests | A detach must close them, and a restart of the agent would do so anyway |
| Watching for attempts to reconnect | An idle NBD client makes none |
| Letting `--force` override the refusal | A failover script always passes it, and that is when an old guest is most likely to be running |

## Cost and limits

Attaching a fenced export again, so that its guest continues, now needs the flag. The fault tests pass it, because their
recorder outlives attachments.

After a rollback only the lease shows that the socket is the same, so a forced attach fences the holder before it is refused.

## Clients that the agent did not see

| Client | Now |
|---|---|
| Outside the agent's PID namespace | It has the process ID 0, and counts as running until a reboot or `--allow-reconnect` |
| Of another user, which the service's `ProtectProc=invisible` hides | Found by reading: the packaged agent thus missed every such QEMU. It now tests the ID with signal 0, so a reused ID can cause a needless refusal. No test runs under that setting |
| Not yet reconnected after the agent's restart | The agent records each process before it answers it. A scan removes those that have disconnected: four times a second, less often if it takes over 2.5 ms of CPU time, and at the stop. The next agent counts the rest until they reconnect or end |

A model that tested this found scans 12 s apart (`client_scan_waits_for_controller`): their thread also asked a hung controller for the sizes of
standbys, and their period grew with the time of an fsync. The sizes have their own thread now, and the period depends on CPU time.
`test_clients_are_recorded_while_a_standby_waits_for_a_controller` shows the first.

At first only the scan recorded clients, so one that connected between the last scan and a crash stayed unknown. Saving the list before each handshake
was rejected, because every connection would wait for two fsyncs. But the record need not survive a reboot, which ends the client too. So each client is now
an empty file without an fsync, and `RecordingListener` holds a new connection until another thread has created it. That costs a connection two thread wake-ups,
a read of `/proc` and a file's creation. A store into a mapped file would need no thread, but its page fault can block the core.

If the creation fails, or takes over 2 s, the agent serves the client anyway, and each scan tries again. Otherwise a full or hung state directory would stop every
guest that connects. After a failure the file is [created elsewhere](refused-records-are-lost-at-a-crash.md). After a hang and a crash, the client is unknown.

## Tests

`test_former_clients.py`, `ClientProcessTest` and `RecordingListenerTest`.
