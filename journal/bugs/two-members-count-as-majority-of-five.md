# Two guards counted two members as a majority of five

A model that tested three copies searched the controller for the literal 2. Neither the simulator nor the fault runs had
reached these two uses.

| Guard | With three copies | Test |
|---|---|---|
| `count_needed_orphans` | After a restore that found two members of a stripe, its orphans counted as former members. A drain, `keel node remove` and the format of a quarantined store then discarded them, although only three members are certain to have every acknowledged write | `RestoreTest.OrphanIsNeededWhileAStripeWithThreeCopiesHasOnlyTwoMembers` |
| `check_deletions_delivered` | With two members down, a volume that had created 1.5 times the limit of snapshots was refused all further ones from the next multiple of half that limit, although a majority received its deletions | `SnapshotTest.RotationWithThreeCopiesStopsOnlyWithoutAMajority` |

Both now compare with the volume's copy count.
