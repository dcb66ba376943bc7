# A full etcd started rebuilds of live nodes

etcd_quota_counts_as_node_silence, found by a model that followed the runbooks.

**How it showed.** etcd stayed at its quota for longer than `replacement_timeout`. Directly after the alarm was cleared,
the leader started up to 96 replacements among 240 members, although no node had stopped.

**Cause.** A controller discounts the time in which it could not observe nodes, but it looked only for a gap in its
*reads*. At its quota, etcd serves reads and refuses the writes that record heartbeats.

**Fix.** A commit that fails after 2 s without any controller's commit also restarts the observation. A gap in commits
alone was rejected: with all nodes and the leader dead, and slow probes of etcd, commits can be that rare. The
observation would then restart for ever, and no controller would take over.

**Cost.** While etcd is full, a node that really stops does not count as down. No repair could be recorded anyway.

**Test.** `TimeAtTheQuotaOfEtcdIsNoSilenceOfNodes` in `tests/unit/controller/daemon_test.cc`.
