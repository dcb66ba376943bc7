# An overloaded controller counted live nodes as down

Found by the models that ran [the fleet](fleet-run.md) and [the controller's benchmark](controller-scale.md).

**Symptom.** Under a storm of reports, hundreds of running nodes counted as down. On a starved machine, the controller began to
replace their members.

**Cause.** A controller did not count silence while it could not reach etcd. It did count it while it reached etcd, but the
nodes' heartbeats waited in its own queues, which drop them after 3 s. No log of those runs was kept, so this cause comes from
reading, and from a test that blocks a heartbeat.

**Fix.** `HeartbeatBacklog` follows each heartbeat that waits for a thread or for its commit. Once one has waited for 2/5 of
`node_timeout`, the time since its arrival is a gap in the observation, and counts towards no timeout. The status then says
that the controller is too slow, instead of calling the node down.

Restarting the observation, as after an outage of etcd, was rejected. An overload every few minutes would then keep a dead
node from ever reaching `replacement_timeout`.

**Cost.** A node that fails during an overload is counted down, and replaced, later by the length of that overload.

**What remains.** A controller cannot see a heartbeat that is stuck before its request is read, such as in a TLS handshake, or in
another controller. The benchmarks were not run again.

**Tests.** `HeartbeatBacklogTest` and `ObservationGapsTest`.
