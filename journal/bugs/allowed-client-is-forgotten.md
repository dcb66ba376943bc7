# `--allow-reconnect` made the agent forget an idle client

Script: `allowed_client_is_forgotten`. Found by a model that tested the connectors.

**How it showed.** A forced detach disconnected an idle QEMU NBD client, and an attach with `--allow-reconnect` followed. Another host then took the
volume and wrote. The next attach on the first host needed no flag, and the old client's write replaced the other host's.

**Cause.** An attach dropped its [former clients](disconnected-client-writes-into-later-attachment.md) and expected to record them again at their
reconnection. QEMU's NBD client reconnects only at its next request.

**Fix.** They become awaited clients of the new attachment, as after a restart of the agent. A process outside the PID namespace is still dropped, or the
flag would be needed until a reboot.

**Cost.** A permitted process that never reconnects and keeps running makes the next attach need the flag again.

**Test.** `test_permission_ends_with_its_attachment_although_the_client_has_not_reconnected`.
