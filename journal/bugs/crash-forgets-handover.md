# A crash just after a handover lost its record

Script: `crash_forgets_handover`. Found by a model that tested the [wait of a migrated source](migrated-source-replays-writes.md).

**How it showed.** The source's agent was killed just after the destination's first write, and started again after the destination's detach. The source's
stopped QEMU reconnected and repeated an old write over a later one, in 7 of 9 runs.

**Cause.** The core set `has_handed_over` and reported the handover at once. A thread that runs every 250 ms saved the record afterwards.

**Fix.** A handover takes effect only when the controller gets the report of the standby state. A vhost-user-blk source now withholds that report, wakes the
thread, and reports after the save. The core does not block. A crash between the save and the report leaves a holder that resumes and hands over again.

**Rejected.** Recording earlier that a standby exists needs no wait. But after any crash during a migration, the pending requests of a guest that still runs
on the source would wait for it to add another.

**Cost.** The pause of such a handover includes one durable write of the record.

**What remains.** If the save fails or takes 2 s, the handover proceeds, because a full or hung state directory must not stop the migrated guest. After a failure it
leaves [a marker elsewhere](refused-records-are-lost-at-a-crash.md). That entry also has the later fix, after which the handover waits for either record.

**Tests.** `test_record_of_the_handover_precedes_the_first_write_of_the_destination` and `test_handover_proceeds_if_its_record_cannot_be_saved`.
