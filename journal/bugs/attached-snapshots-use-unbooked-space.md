# Attached snapshots used space that admission had sold

Script: `attached_snapshots_use_unbooked_space`, found by a model that tested full stores.

With fully booked stores, a node down and 40 attached snapshots, the write at 347 of 420 admitted MiB waited. A shard
keeps 1.1 MiB free for the writes in flight of each member, and counted the members of attached snapshots too, for which
admission books nothing.

They get no writes, so the shard no longer counts them. Booking the space instead would have let a full cluster refuse
the attach of a backup. The fix costs nothing. The test is `FullStoreTest.AttachedSnapshotsReserveNoSpace`.
