# NBD over TCP with TLS

**Problem.** A handshake takes a millisecond or more of CPU, and anybody who reaches the port can start
one. An iteration of an agent's polling core takes about 50 µs, and other tenants' p99 depends on it.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where TLS runs | A thread for each connection, which relays to the export's Unix socket. The polling cores and the NBD server are unchanged | On the core, encryption would be charged to every volume there. Kernel TLS after a handshake elsewhere has the same cost in `recv`, and this kernel lacks it |
| Authentication | A pre-shared key for each attachment: the key is the authorization, and a detach revokes it | X.509 needs a certificate on each host, one for each client, and a mapping to exports. It would admit clients that lack pre-shared keys |
| Finding the key | The gateway reads the attachment's key file in each handshake | A table in memory has to be rebuilt at a restart, and shared with the control threads |

A client can delay the end of its handshake until the volume has been detached and attached again. So the
gateway reads the key a second time, after it has connected to the export.

## Cost

Random reads by libnbd from one volume on `ram` media, with one agent core, on a busy EPYC host; three
alternating runs of 2 s.

| | Unix socket | TCP with TLS |
|---|---|---|
| 4 KiB at depth 1, median µs | 92, 91, 81 | 417, 365, 252 |
| 4 KiB at depth 64, IOPS | 116k, 107k, 136k | 63k, 72k, 64k |
| 1 MiB at depth 4, MiB/s | 1,078, 1,315, 1,209 | 711, 652, 582 |
| 4 KiB at depth 1 beside 400 to 480 handshakes a second, median µs | 83, 82, 86 | |

The Unix socket's p99 was 209 to 320 µs beside the handshakes, and 220 to 2,450 µs without: the host's noise
is larger than their effect. The relay blocks when idle, so a single request pays for two more wakeups.
