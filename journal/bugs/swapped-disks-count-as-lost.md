# The holder guessed when a member was gone for good

Scripts: `swapped_disks_count_as_lost` and `corrupt_block_read_ignores_repair_delay`. Found by models that tested the
running system.

**Symptoms.** A node with the only good copy of some blocks returned with its shards on other ports. The reads that
waited for it got `EIO`, and the drain then deleted that copy. In the other direction, a read of a corrupt block waited
20 minutes for a dead replica whatever `replacement_timeout` was, and for ever if no rebuild could start.

**Cause.** A block is lost once every member that still exists has been asked, and the holder decided by itself which
exist. It took any refusal for proof, although a sibling shard on the old port, or another node on the old address, refuses
too. For a silent member it waited a constant 10 minutes, which began only with a candidate.

**Fix.** The controller decides, and each grant has `given_up_slot_mask`. A member is given up if its store was formatted
or unconfigured, its node removed, or it has been silent for `replacement_timeout`, also in a maintenance. That is undone
when it returns. The silence lasts at least a minute: a short timeout is meant to start rebuilds early, and should not
turn a restart into a loss.

**Rejected.** A separate refusal for "another store" cannot tell a formatted disk from a swapped one. A timeout in the
holder starts again with every lease.

**Cost.** With the default, such a read fails after 10 minutes instead of 20. With a `replacement_timeout` below 10
minutes, a block whose only good copy is away is given up sooner than before. Without a controller the read waits. A
failure costs one more write to etcd for each volume whose rebuild does not start at the same time.

**Tests.** `RefusedMemberTest`, `ReadErrorTest.ReadOfACorruptBlockFailsOnceANodeInMaintenanceIsGivenUp` and
`MapDamageTest.ReadOfALostBlockFailsOnceTheSilentReplicaIsGivenUp`.
