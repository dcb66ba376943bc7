# An attached snapshot kept the caps from its attach

Script: snapshot_export_ignores_lowered_cap. Found by a model that tested the system.

After `keel volume update --limit-iops 200`, the export of one of the volume's snapshots still served 4,672 IOPS. An
attached snapshot is a record of its own, which copied the volume's rates once.

An update now brings those records up to date before it answers, in further transactions, because a volume may have more
of them than fit one. `--wait` still waits for the volume's own holder only.

The test is `SnapshotTest.AttachedSnapshotFollowsTheCapsOfItsVolume`.
