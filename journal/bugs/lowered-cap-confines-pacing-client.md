# Lowering a cap during a stall confined a client that paces

Script: `lowered_cap_confines_pacing_client`. Found by a model that tested isolation.

**Symptom.** After `keel volume update` lowered the cap of a busy volume while a node was paused, the volume kept only 80% of its caps until its next attach.

**Cause.** The resumed shard read the new capability on one connection, and then measured the backlog of another, sent at the former cap, against the new one.
The holder clears the flags only of pieces that it has not sent.

**Fix.** The shard's next ten usage reports of the volume measure against the former cap. The grace period counts reports and not time, so a stall does not use it up.

**Cost.** A client that ignores a lowered cap is confined about a second later. Each shard still enforces the whole new cap at once.

**Test.** `SchedulerTest.ABacklogIsMeasuredAgainstALoweredCapOnlyAfterSomeReports`.
