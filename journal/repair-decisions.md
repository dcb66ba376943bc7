# When the controller takes a lease or gives up a store

## Problem

Taking a lease fences a tenant, and refusing a store destroys a copy. Both are decided from silence
or from messages that can be delayed, by one of several controllers.

## A silent holder

An unchanged report writes nothing and may go to any controller, so the leader cannot see it.
Writing a timestamp for each report would cost 100,000 writes a second at the design size. Instead
the leader sets a flag in the record of a volume that has repair work, and any controller clears it
with the next report. The takeover is conditional on that record, so a last-moment report wins. On a
development cluster with the agent stopped by SIGSTOP and a node wiped, the cluster was healthy
again after 30.7 s, with `holder_timeout` at 30 s.

A holder that had merely not confirmed its state after a node's restart used to keep its lease, and health trusted its last
report once `holder_timeout` had passed. That [stalled a volume](bugs/maintenance-stalls-volume.md).

## Refusing a store

Two tempting rules were rejected:

- **Record the refusal.** A heartbeat that was delayed across a node's restart has an old generation
  too, and would retire a good store. A refusal therefore writes nothing. The store is retired when
  its node reports another one.
- **Refuse a retired store forever.** If a fleet starts once with its devices unmounted, every store
  is retired, and would be formatted when the devices return. A retired store may come back, and
  then has only the members that were not replaced meanwhile.

Similarly, a store with a `reconciled_revision` that this database never issued gets an error. An
empty member list would otherwise erase a node that was pointed at the wrong etcd.

## Leader election

The leader rewrites a key every second, and others take over after 3 s without a change on their own
clocks. An etcd lease would add an API, and a stalled etcd leader can revoke all leases at once.
Every repair is a conditional write, so two leaders only waste work.

## Placement

The first search used `std::map` for each store's witness load by failure domain. Filling 1,000
nodes took 2.3 ms of CPU a volume up to 52,000 volumes, against about 0.2 ms for a plan in an empty
cluster, with string comparisons and tree traversal in the profile. It is now a hash map; the gain
has not been measured.
