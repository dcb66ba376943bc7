# Another local user passed the NVMe gateway's check of its peer

Found by a model that tested the NVMe/TCP export.

**How it showed.** With a public `nvme_address`, a user other than root connected with the secret, which `nvme connect` shows
to all local users. It had bound its socket to a device, which needs no privilege since Linux 5.7.

**Cause.** The gateway took a peer that `sock_diag` does not find for another machine. The query names no interface, so it misses a socket
that is bound to one. It also ignores a socket that has sent its commands and shut down. The default loopback address refused both.

**Fix.** A peer without a known user is accepted only if its address is not one of the agent's network namespace. Repeating
the query for each interface was rejected, because it would not cover the closed socket.

**Remains.** A local user with another network namespace that reaches the address, such as a container's, counts as another machine.

**Test.** `test_public_address_serves_other_machines_but_no_other_local_user`.
