# A failed forced attach fenced its successor

Script: `failed_attach_fences_successor`. Found by a model that tested the connectors.

**How it showed.** A forced attach failed during a partition of 14 s from the controller. Another attach succeeded afterwards, and was fenced 13 s later.

**Cause.** The client closed its timed-out connection normally, so the kernel kept retransmitting the request. A forced attach had no condition.

**Fix.** A connection whose request has failed is reset, which covers every kind of request in a partition. A paused controller or a proxy can still hold
a request, so a forced attach also reads the volume's epoch first, and sends it as `attach_epoch_max`. If another attach comes in between, the client repeats both.

Making the controller drop the requests of reset connections was rejected: an overloaded one would drop heartbeats, and count live nodes as down.

**Cost.** A forced attach makes one more call.

**What remains.** A request that a paused controller holds can take effect after its call has failed. An attach then leaves a lease that needs `--force`. The condition
does not compare the volume's identifier, unless the caller gives that too, as the agent does.

**Tests.** `ClientConnectionTest.RequestThatHasTimedOutIsNotDeliveredLater`, `LeasesTest.DelayedForcedAttachFencesNoLaterHolder` and `ForcedAttachTest`.
