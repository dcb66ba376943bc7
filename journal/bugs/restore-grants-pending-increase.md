# A restore granted a pending increase

Found by a model that tested restores (`restore_grants_pending_increase`). 37dcc9b has it too.

**Symptom.** A resize to 600 MiB waits for moves off shards of 236 MiB. After a restore with complete logs the volume has the new size on
the old shards, nothing is pending, and filling it fails with `ENOSPC`. A pending reservation is granted likewise, until the rebalancer
corrects the overbooking.

**Cause.** `plan_verification` reset `interim_allocation`, because the moves were not resumed, and kept the pending `size_bytes` and
`qos`. `apply_logged_volume` also took the pending size.

**An attempt that was reverted** (commit 5c721455). Verification kept the resize pending and planned its moves again, if the holder's claim or the
members' views showed that no client had got the new size. The script passed, and no volume shrank in 11 random restores. But a model that tested
the change found two regressions, in which another volume's writes failed with `ENOSPC`:

- `restore_overfills_resize_destination`: the volumes of one transaction did not see each other's destinations, and chose the same store.
- `restore_ignores_moves_since_backup`: unverified volumes were still booked on the backup's stores, so a destination only looked empty.

It also missed a clone that had never been attached (`restore_grants_resize_of_unused_clone`).

**Fix.** Both regressions came from planning inside the restore, so the restore plans nothing. It leaves the increase pending without
destinations. The repair planner, which runs only after the last verification, admits one such volume in each transaction
(`admit_unplanned_increase`). It thus sees every verified member, and the destinations of the earlier volumes. It grants the increase if
the stores have room, and otherwise plans the moves. If no store has room, the increase stays pending and can be cancelled. A higher
reservation is treated alike.

Three places took "no destination" for "the moves have ended": a holder's report, any update of the volume, and the end of the move of a
full replica. None grants such an increase now.

The earlier attempt had four rules for whether a holder can have used the new size, because logs that seemed complete proved nothing. Two
changes make them proof. The controllers [vouch for the logs' end](restore-misses-end-of-logs.md), and a report's reply with grants waits
until the effect log is durable. One rule remains: without a complete effect log or the holder's claim, the size is granted.

| Rejected | Why |
|---|---|
| Cancel the resize | It loses a confirmed request |
| Keep it pending with incomplete logs too | The moves may have ended, and the smaller size would hide data. The tenant could then cancel the resize |
| With incomplete logs, grant it only if the stores have room | Orphans and volumes whose deletion is lost overbook stores in just those restores, so a granted volume could shrink for good |

**Cost.** A report's reply with grants waits for an append to the effect log if one is in progress: 0.4 ms in the median and 5 ms at p99 on
a busy virtual machine, measured for the append alone. Running copies start again. Nine pending resizes of empty volumes were granted, after their
moves, 1.0 s after the restore had finished. An increase that needs no move is pending until the leader has a plan without other writes.

**What remains.** A model that tested the fix lost a controller's logs, so that `finish-restore` needed `--allow-incomplete-logs`, while the holder was paused. The
resize was granted, no command warned, the cluster was healthy, and a fill of the volume failed with `ENOSPC`. In another run, the rebalancer had moved the replica
after 15 s, and the fill succeeded. `keel controller restore` now names the volumes with a pending resize. It does so also with logs that seem complete, because only
`finish-restore` learns that they are not.

**Tests.** `RestoreTest.PendingResizeIsNotGranted`, `PendingReservationIsGrantedOnlyAfterItsMoves`, `PendingResizeRestoreTest` and
`test_restore_pending_resize.py`. `SharedStoreResizeRestoreTest` has the two regressions.

The script's case `--two-rollbacks` has [another cause](rollback-grants-pending-reservation.md), and is fixed.
