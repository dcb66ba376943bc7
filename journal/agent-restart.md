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
whose release was lost. One case stays conservative: if a controller takes the lease for a repair
in that window, the volume comes back fenced.

**A repeated attach asks the controller.** An idle holder learns of a takeover only with its next
report, so for about a second its own state would answer `attach --force` with a dead export.
