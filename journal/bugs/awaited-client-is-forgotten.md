# The agent forgot a client that had yet to reconnect

Script: `awaited_client_is_forgotten`. Found by a model that tested the [record of clients](disconnected-client-writes-into-later-attachment.md).

In each case a later attach needed no `--allow-reconnect`, and an idle QEMU overwrote another host's write.

| Trigger | Cause | Fix |
|---|---|---|
| A short connection from outside the agent's PID namespace | A regression: each accept ended the wait for its process, and all such processes are equal | An accept ends no wait for process ID 0 |
| The agent is at its limit of descriptors | An unreadable `/proc` counted as an exit, or as no clients | Such a process counts as running, and such a scan changes nothing |
| An attach with `--allow-reconnect` fails | It had already admitted the former clients | It admits them after the export exists |

**Cost.** None.

**What remained.** A connection from outside the namespace that lasted until a scan still ended that wait. [A later fix](namespace-client-is-forgotten.md) removed that.

**Tests.** `ConnectedClientsTest`, `test_awaited_client_outlasts_the_descriptor_limit` and `test_failed_attach_gives_no_permission`.
