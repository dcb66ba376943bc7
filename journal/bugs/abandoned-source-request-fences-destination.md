# An abandoned request on the source fences the destination

Found by the simulator, with seeds 9737548 and 10020279 ("wrong fencing: no other client has attached") and 9934543 ("unexpected error:
fenced"). They are 3 of 400,000 seeds. A later run added 10498698, 10567457 and 10677482 ("unexpected error: fenced"), in each of which a
debugger showed that `plan_return_to_source` ends the attachment. The bug is open, the checker is unchanged, and these seeds still fail.

**Symptom.** The destination of a live migration has the lease. The source gets a request, whose client ends before the handover, and the
application continues on the destination. The controller then fences the destination, so the application's requests fail. No
acknowledged write is lost.

| Seed | Why the controller did not hear the destination | From the request's end to the fence |
|---|---|---|
| 10020279 | It was cut off from the controller, and idle after one write | 9.5 s |
| 9934543 | It was cut off from the controller before it learned of its lease, so it sent the shards nothing | 5.0 s |
| 9737548 | With 20% loss, none of its reports arrived for 7.7 s. It wrote 1 s before the fence, but `heartbeat_interval` was 5 s | 1.0 s |
| 10498698 | Its host, which was also the source's, was cut off from everything for 30 s, from 0.5 s after the request | 8.1 s |
| 10677482 | Its host, which was also the source's, could send nothing for 30 s, from 0.6 s after the request | 3.4 s |
| 10567457 | It had stopped its lease for the handover, so it sent the shards nothing, and a partition kept that report from the controller | 3.1 s |

[The promise check](../promise-check.md#runs) has once seen a fence like the last on real processes, with an overloaded control plane in place of the partition.

**Cause.** A source with a request fences a destination that is silent for 6 s, [by design](hung-controller-fences-destination.md).
But nothing withdraws the request. A standby refuses it with `kBusy` and sets `has_refused_request_`, which stays set until after its
takeover. The controller never clears the standby's `has_requests` either. An idle destination can be silent although it reaches every shard.

**Why there is no fix.** None was tried. The client would have to withdraw a request that is no longer repeated, and the controller would have
to order the standby's reports, so that a delayed withdrawal cancels no later request. A mistake there hangs a source whose destination has failed,
which is the more common case. A withdrawal can also arrive too late, as it might in seed 9737548, so the checker would need a bound for that.

Allowing every fence by a source in the checker was rejected, because it would hide this bug.

**Test.** The expected failure `MigrationTest.AbandonedRequestOfTheSourceDoesNotFenceAnIdleDestination`.
