# A maintenance stalled the volume of a dead holder

Found by a model that tested the failure of two machines. The test is
`test_maintenance_after_a_restart_does_not_stall_the_volume_of_a_dead_host`.

**Symptom.** A host crashed, and one node of its volume restarted. `keel cluster status --wait-healthy` passed, and so did
`keel node maintain` of a second node. With that node stopped, the restarted agent's first read waited for 599 s.

**Cause.** A restarted member is [unconfirmed](corrupt-log-end-loses-write.md), so a takeover that has only its promise and one
other waits for the third member. The takeover asks the member, but the controller inferred the same fact from revisions, and
was wrong in four ways:

| It assumed that a member is confirmed | But |
|---|---|
| `holder_timeout` after the restart | A dead holder confirms nothing, and nobody else did. This is the reported case |
| After any later report | The holder may not have reached the member, or even have heard of the restart |
| If its node has not restarted | A shard also opens its store again after a device failure |
| At the start of a lease | The restart may have happened while the volume was detached |

**Options.**

| Option | Result |
|---|---|
| Remove the timeout only | Leaves the other three, and a dead host keeps the cluster unhealthy for ever |
| Heartbeats list their unconfirmed members | Exact, but after a restart that is every member, and those of detached volumes stay listed |
| Reports name the store generation in which each member is confirmed | Chosen. Exact, and a report changes only around a restart |
| Confirm without a lease, by comparing the three members | Not built. It needs a second protocol that is safe beside a running holder |

**Fix.** `ClusterState::list_unconfirmed_slots` compares the reported generations with the stores'. It is empty once a holder
has left its final progress, because the next takeover checks each member against that. Its users:

- The status, and so `--wait-healthy`; the new metric `keel_cluster_unconfirmed_stripes` and its alert.
- `keel node maintain`, both its refusal and its wait, and so a rolling restart.
- The rebalancer, which starts no move in such a stripe.
- The repair planner. It takes a silent holder's lease as for any repair, if the takeover would not have to wait.

A drain needs no guard: only a holder that has completed its takeover asks for a swap. `keel node remove` of a node that is down
has none on purpose, because it is how an operator ends a takeover's wait.

**A wrong guard.** The first fix also refused to format a quarantined store while another member was unconfirmed, because the format
gives that store's members up. 14,000 simulator seeds passed, but `test_rolled_back_replica_never_answers_for_its_old_member` hung. The
other members can be confirmed only after the takeover, which waited for the quarantined store until `replacement_timeout`. Such a store
never answers again, so the ten minutes recovered nothing. The format therefore counts unconfirmed members, as before.

**Cost.** After a host's crash and a node's restart, the cluster is healthy again about `holder_timeout` later. A holder that is
idle and cut off from every controller looks dead, so it is now suspended after a member's restart, as it already was for a
degraded stripe. One with I/O keeps its lease, because the shards report its requests.

**Tests.** `UnconfirmedMemberTest` has each row above and each guard but the rebalancer's. The mutations
`controller_trusts_restarted_member` and `leader_confirms_nobody` fail
`RestartedMemberTest.HealthyVolumeOfADeadHolderSurvivesAMaintenance`. Two tests had asserted the wrong rule:
`SilentHolderOfACleanVolumeKeepsItsLease` no longer restarts a node, and the former `HealthNeedsAReportThatIsNewerThanARestart` now needs a
confirmation.
