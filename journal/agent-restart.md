# Restarting the agent without taking back a volume that has moved

**Problem.** A restarted agent must serve the same URIs with no error to a reconnecting client, and
must never displace a later holder. These options were compared by reasoning and tests, not timed.

| Question | Chosen | Rejected |
|---|---|---|
| Address | One socket for each volume, named by its identifier | One socket with export names lets every tenant open every volume, and needs a hand-over of connections between cores. A name in the path does not fit in 107 bytes, and leads a reconnecting client to a recreated volume. |
| Lease at SIGTERM | Kept | A release would let another host attach without force in the middle of an upgrade. The cost is the read lease's 2 s before the first write. |
| Requests at SIGTERM | Connections close without replies | An error reply such as `ESHUTDOWN` completes the request, so a client may report it instead of sending it again. |
| Lease at the start | A new epoch, conditional on the recorded one | Reusing the old lease would reuse its sequences, and would put the volume's key on the host's disk. |
| Controllers down at the start | Listen at once with the recorded size; requests wait | Refusing connections spends the client's reconnect timeout. |

**The recorded epoch is not enough.** The agent can crash after a controller has granted the next
epoch and before it has saved it. Its own lease then looks like another holder's, and the volume
would come back fenced. So the holder's name contains a random identity from the state directory.
After a conflict the agent reads the volume, and if the holder is itself, repeats the attach on the
condition of that epoch. The same rule recovers a first attach that was never recorded, and a detach
whose release was lost. It also holds if a controller takes the lease for a repair in that window.

**A repeated attach asks the controller.** An idle holder learns of a takeover only with its next
report, so for about a second its own state would answer `attach --force` with a dead export.

## Keeping the clients connected

**Problem.** The agent was back after 264 ms, but QEMU 7.2 reconnects a vhost-user device after whole seconds. Its NBD client
tries at once, is refused, and then waits for 1 s. The unit's `RestartSec` added another second.

| Option | Verdict |
|---|---|
| The old agent hands its descriptors to the new one | Covers no crash, and needs both to run at once, which the state directory's lock forbids |
| A child process that holds them | systemd ends it with the service |
| Every descriptor in systemd's store | Up to 524 for a guest, and each change would be a blocking message from a polling core to PID 1. Their names must fit in one environment variable of 128 KiB |
| **One descriptor for each volume in systemd's store** | For NBD the listener, so QEMU's first attempt waits in the backlog. For vhost-user, a socket whose unread packets carry the connection and all other descriptors |

The saved state is the front end's own latest setup messages, which the next agent handles again. So there is no second
description of a device. The core empties the socket before it reads a message, and fills it 10 ms after the last one. A
crash in between closes the connection, because only the packets held it, and QEMU reconnects as before. No state can be stale.

The price: while the agent fails to start again and again, QEMU blocks in its next control message instead of seeing
a disconnection. `systemctl stop` closes the stored descriptors.

`bench/migration` kills the agent, waits for the unit's 100 ms, and starts it. In five restarts each, a write paused for 199 to
201 ms through vhost-user and at most 205 ms through QEMU's NBD client.
