# A standby accepted requests

Scripts: `cancelled_migration_stale_write`, `destination_without_shards`. Found by models that tested live migration with
QEMU.

## How it showed

- A migration switched while no controller answered, and the operator cancelled it. When the controller returned, the
  destination fetched the lease and applied the ended QEMU's write over the source's acknowledged one.
- A destination that reached the controllers but no shard took the lease for QEMU's first read, and kept it. The running
  source waited for ever.

## Cause

A volume in standby put requests into its pipeline. There they outlived their client, and they prevented a handover,
which needs an idle pipeline.

## Fix

From standby until its next takeover has completed, `LeasedVolume::submit` returns `kBusy`, and the refusal asks for the
lease. The request stays in the ring or the connection. Three further changes were necessary:

- NBD checked for a hang-up once, before the refusal. It now checks again after each one. A vhost session did not see a
  hang-up while a message waited for its requests; it now looks first.
- With nothing in the pipeline, two busy hosts would only exchange the lease. So the new holder keeps it until the refused
  request is repeated (at most 100 ms), and accepts requests for 2 ms.
- A host that has not taken over after 3 s returns the lease if the other one waits. If it asked again at once, the source
  would run for milliseconds between stalls of 3 s, so it waits for 10 s.

Dropping the requests at the detach was rejected: the lease can arrive before the operator detaches.

## Cost

A handover takes up to 1 ms longer. After one, no request is served until every stripe has been taken over; before, the
available stripes served. While a destination's client waits and its shards are unreachable, the source stalls for 3 s in
every 13.

A destination that loses its shards with requests in flight cannot return the lease, because those requests could take
effect after the source's. [The leader fences it](handover-waits-for-stuck-request.md).

## Tests

- `MigrationTest.AbandonedWriteOfTheDestinationDoesNotReplaceALaterOne`, `.DestinationWithoutShardsLeavesTheLeaseToTheSource`
  and `.BothHostsProgressIfBothAlwaysHaveRequests`.
- `TransmissionTest.WriteThatWaitsForTheLeaseEndsWithItsClient`, and `test_waiting_write_ends_with_its_client`.
- The simulator's migrations moved the application only when it had no requests, and so missed this. They now also abandon
  a standby's requests. The mutation is `standby_accepts_requests`.
