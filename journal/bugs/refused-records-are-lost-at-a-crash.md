# A crash lost the records that the state directory had refused

Found by the models that added those records, by reading.

**How it showed.** The state directory refused the file of a [connected client](disconnected-client-writes-into-later-attachment.md), the list of disconnected ones, or the
record of a [handover](crash-forgets-handover.md), and the agent crashed before a repetition succeeded. The next agent let a former client reconnect to a later attachment, or a
migration's source repeat old writes.

**Cause.** The agent proceeds after such a failure, because a full disk must not stop its guests. Until the repetition, the fact was only in its memory.

**Fix.** None of the three has to survive a reboot, which ends the clients too. So after a failure they go to `state-fallback` in the `socket_directory`, which is on a tmpfs for
the packaged service. The next agent reads both places. A successful save removes the copy. A copy that is out of date can only cause a refusal or a wait.

**Rejected.** Keeping them only there would also cover a hung state directory. But a container's socket directory need not survive the agent's restart.

**Cost.** One `unlink` for each save of a record.

**Second fix.** They were still lost if the state directory hung instead of failing, or if the `socket_directory` refused them too: after 2 s or two errors, the agent
proceeded. Both timeouts are deleted. A new client and a handover wait for their record, and a forced detach that cannot record its running clients is refused. A failed
record is repeated, and a client that is recorded already overtakes it, so the guests of a restarted agent reconnect although both directories are full.

Closing the new connection instead would fail a guest's start for a fault that may last a second.

**Cost of the second fix.** None while a directory works, since the record already preceded the service. While the state directory hangs, no client connects to a writable
export of that host and no vhost-user-blk guest migrates away. Connected clients and the read-only URIs are not affected.

A model that tested this fix found that a recorded client no longer overtook once 128 connections of one export waited for their record. A further connection now closes the
oldest whose record has failed (`test_recorded_client_overtakes_many_unrecorded_connections`). Behind a hung directory, it stays in the backlog, and the core keeps polling that listener.

**Tests.** `test_client_is_known_after_a_crash_although_the_state_directory_refused_its_record`, `AgentTest.HandoverSurvivesARestartAlthoughItsSaveFailed` and
`test_handover_proceeds_if_its_record_cannot_be_saved`. The second fix has `test_client_is_known_after_a_crash_although_the_state_directory_hung`, `test_new_client_waits_while_no_directory_records_it`,
`test_forced_detach_is_refused_while_no_directory_records_its_clients` and `test_handover_waits_while_no_directory_records_it`.
