# One volume's client took all TCP connections of the agent

Script: `stalled_tcp_clients_exhaust_gateway`. Found by a model that tested the gateway's limits.

**How it showed.** A client repeatedly sent a read and a disconnect, and never read the reply. The agent kept 4,096 threads for it, even
after a forced detach, and refused other volumes' clients.

**Cause.** Only the export counted a volume's connections, and it had closed them. A relay with unsent replies did not watch the export's
socket, and had no timeout.

**Fix.** The gateway counts up to 128 connections for each volume. A relay ends 5 s after the export has closed its connection.

**Cost.** A client that disconnects with replies outstanding has 5 s for the last few hundred KiB of them.

**Test.** `test_clients_that_read_no_reply_are_limited_and_end_with_the_detach`.
