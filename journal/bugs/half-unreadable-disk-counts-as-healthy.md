# A disk that could not read half of its blocks counted as healthy

Script: `half_unreadable_disk_counts_as_healthy`. Found by a model that tested disk faults. 37dcc9b has it too.

**Symptom.** Reads failed in every second zone of 8 MiB. In 90 s about 4,500 blocks were repaired onto the same disk. The cluster was then healthy, the
maintenance of the other replica's node was accepted, and reads waited.

**Cause.** A device failed only if its superblocks were unreadable too. Nothing counted unreadable blocks, and a repair is complete once it is written.

**Fix.** `DeviceHealth` calls a device failing once 256 blocks have become unreadable, and new ones have appeared for 30 s. The heartbeat reports that in the
optional field `has_failing_device`. The controller replaces the store's members as in a drain, places none there, lists it as a problem, and refuses a
maintenance that depends on it.

| Rejected without a trial | Reason |
|---|---|
| Fail the store | Its readable half may be the last copy |
| Report a slow device | The rebalancer may be off, and moves no stripe that has corrupt blocks. The cluster would stay healthy |
| Read each repaired block back | A failure would only repeat the repair on the same disk |

**Cost.** The mark stays until the store is opened again, because a drained disk has no reads that could show its recovery. So a partial outage of over 30 s
drains a sound disk until its node restarts. A restart also clears the mark of a bad disk, until reads or the scrubber have met enough errors again.

**Tests.** `FailingDeviceTest`, `DeviceHealthTest`, and `MaintenanceTest.FailingDeviceIsReportedAndDrainedAndCountsAsNoCopy`.

The detector was later broken in seven ways. `FailingDeviceTest` failed for four: no call, counting repeated errors of one block, no minimum count, and no minimum time.
It passed without the reset after 300 s, without the bound on one gap, and with a report that a later error clears. `DeviceHealthTest` was added, and fails for those three.
