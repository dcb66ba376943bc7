# The development cluster

## Problem

Tests, benchmarks and a first trial all need a real cluster on one machine: quickly, several at once,
and with processes that can be killed and restarted at any moment. Times below are from a 32-vCPU guest
whose 16 usable CPUs were also compiling (load average about 65), so they are upper bounds.

## No supervisor

A supervisor process would be one more thing that a test of "kill everything" has to kill, and its
state would have to be on disk anyway. So the directory is the only state, a `flock` on it serializes
commands, and `keel bench` calls the same library for its timed faults.

- **Identity.** A pid file holds the pid, the start time and the boot id. A command opens a pidfd,
  compares the identity afterwards, and signals through the pidfd, so a reused pid is never signaled.
  The pidfd also tells when the last thread has exited. `kill(pid, 0)` cannot: it succeeds on the zombie
  of a node that the benchmark started and has not reaped.
- **`posix_spawn`, not `fork`.** `fork` would write-protect the benchmark's memory in the middle of a
  latency measurement. `posix_spawn` cannot set the affinity, so a short-lived thread sets its own and
  spawns. This is reasoning; `fork` was not measured.
- **Readiness.** An open port is not enough for a node. The controller believes that a killed node is up
  for 5 s, so `dev start` followed by `cluster status --wait-healthy` could succeed on the old process's
  state. `dev start` waits for a heartbeat with a new instance id.

## Start time

With etcd's default election timeout of 1 s, restarting a single member and reaching it through the
controller took 1.2, 1.5, 1.8 and 1.8 s. With 100 ms it took 0.22, 0.27, 0.27 and 0.28 s. A single
member cannot lose an election, so it gets the short timeout, and several members keep the default.
A new cluster of 4 nodes starts in 1.0 s, and one of 100 nodes on `ram` media in 7.1 s.

## Ports

Port 0 would give a restarted node a new port, which its clients learn only from a controller, and
failover is tested with the controllers down. A fixed port in the ephemeral range can be taken by any
outgoing connection while its node is dead. So a cluster takes random aligned blocks of 32 ports outside
that range, and `dev up` listens on each block's first port until the daemons have bound theirs. This
needs no lock file that users would have to share. A stopped cluster holds nothing; if its ports are
taken meanwhile, `dev up` names the port.

## `ram` stores at `dev down`

| Option | Fault |
|---|---|
| Delete them | `down` and `up` silently empty every volume, while etcd still lists it. |
| Leave them in `/dev/shm` | `down` and `rm -r DIR`, the usual cleanup, leaks memory until a reboot. |
| Move them to `DIR` (chosen) | It takes time: for 3.1 GiB of stores, 2.2 s down and 3.1 s up. |

The copy is sparse, synced and renamed into place before the source is renamed away and deleted, so a
directory under its final name is always complete. `dev down --delete` skips the copy.

## Recovery budget

The plan was a higher `recovery_limit_percent`. It cannot reach 200 MB/s: four nodes that calibrate one
shared disk at the same time measured 5,600 to 11,100 IOPS each, and even 100% of that is 45 MB/s in
4 KiB blocks. The controller has a floor, `recovery_limit_min`, instead. It raises only the limit, so it
books nothing in admission.

## CPUs

Pinning is all or nothing, and needs one CPU beyond the polling cores for etcd and the controller.
Clusters do not negotiate CPUs with each other: the reactor already stops spinning when it finds its CPU
shared (`idle-polling.md`), and tests pass `--polling block`.
