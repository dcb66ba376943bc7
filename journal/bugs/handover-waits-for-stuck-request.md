# A stuck request made a handover block the guest

Found by models that read the code of migration. Both cases were then reproduced on simulated time.

| Trigger | Result |
|---|---|
| The holder has a request that cannot complete, and the standby asks for the lease | The holder refused all requests, also for healthy stripes and after the standby's client had gone |
| The destination has the lease and a request in flight, and loses its shards but not its controllers | The source waited until the destination was detached |

**Cause.** A holder hands over only when it is idle, and refused new requests without a time limit in order to get there. The leader took the lease back
only from a destination that no longer reported.

**Fix.** A holder refuses nothing while its oldest request has waited over 3 s for others than its own caps. Clearing the standby's flag when its client
ends would not have helped a standby whose client stays.

The leader fences a destination that for 4 s reports a stripe as unavailable, if the source waits and all three members keep sending heartbeats. The
shards' `holder_silences` do not serve as evidence here: each report of the destination ends the query for them. With 6 s instead of 4, the source would
miss its 8 s, because the destination first has to notice the loss.

If one of the stripe's nodes is down too, "unavailable" does not tell the destination's fault from the stripe's, and the source first kept waiting.
A holder now also reports that it reaches no member at all, and asks the idle witness once both replicas are silent. Two members with heartbeats then
suffice. Only a fault of the destination, or of two nodes' links at once, explains that.

**Rejected.** Fencing a destination that reaches one member while another is down: the third's link may have failed, and the source could not continue either.

**Tests.** `HandoverTest.RequestThatCannotCompleteDoesNotBlockOtherStripes` and `PartitionedDestinationTest`.
