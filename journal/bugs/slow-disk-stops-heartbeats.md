# One disk took its node's healthy shards down

Scripts: `slow_disk_stops_heartbeats`, `nearly_full_disk_stops_heartbeats` and `mounted_partition_stops_sibling_shard`, found by a model that tested
the disks.

| Symptom | Cause | Fix |
|---|---|---|
| With a disk that took 0.3 s a read, or a file system with 21 MiB free, the whole node was down | That store's capacity was 0, for which the controller refuses the heartbeat | A shard reports at least 1 IOPS and 1 byte. Admission then places nothing there |
| A mounted partition, added by mistake, took the shard on another partition of that disk offline | The shards of a disk are calibrated together, and any failure failed the one that asked | It repeats the calibration with its own device alone |

Taking the store offline instead would have rebuilt its members, although a slow or full store may have the last copy and can still be read.

A store of another node or cluster still refuses the whole node. That is deliberate: it usually means a wrong name or a wrong controller.

**Cost.** None. **Tests.** `NodeDaemonTest.VerySlowDiskReportsACapacityOfOne` and
`ShardResourcesTest.FaultOfAnotherShardOnTheDiskDoesNotFailTheCalibration`.
