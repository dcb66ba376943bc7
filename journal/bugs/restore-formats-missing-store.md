# After the loss of etcd, nodes formatted missing stores

Script: `restore_formats_missing_store`, found by a model that tested the fix of `finish_restore_ignores_offline_shards`.

**Symptom.** Machines started after an outage before their disks were mounted. Each created an empty store in its mount point, so no shard was
offline, and the restore finished without their members. The volume stayed unavailable although all its disks were intact.

**Cause.** A blank shard counts as new unless its node's record expects a store. A backup lacks that record for newer nodes and disks, and an emptied
etcd lacks it for all.

**Fix.** During a restore, every blank shard counts as missing, and stays so afterwards. `finish-restore` then waits for it if a volume may need it.

A controller that runs on the emptied etcd *before* the restore (`--empty-etcd`) cannot tell such a node from the first node of a new cluster, so that first
fix left the variant open. Now a node writes a marker file to its `state_directory` when a store first serves, and its heartbeats say `has_had_store`.
A database without the node's record then counts its blank shards as missing. The controller decides, not the node, because an added disk and a removed node's
empty rejoin must still be formatted, and there the record exists.

**Not built.** Reporting the cause `missing` from the node needs no new field, but misses a shard that is still opening at the first heartbeat. A fixed default
of `/var/lib/keel` would be shared by successive test clusters on one machine, so the default is systemd's `$STATE_DIRECTORY`, which also covers existing
installations without a change of their configuration.

**Cost.** A disk that is added during a restore needs `keel node format`, and so do the emptied disks of a node that joins a new cluster under its old name.

**Second fix.** A node without systemd and without `state_directory` had no marker, and neither had one whose directory was on the unmounted disk.
The first now keeps it beside its configuration file, which belongs to one cluster. A node whose directory is missing or not writable cannot know
that it is new, so it says `has_had_store` and logs why. Its first start then needs `keel node format`. Requiring `state_directory` was rejected,
because existing nodes would no longer start.

**What remains.** A node has no marker until it has served once with this release, or if its directory does not survive a restart. It then equals a
new node bit for bit. `test_emptied_database_formats_no_store_of_a_node_without_a_marker` is the expected failure.

**Tests.** `RestoreTest.BlankShardThatTheBackupLacksIsNotFormatted` and `EmptyDatabasePermitsNoFormatOfAMissingStore`,
`NodeDaemonTest.NodeReportsAfterARestartThatItHasHadAStore`, and `test_store_marker.py`.
