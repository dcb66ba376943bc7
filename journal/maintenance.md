# Maintenance of a node

**Problem.** A planned stop looked like a failure. Requests waited for a failover, a stop of over ten minutes started a rebuild of the
whole node, and nothing kept an operator from stopping a second node of the same stripe.

## Who tells the holders

| Option | Result |
|---|---|
| The node sets a flag in its replies on SIGTERM | Needs no controller. But an idle holder gets no reply, and the node cannot know whether the other two members are current, so it cannot refuse |
| Drain the node | Copies all its data twice for a restart |
| The grant names a slot to avoid (chosen) | Reaches idle holders, and the controller can refuse. It is only a preference, so it adds no rule to the protocol: the holder makes an ordinary view change, and uses the node again if another member fails |

The check and the change of state are one transaction with the admission record, so two operators cannot each take one node of a stripe.

"Degraded and available" was the first idea for knowing that a holder has left. It is also true when the *other* replica has just failed, and
then the node must not stop. So reports name the excluded slot.

Maintenance has no timeout. One would start a rebuild in the middle of a long repair, which is what it exists to prevent; an alert fires
after an hour instead.

## Measured

`bench/operations maintenance`: the longest request of 8 volumes through NBD in 4 s, in three runs on a busy machine.

| Event | Longest request (ms) |
|---|---|
| None | 2.3, 7.2, 45 |
| The node goes silent | 50, 52, 52 |
| `maintain`, then it goes silent | 2.0, 3.2, 3.9 |
| It is killed, so its connections are reset | 1.0, 1.3, 5.9 |
| It starts, and `activate` | 2.7, 2.8, 3.9 |

The gain in latency exists only for a machine that goes silent. A process that exits was already as cheap as a planned view change, so for
a plain restart the value is the refusal and the suppressed rebuild.
