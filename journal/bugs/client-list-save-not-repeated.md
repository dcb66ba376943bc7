# A client that connected on a full disk was never recorded

Script: `client_list_save_not_repeated`. Found by a model that tested the connectors.

**How it showed.** The state directory was full for 2 s while QEMU connected. The agent stopped 15 s later, and another host wrote. An attach
without `--allow-reconnect` then let the [former client](disconnected-client-writes-into-later-attachment.md) overwrite that data.

**Cause.** The lists of connected and of disconnected clients counted as saved after a failure, so only their next change wrote them.

**Fix.** Each scan repeats a connected client's record. The list of disconnected clients is repeated every 10 s, and at the agent's stop. It has no cost.

**Tests.** `test_failed_record_of_a_*_client_is_repeated`.
