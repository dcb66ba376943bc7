# The remedy for stale memory overwrote a guest's second disk

Scripts: `stale_memory_remedy_overwrites_second_disk` and `paused_migration_waits_as_stale`. Found by a model that tested the [wait for stale memory](agent-restart-loses-dirty-log.md).

**How it showed.** A guest with two volumes read only one during its migration, and its QEMU lost the source's agent. On the destination that volume waited, but the other
acknowledged writes. The operator resumed the source, as advised, and its ring repeated an older write over them.

**Cause.** Only a device that had completed a read marked its rings, although the memory belongs to the whole guest.

**Fix.** Every ring is marked for as long as it runs under logging, so all the guest's vhost-user-blk disks wait. The agent cannot stop an NBD or local disk, so the log, the
health check and the manual advise a reset instead if the guest has written to one.

**That fix caused a hang,** which another model found. A QEMU that reconnects starts the rings of a paused guest, and does not stop them at the switch. Nothing cleared
their mark, so that guest waited after a migration without a fault. After a reconnection, rings are now marked only once the guest has added a request, or when a read
completes under logging.

**Rejected.** Marking the devices of the same QEMU at the first read would spare a guest that reads nothing. But they can be on different cores, so that read would wait for
all of them, and the agent cannot tell processes outside its PID namespace apart.

**Cost.** A guest that read nothing also waits for the operator, if its QEMU lost the agent during the migration and had not reconnected at the switch.

**What remains.** QEMU stops and reconnects its devices one at a time. If the switch or the agent's crash falls between two of them, only some wait. Nor does a disk wait that has had no request
since a reconnection. Both are from reading the code.

**Tests.** `LostDirtyLogTest.DeviceWithoutReadsWaitsToo`, which replaces a test of the opposite, `QueuesThatStartedDuringTheMigrationWaitToo` and `*Reconnection*`.
