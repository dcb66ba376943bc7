# A guest missed a resize during its pause

Script: `resize_during_queue_stop`. Found by a model that tested the connectors.

**How it showed.** A volume grew while QEMU waited for a queue to stop. The guest kept the old capacity after `cont`, and after a reset.

**Cause.** The agent announced each size once. QEMU reads the announcement only after the stop, and ignores it for a stopped device.

**Fix.** Each start of the device announces the size again, until the front end has read it. Withholding the announcement during a stop would not do, because
the agent learns of the stop after QEMU has begun it. It has no cost.

**Test.** `SessionTest.GrowthIsAnnouncedAtEachStartUntilTheFrontEndHasReadIt`.
