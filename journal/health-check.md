# When the next restart is safe

**Problem.** A rolling restart waits for `--wait-healthy`, which passed with an etcd member or a controller dead. Clients of both fail
over, so the failure was invisible. It also passed for `node_timeout` after a node's death, which is exactly when a script asks.

| Option | Result |
|---|---|
| The command probes each process | An administrator has no certificate for etcd, and may list only some controllers |
| The answering controller probes them during the request | A paused process delays every status by a timeout, and controllers do not connect to nodes |
| Heartbeats and timeouts alone | Passes in the first 5 s after a death |
| Heartbeats, each newer than the command (chosen) | The status has the revision of the oldest heartbeat, and the command waits until that has passed its first revision. It takes up to one heartbeat interval longer |

A controller probes etcd's members before each of its heartbeats, so the same rule covers them. It takes the members from etcd and not
from `etcd_urls`, which keep a replaced member until the next restart. The result stays in its memory, because etcd accepts no write
during the alarm NOSPACE.

No controller knows of a fenced export, since its lease has ended. The command asks the agent of its own host, and the alert
`KeelVolumeFenced` covers the others. Only an export with clients counts: one without is the normal remainder of a forced attach.

A store first counted as full at 95%. A 64 MiB store refused writes at 93% with one volume and at 86% with two, so there is also a
floor of 8 MiB.
