# An agent in a PID namespace forgot an idle client

Script: `namespace_client_is_forgotten`. Found by a model that tested [the fix for awaited clients](awaited-client-is-forgotten.md).

**How it showed.** An agent in its own PID namespace restarted, and its NBD client stayed idle. Another client connected for 1 s. After a failover, an attach
needed no `--allow-reconnect`, and the idle client overwrote the other host's write.

**Cause.** Every process outside the namespace has the process ID 0. A scan that found any of them took it for the awaited one.

**Fix.** No connection ends the wait for process ID 0. Only an attach with `--allow-reconnect` or a reboot does.

**Cost.** If such an agent restarts while a volume has a client, the attach after that volume's next detach needs the flag once, even if the client has reconnected
and exited. Without a restart or a forced detach, nothing changes. Since Linux 6.9 the inode of `SO_PEERPIDFD` could tell these clients apart; that was not tried.

**Tests.** `ConnectedClientsTest.ProcessOutsideTheNamespace*`.
