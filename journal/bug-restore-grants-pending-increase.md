# A restore grants a pending increase

Found by a model that tested restores (`restore_grants_pending_increase`). 37dcc9b has it too. **Fixed for the resize of a detached or
claimed volume, and otherwise open.**

**Symptom.** A resize to 600 MiB waits for moves off shards of 236 MiB. After a restore with complete logs the volume has the new size on
the old shards, nothing is pending, and filling it fails with `ENOSPC`. A pending reservation is granted likewise, until the rebalancer
corrects the overbooking.

**Cause.** `plan_verification` reset `interim_allocation`, because the moves were not resumed, and kept the pending `size_bytes` and
`qos`. `apply_logged_volume` also took the pending size.

**Fix.** The replay keeps the granted size, and a claim raises it to its holder's. `try_resume_resize` plans the moves again and keeps the
resize pending, if the verified members' stores are overbooked and no client can have got the new size. Either of these shows that:

- The holder has claimed the volume with the previous size, and no member knows a later lease.
- The attachment had ended when the record had the previous size, and the members' views name no later attachment. The replay of an
  unassignment from a log without effects ends an attachment at an unknown size, so it drops `interim_allocation`.

**Rejected and failed attempts.**

- Trusting logs that seem complete. No wait precedes the grant, so a client can write beyond the previous size before a node has stored
  the grant's revision.
- Cancelling the resize loses a confirmed request.
- `Placer::refit_volume` alone planned no move. It tolerates an excess that does not grow, and the restored record is already booked with
  the pending size.

**What remains.** The restore still grants the increase in these cases, because a size that is too small would hide data:

- The volume was attached and its holder has not claimed it, or it was attached again after the logs' end. Members do not store the
  volume's size, so this looks the same as a holder that got the new size and then failed.
- The volume has been rolled back, so its members may not show its predecessor's attachments.
- It has a snapshot that the backup lacks, which gets the pending size.

It also grants it if a member is missing, if a member has no destination, or if only the reservation was pending. Volumes that are
verified in one transaction do not see each other's destinations, and may choose the same.

**Cost.** None outside a restore, and no format changes.

**Tests.** `PendingResizeRestoreTest`, and `AuditReplayTest.UnassignedHolderMayHaveUsedThePendingSize`. The script passes with `--resize`,
also with the volume attached. 3,000 seeds of the simulator pass, but none grants an increase after moves, so they do not cover the new
moves. `RestoreTest.PendingResizeIsNotGranted`, whose holder sends no claim, is an expected failure.

The script's case `--two-rollbacks` has [another cause](bug-rollback-grants-pending-reservation.md), and is fixed.
