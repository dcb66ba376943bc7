# A snapshot rotation without heartbeats stopped a volume

Script: `snapshot_rotation_hangs_volume_without_heartbeats`. Found by a model that tested replication.

**Symptom.** The nodes could not reach a controller, but the agent could. After 512 snapshots had been created and deleted,
the next one stopped all I/O of the volume until the partition ended.

**Cause.** Members learn of deletions only through heartbeats, and refuse a marker at 512 snapshots. The marker already had a
sequence, so each view change staged it again and failed.

**Fix.** After a volume's 384th snapshot, and after every 128th from then on, the controller refuses the next one while two
members of a stripe are down. A member that was up at the last such check has about 384 snapshots at most. The rule needs no
stored state.

**Rejected.** A holder that drops the marker and continues to write: the next holder would complete that snapshot with
later writes on some stripes only. Refusing every snapshot while two members are down: a short partition need not stop them.

**Cost.** If a partition begins just before such a check, snapshots are refused for its whole duration, although the
members have room.

**What remains.** One member that alone misses hundreds of deletions still refuses markers. The other two then form the pair.

**Test.** `SnapshotTest.RotationStopsUntilTheMembersReceiveItsDeletions`.
