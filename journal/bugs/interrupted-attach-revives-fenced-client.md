# A new attach let the clients of a fenced export back in

Scripts: `interrupted_attach_revives_fenced_client`, `protocol_change_forgets_fenced_client`. Found by models that tested the
[check for former clients](disconnected-client-writes-into-later-attachment.md).

| Trigger | Result |
|---|---|
| The agent crashes between the controller's commit of an attach and its own record | The fenced export served again with its old TCP key, and its client overwrote another host's write |
| A fenced volume is attached with the other protocol, detached, and attached with the first | The fenced QEMU reconnected and overwrote later data |

**Cause.** A restarted agent takes any lease under its holder name for the recorded attachment's, because it may have crashed
before it recorded a resumption. Here the record was still the fenced one. In the second case, only a detach recorded the
processes that it disconnected, and an attach that replaced an export did not.

**Fix.** Before it asks for the lease, an attach marks the old record `is_superseded`. Such a record resumes only with its own epoch,
so the repeated attach makes all its checks, and a detach releases the unused lease. Every close of an export records its clients.

**Rejected.** Removing the key before the request would end it at a refused attach too, and would still revive the Unix socket's
clients if the interrupted attach had the other protocol. Removing the record would lose the export at which those clients are found.

**A regression.** At first a marked record never resumed. A model that tested the fix repeated a standby's attach during a restore, which
hides the standby and then refuses (`refused_attach_in_restore_fences_live_export`). The export kept serving, and the agent's next restart
fenced it. `test_superseded_record.py` shows that. Clearing the mark after a refusal would not do, because a timeout can hide a commit.

**Cost.** One more write of the record when a fenced volume is attached.

**Tests.** `test_interrupted_attach_does_not_revive_a_fenced_export` and `test_refusal_outlasts_an_attach_with_the_other_protocol`.
