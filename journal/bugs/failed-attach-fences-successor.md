# A failed forced attach fenced its successor

Scripts: `failed_attach_fences_successor` and `late_attach_fences_new_record`. Found by models that tested the connectors.

**How it showed.** A forced attach failed during a partition of 14 s from the controller. Another attach succeeded afterwards, and was fenced 13 s later.

**Cause.** The client closed its timed-out connection normally, so the kernel kept retransmitting the request. A forced attach had no condition.

**Fix.** A connection whose request has failed is reset, which covers every kind of request in a partition. A paused controller or a proxy can still hold
a request, so a forced attach also reads the volume's epoch first, and sends it as `attach_epoch_max`. If another attach comes in between, the client repeats both.

At first the condition was only the epoch, which restarts in a volume that is created again, and which a detached snapshot lacks. The request now also has the
volume's identifier, and is not forced if there was no record.

Making the controller drop the requests of reset connections was rejected: an overloaded one would drop heartbeats, and count live nodes as down.

**Cost.** A forced attach makes one more call.

**What remains.** An attach that commits just before its call times out leaves a lease that needs `--force`. [A deadline](late-request-takes-effect.md) now stops later ones.

**Tests.** `ClientConnectionTest.RequestThatHasTimedOutIsNotDeliveredLater`, `LeasesTest.DelayedForcedAttachFencesNoLaterHolder` and `ForcedAttachTest`.
