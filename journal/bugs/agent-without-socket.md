# The agent had no socket for 180 s

It has no script. One run of `take_over_during_faults` showed it; see [promise-check.md](../promise-check.md). **The cause is still
unknown.**

The socket is absent, and not stale, only after an orderly stop. So either that stop hung, or the next start failed.

| Attempt | Result |
|---|---|
| Reading the stop: the release of a detach, the worker pool, the reactor's wake-up, the lease threads | No unbounded wait |
| Reading the start: the directory's lock, and the metrics port | The harness waits for the exit, and its ports are outside the ephemeral range |
| 127 stops under four loops of attach and detach, with up to two of the controller, etcd and the nodes paused | All ended and started again. The longest took 12 s, probably for a caller's token check with a paused controller |

Two delays of a stop or a command were [found](attach-delays-agent-stop.md) and
[fixed](waiting-attaches-block-agent-commands.md), but each was bounded by 60 s. There is no test, because nothing
reproduces it.
