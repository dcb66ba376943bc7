# An export without the lease enforced an old size

Scripts: `standby_stale_size`, `restart_after_resize`, `restart_after_resize_shrinks_export`. Found by models that tested
live migration and the agent's restart.

## How it showed

After a resize, requests in the added range failed on a migration's destination, and on an agent that had restarted within
250 ms. The restarted agent also gave a reconnecting NBD client the old size.

## Cause

Only the lease has the current size. Without it, both front ends checked ranges against the size of the standby's attach,
or of the agent's record. That record was saved after clients had seen the size, and only once every volume had resumed.

## Fix

- Without the lease, no range is refused. The request waits, fetches the lease, and is checked then. vhost announces no size
  in that time.
- An NBD handshake waits until the size that it reports is recorded. Sizes have a thread of their own, which skips a volume
  whose lock is taken. If the save fails, the handshake proceeds and the save is repeated; otherwise a full state directory
  would refuse all connections.
- A handshake must not fetch the lease, so a standby asks a controller for the size about once a second.

Two alternatives were rejected. Saving at a stop misses a crash. Publishing the size only after the save would let a
connection that follows `keel volume resize` see the old size.

## Cost

A handshake directly after a resize waits for up to 250 ms and one `fsync`. A standby's handshake can report the old size for
about a second after a resize, and for as long as it reaches no controller.

## Tests

`test_handshake_reports_only_a_recorded_size`, `test_request_beyond_the_recorded_size_waits_for_the_lease`,
`test_request_in_a_range_that_was_added_since_the_attach`, `test_handshake_reports_a_resize_without_fetching_the_lease`,
`TransmissionTest.RangeIsValidatedAgainstTheSizeOfTheLease`,
`TransmissionTest.HandshakeWaitsUntilTheSizeIsRecorded` and `RequestTest.RequestBeyondTheSizeWaitsForTheLease`.
