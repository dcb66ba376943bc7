# An attach delayed the agent's stop by 60 s

Script: `attach_delays_agent_stop`. Found by a model that read the agent's stop, and shown by another.

**How it showed.** SIGTERM arrived while the agent saved a new lease whose nodes were down. It exited after 60 s.

**Cause.** `AttachmentManager::stop` closed the attachments that existed. One that was added afterwards waited for its nodes,
and the control server waited for that request.

**Fix.** `export_lease` checks for the stop after it has added the attachment, so one of the two closes it. The record
stays, and the next agent resumes it. There is no cost.

**Test.** `test_stop_during_attaches_does_not_wait_for_their_nodes`.
