# A restore grants a pending increase

Found by a model that tested restores (`restore_grants_pending_increase`). 37dcc9b has it too. **Open.**

**Symptom.** A resize to 600 MiB waits for moves off shards of 236 MiB. After a restore with complete logs the volume has the new size on
the old shards, nothing is pending, and filling it fails with `ENOSPC`. A pending reservation is granted likewise, until the rebalancer
corrects the overbooking.

**Cause.** `plan_verification` resets `interim_allocation`, because the moves are not resumed, and keeps the pending `size_bytes` and
`qos`. `apply_logged_volume` also takes the pending size.

**Considered, and not built.**

- Falling back to the granted size. The moves may have ended after the backup or the logs' end, and a client may have written beyond
  that size, so this could shrink a volume that has data there.
- Keeping `interim_allocation`. That hides the same data, and verification would also have to admit and plan the moves again, while the
  bookings of unverified volumes are still unknown.

A fix needs evidence that the increase was never granted. The manual describes the present behavior.

**Test.** `RestoreTest.PendingResizeIsNotGranted` is an expected failure.

The script's case `--two-rollbacks` has [another cause](bug-rollback-grants-pending-reservation.md), and is fixed.
