# Snapshots from before a rollback could not be salvaged

Scripts: salvage_omits_predecessor, snapshots_unsalvageable_after_rollback. Found by models that tested the restore and
snapshots.

A volume that had once been rolled back lost a replica and its witness. The salvage recovered the volume and named no
snapshot, but attaching an older snapshot waited without limit, and the cluster never became healthy.

Those snapshots belong to a predecessor, which is a record of its own. The salvage handled one record, and refused a
predecessor by name.

It now lists and salvages every record of the lineage, one transaction each, and names the predecessor of each stripe.
If only a predecessor has lost members, the volume's holder is not fenced. The fix costs nothing.

The test is `RollbackTest.SalvageCoversThePredecessors`.
