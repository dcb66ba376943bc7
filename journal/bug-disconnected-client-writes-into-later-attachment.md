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

The agent does not know a client outside its PID namespace, or one that was between connections at the detach. After a
rollback only the lease shows that the socket is the same, so a forced attach fences the holder before it is refused.

## Tests

`test_former_clients.py`.
