# The simulator waited for an idle standby after a restore without logs

Found by the simulator, in seeds 8216268 and 8352469 at commit a7d3d78b. The bug was in its progress check; the product is unchanged.

**Symptom.** A migration ends while its destination has the lease. The destination is released and loses power, and the control plane
is restored without logs. A repair reports every stripe as clean, but the check for a clean volume with empty witnesses never passes.

**Cause.** The restore loses the release and the destination's name, so the volume is attached to `unknown-after-restore`, and the source stays
in standby. That is the documented behavior: the source takes the lease at its next request, or when the operator releases the unknown holder.
The simulator did neither. It repeated the release under the lost name, sent no request, and required that the source be attached.

**Wrong guess.** The trace's `epoch 1: detach` was first read as a detach of the standby that never finished. It is the destination's,
because a destination's session is traced with its source's epoch.

**Fix.** The check sends a read to an idle standby of an unknown holder. Its conditions are unchanged, so that standby must still take over and report
clean stripes.

**Rejected, without a run.** Accepting a session in standby would hide a standby that never gets the lease. A release of `unknown-after-restore`
would also fence the live holders of other volumes that have not reported yet.

**Cost.** None in the product.

**Tests.** `LostReleaseTest.RedundancyCheckResumesAnIdleSource` failed with the seeds' message. The suite's other two tests passed before the fix.
They show that the source's next write completes within 8 s, and that the release gives an idle source the lease.
