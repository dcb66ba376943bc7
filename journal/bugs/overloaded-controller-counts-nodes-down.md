# An overloaded controller counted live nodes as down

Found by the models that ran [the fleet](../fleet-run.md) and [the controller's benchmark](../controller-scale.md).

**Symptom.** Under a storm of reports, hundreds of running nodes counted as down. On a starved machine, the controller began to
replace their members.

**Cause.** A controller did not count silence while it could not reach etcd. It did count it while it reached etcd, but the
nodes' heartbeats waited in its own queues, which drop them after 3 s. No log of those runs was kept, so this cause comes from
reading, and from a test that blocks a heartbeat.

**Fix.** `HeartbeatBacklog` follows each heartbeat that waits for a thread or for its commit. Once one has waited for 2/5 of
`node_timeout`, the time since its arrival is a gap in the observation, and counts towards no timeout. The status then says
that the controller is too slow, instead of calling the node down.

That left a heartbeat that is stuck in its TLS handshake, as in `bench/fleet` on a starved machine. The server cannot know
whose handshake it is, so all count. Their whole duration must not count, because then one slow client would stop the
detection of failures. For each handshake, a token passes the handshake threads' queue three times instead, as the
handshake's steps do, and the backlog follows that token.

Restarting the observation, as after an outage of etcd, was rejected. An overload every few minutes would then keep a dead
node from ever reaching `replacement_timeout`.

**Cost.** A node that fails during an overload is counted down, and replaced, later by the length of that overload. A client
without a token can cause that overload, with enough handshakes. Before, it made live nodes count as down.

**What remains.** A controller cannot see a heartbeat that is stuck in the network, or in another controller. The benchmarks were not run again.

**Tests.** `HeartbeatBacklogTest`, `ObservationGapsTest` and
`ServerTest.HandshakeDelayIsTrackedWhileThreadsAreBusyButNotWhileAClientIsSlow`.
