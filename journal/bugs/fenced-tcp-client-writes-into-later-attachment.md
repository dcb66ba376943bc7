# A fenced TCP client wrote into a later attachment

Script: `fenced_tcp_client_writes_into_later_attachment`. Found by a model that tested the
[check for former clients](disconnected-client-writes-into-later-attachment.md).

**How it showed.** Another host took the volume, wrote and detached. After a new attach on the first host, QEMU reconnected over TCP, and its
write replaced the other host's.

**Cause.** That check skips TCP clients, because a detach ends their key. But an attach of a fenced export kept the key on purpose, and a test
demanded it.

**Fix.** Such an attach removes the key, unless it has `--allow-reconnect` or is of a snapshot. That also covers a client between connections.

**Cost.** After a fenced volume is attached again, its TCP clients need `--tcp` and the new key.

**Test.** `test_key_survives_a_new_attach_of_a_fenced_volume_only_on_request`.
