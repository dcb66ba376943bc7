# Unreadable superblocks hid a failing disk

Script: `unreadable_superblocks_hide_failing_disk`. Found by a model that tested failing disks. It is a remaining case of
[the half unreadable disk](half-unreadable-disk-counts-as-healthy.md).

**Symptom.** Two of every ten blocks stayed unreadable, also after a write, and both superblocks were among them. After 180 s and 17,000 read errors, nothing named or drained the disk.

**Cause.** `DeviceHealth` counted a block only if a superblock was readable. The successful reads of other blocks kept the store from failing.

**Fix.** A read whose probes fail counts too, if another read has succeeded since the previous such failure, or if the probes have failed for 5 s. So a short outage of all reads
counts once. The errors stay temporary, and no block is given up.

**Failed attempt.** With only the first condition, five of eleven runs took 99 s or more. In some, holders had left the shard, so that only the scrubber's rare reads succeeded.
With both, six runs took 11 to 70 s. In some runs the drain takes 35 s or more after the report, and in one earlier run it had not ended after 180 s. The cause of that was not found.

**Cost.** These errors are not tracked by block. With both superblocks unreadable, 256 failed reads of one block over 30 s drain the disk.

**Tests.** `FailingDeviceTest.UnreadableSuperblocksDoNotHideTheErrors`, `FailedProbesCountBetweenRareSuccessfulReads` and `OutageOfAllReadsIsNotReported`.
