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

**What remains.** They are still lost if the state directory hangs instead of failing, or if the `socket_directory` refuses them too. By default that is the state directory itself.

**Tests.** `test_client_is_known_after_a_crash_although_the_state_directory_refused_its_record`, `AgentTest.HandoverSurvivesARestartAlthoughItsSaveFailed` and
`test_handover_proceeds_if_its_record_cannot_be_saved`. `test_client_is_known_after_a_crash_although_the_state_directory_hung` is the expected failure.
