# One tenant's updates starved the rebuilds

Script: tenant_updates_starve_rebuild. Found by a model that tested the controller's API.

## How it showed

A tenant kept 40 updates of one volume in progress at each of three controllers. A rebuild of 5 s had not ended after
45 s, and most of another tenant's updates got 503.

## Cause

Each update writes the admission record. All 120 sent their own transaction, one won, and the others planned again. The
leader needs the same record, tried once, and then slept. Its transaction also included the busy volume, so it would have
failed even without that record.

## Fix

- A controller sends one writer of the admission record at a time, and one tenant's requests take one position in that
  queue. They wait for a claim of admission, which only creations used to respect.
- After a conflict, the leader plans again at once, claims admission, and leaves out the volumes that had changed.

Omitting the admission record from updates without an increase was rejected. Alternating tiers would still write it. And
such updates would share etcd transactions with other tenants' writes, which each of their conflicts would fail.

## Cost

A snapshot, a rollback or an update may wait for one batch of creations, for at most 300 ms. The busy volume's own
repair still competes with its tenant's updates.

## Tests

`DaemonTest.WritersOfTheAdmissionRecordTakeTurns` and
`StalledRepairsTest.VolumeThatChangesConstantlyDoesNotFailTheRepairsOfOthers`.
