# A restore grants a pending increase

Found by a model that tested restores (`restore_grants_pending_increase`). 37dcc9b has it too. **Open.**

**Symptom.** A resize to 600 MiB waits for moves off shards of 236 MiB. After a restore with complete logs the volume has the new size on
the old shards, nothing is pending, and filling it fails with `ENOSPC`. A pending reservation is granted likewise, until the rebalancer
corrects the overbooking.

**Cause.** `plan_verification` resets `interim_allocation`, because the moves are not resumed, and keeps the pending `size_bytes` and
`qos`. `apply_logged_volume` also takes the pending size.

**Rejected.** Falling back to the granted size, even with logs that seem complete. The moves may have ended after the logs' end, and a client may
have written beyond that size. Cancelling the resize loses a confirmed request.

**An attempt that was reverted** (commit 5c721455). Verification kept the resize pending and planned its moves again, if the holder's claim or the
members' views showed that no client had got the new size. The script passed, and no volume shrank in 11 random restores. But a model that tested
the change found two regressions, in which another volume's writes failed with `ENOSPC`:

- `restore_overfills_resize_destination`: the volumes of one transaction did not see each other's destinations, and chose the same store.
- `restore_ignores_moves_since_backup`: unverified volumes were still booked on the backup's stores, so a destination only looked empty.

It also missed a clone that had never been attached (`restore_grants_resize_of_unused_clone`). A fix would plan the moves with one `Placer`, after
the last verification. The manual describes the present behavior.

**Test.** `RestoreTest.PendingResizeIsNotGranted` is an expected failure.

The script's case `--two-rollbacks` has [another cause](rollback-grants-pending-reservation.md), and is fixed.
