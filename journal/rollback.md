# Rolling a volume back to a snapshot

## Problem

The manual's way back to a snapshot was to clone it, delete the volume with all its snapshots, and rename the clone.
That is three commands with no volume in between, and it loses every other snapshot. A user expects the name, the
settings, the socket in the virtual machine's definition and the other snapshots to stay.

## Options

Only the last was built, so the others have no measurements.

| Option | Why not |
|---|---|
| Each member replaces its live map with the snapshot's | Blocks would return to lower sequences. Syncs, takeovers and dirty bitmaps all list what is above a sequence, so each would miss the change |
| A holder copies the changed blocks back | Takes time in proportion to the changes, at the volume's caps, and is not atomic. A crash needs a state in which the volume cannot be attached, and a controller that resumes the copy |
| Clone, and exchange the names | `orders@monday` becomes `orders-old@monday`, and the user must delete that volume |
| Clone, and keep the previous record as an unlisted owner of its snapshots | Chosen. One transaction, and the data plane does what it does for any clone |

The previous record is a *predecessor*. It has no reservation, counts in no quota but that of snapshots, and is
deleted with its last snapshot. A record without snapshots is deleted in the rollback's transaction, so repeated
rollbacks to one snapshot accumulate nothing. Repairs and drains treat a predecessor as any detached volume.

The price is space. A predecessor books its size, and keeps the discarded writes, until its snapshots are deleted.
Freeing them earlier needs a holder that trims the whole volume, which was not built.

## What the new identifier would have broken

| Use of `volume_id` | Resolution |
|---|---|
| The agent's socket path and the guest's `/dev/disk/by-id` | Both use the `lineage_id`, which is the first identifier |
| A retry of the request | The successor records the `request_id`. The request names the identifier that it replaces, so a delayed one is refused |
| Dirty bitmaps | A snapshot offers those of its ancestors. It must not offer one that was taken after the target: the discarded writes have no sequence in the successor, so they would count as unchanged |
| Trims in a dirty bitmap | The shard compared them with a base snapshot of the reader's parent only. The first test marked 32 MiB of trimmed, never-written space. It now searches all ancestors |
| A restore of an earlier backup | It would present the discarded contents under the volume's name. The audit log has the new identifier, so the restore repeats the rollback, and takes the successor's members and origin from the nodes |

The last case needs no more than the identifiers, because a clone has its parent's key. A replay never deletes the
predecessor: the backup may lack snapshots that it has.

## In the simulator

One in five snapshot actions is a rollback, to a snapshot of the volume or of a predecessor. Its first attempt finds the
volume attached, and must be refused. The checker's volume follows the record and not the name, so former holders keep
their history and keep running. The successor's history starts with the snapshot's contents.

273 of 2,000 seeds roll a volume back, and 30,000 passed. Seven of the first 1,500 failed through the checker: a
predecessor may be deleted during its repair, which rightly fences the repair.

| Mutation | First seed that detects it |
|---|---|
| An attached volume is rolled back | 1 |
| The latest snapshot is taken instead of the target | 1 |
| The snapshot may be on one replica only | 3,257 |
