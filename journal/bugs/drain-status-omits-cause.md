# The status did not say what a drain waits for

Found by the models that developed the controller.

**Symptom.** When `keel node drain --wait` times out, it says that `keel cluster status` shows what delays the drain. If the
other shards had no IOPS left to book, the status said only that the node "is draining and still has members".

**Cause.** `Placer::place_replacement` returned no reason, and only the leader called it, while any controller answers for the
status.

**Fix.** The status tries the placement itself, for the first four members of each draining store and for each lost member
that it lists. It names the missing IOPS, space or failure domain, or the other member that is away. Storing the leader's
reason was rejected, because it would write to etcd for each waiting volume.

**Orphans.** A drain ended, and a running node could be removed, while it still had the orphans of a restore, which may be the
only copy of a volume. Both now wait for `keel cluster discard-orphans`, and say so.

**A full store.** The status called a store nearly full at 5% or 8 MiB, but a shard refuses writes when less than 1.1 MiB for
each member is free, up to a quarter of the store. With many members, writes failed while the status was healthy. Both now use
`get_reserved_block_count`.

**Cost.** A status searches all stores for each of at most 20 problems, and four times for each draining store.

**Tests.** `DrainStatusTest`, `RepairWaitTest` and `RestoreTest.DrainAndRemovalWaitForOrphans`.

With 155 volumes, the control of `DrainStatusTest` stopped after 64 of them, which is the limit of repair leases. The fixture's
engine reports in every round, so its leases never become idle. The test uses fewer volumes instead.
